package discovery

import (
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Dormant is what a [Presence] keeps while its strand is closed. The network stays as it was.
type Dormant struct {
	detour ids.Strand
	// view has no roster, which the replica keeps.
	view      View
	published [][32]byte
}

// Fold returns that, once the strand has been closed.
func (p *Presence) Fold() Dormant {
	p.mu.Lock()
	defer p.mu.Unlock()
	// From here on, what the network has been told follows from the view alone.
	p.lost, p.cutOff, p.awaitsCalls, p.foundPeers, p.foundRelays = false, false, false, nil, nil
	p.announce(false)
	return Dormant{p.detour, View{Membership: p.view.Membership, Voters: p.view.Voters}, slices.Collect(maps.Keys(p.published))}
}

// Resume is [New] for a strand that may have been folded, with the same roster. The network is told only of what changes.
func (d Dormant) Resume(o Options, r *roster.Roster) *Presence {
	if d.view.Membership == nil {
		return New(o)
	}
	p := &Presence{Options: o, detour: d.detour, view: d.view, published: map[[32]byte]bool{}}
	for _, secret := range d.published {
		p.published[secret] = true
	}
	p.view.Roster = r
	p.listDevices(nil, r)
	p.circle, p.hinted = p.circles()
	return p
}
