package discovery

import (
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Dormant is what a [Presence] keeps while its strand is closed. The network stays as it was.
type Dormant struct {
	detour ids.Strand
	view   View
	// devices costs nothing to keep, since the network holds the same list.
	devices      []ids.Device
	published    [][32]byte
	areCopiesDue bool
}

// Fold returns that, once the strand has been closed.
func (p *Presence) Fold() Dormant {
	p.mu.Lock()
	defer p.mu.Unlock()
	// From here on, what the network has been told follows from the view alone.
	p.lost, p.cutOff, p.awaitsCalls, p.foundPeers, p.foundRelays = false, false, false, nil, nil
	p.announce(false)
	return Dormant{p.detour, View{Membership: p.view.Membership, Voters: p.view.Voters, Roster: p.view.Roster}, p.devices, slices.Collect(maps.Keys(p.published)), p.areCopiesDue}
}

// Resume is [New] for a strand that may have been folded. The network is told only of what changes.
func (d Dormant) Resume(o Options) *Presence {
	if d.view.Membership == nil {
		return New(o)
	}
	p := &Presence{Options: o, detour: d.detour, view: d.view, devices: d.devices, published: map[[32]byte]bool{}, areCopiesDue: d.areCopiesDue}
	for _, secret := range d.published {
		p.published[secret] = true
	}
	p.circle, p.hinted = p.circles()
	return p
}
