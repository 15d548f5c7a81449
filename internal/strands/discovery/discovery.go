// Package discovery tells the network who belongs to a strand and where, and looks further afield when its voters
// can't be found.
//
// A relay is trusted with nothing but a device's address, so any hint of one may be used: the node's own relays, those
// of a fresh link, and those in a rendezvous record, unless the address is to be hidden from its publisher. But fellow members work out where a device is from the strand's list alone, so hints
// never join that list. They form a second circle, which lasts only while the listed relays don't lead to the voters.
package discovery

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	lookUpPause = 2 * time.Second
	// maxFound bounds the devices, and the relays, that rendezvous may add to those in the roster.
	maxFound = 64
	// maxNamed is how many relays a record names. No more are followed, or one record could displace all the others'.
	maxNamed = 3
)

// Network is the part of [link.Network] that discovery uses.
type Network interface {
	SetCircle(strand ids.Strand, circle link.Circle)
	DropCircle(strand ids.Strand)
	Publish(secret [32]byte, relays []string, record []byte)
	Lookup(ctx context.Context, secret [32]byte, relays []string, found func(publisher ids.Device, record []byte)) error
	Relays(strand ids.Strand) []link.RelayState
}

// Options configure a Presence.
type Options struct {
	Strand  ids.Strand
	Self    ids.Device
	Network Network
	// OwnRelays are those that the node was started with.
	OwnRelays []string
	// Hidden says that no member may learn the node's address, as it could by naming a relay of its own.
	Hidden bool
	Now    func() time.Time
	Logger *slog.Logger
	// Introduce is called with each device that may store the strand. It must still prove that it descends from the voters.
	Introduce func(ids.Device)
	// Changed is called with the strand's circle, and the node's own relays, whenever that has changed. It must not call the Presence.
	Changed func(link.Circle)
}

// View is what a device knows of a strand.
type View struct {
	Membership *wire.Membership
	Voters     *wire.Council
	// Roster is nil until the database has been copied.
	Roster *roster.Roster
	// Councils are all that the strand has had, if the device has a copy.
	Councils []*wire.Council
	// Seated says that the device runs its seat, and so that its disk has been proved current.
	Seated bool
}

// Presence is one strand's standing in the network. It is safe for concurrent use.
type Presence struct {
	Options
	// detour names the circle of hinted relays.
	detour ids.Strand

	mu   sync.Mutex
	view View
	// devices are the roster's others that have not been removed, in order. The slice is shared, and so never changed.
	devices []ids.Device
	// lost says that the voters were missed, and have not been reached through the listed relays since.
	lost bool
	// cutOff says that every listed relay has failed in a search, so that those to fall back on are worth trying.
	cutOff bool
	// awaitsCalls is for [link.Circle.AwaitsCalls].
	awaitsCalls bool
	// lookUps counts those since the voters were missed.
	lookUps int
	// listedAt is the leader's log index when it was first reached again.
	listedAt uint64
	// foundPeers and foundRelays came from rendezvous records and tickets.
	foundPeers  []ids.Device
	foundRelays []string
	// named holds the relays that each voter has named to a hidden device.
	named map[ids.Device][]string
	// The rest is what the network has been told.
	circle, hinted link.Circle
	published      map[[32]byte]bool
	tips           []byte
	copies         map[[32]byte][]byte
	// areCopiesDue says that those may have changed. Most wakings of a strand needn't work them out.
	areCopiesDue bool
}

// New returns a Presence. Its first call must be Update.
func New(o Options) *Presence { return &Presence{Options: o, detour: ids.NewStrand()} }

// CircleOf is the part of the network that a strand uses, as far as its membership alone tells.
func CircleOf(m *wire.Membership, self ids.Device) link.Circle {
	voters := council.Devices(m.GetCouncil())
	return link.Circle{Relays: m.GetRelays(), Peers: voters, Stores: voters, Storage: council.Has(m.GetCouncil(), self)}
}

// Update passes on what the device now knows, and returns the devices that have been removed since the last call.
func (p *Presence) Update(v View) (removed []ids.Device) {
	p.mu.Lock()
	defer p.mu.Unlock()
	republish := v.Roster != p.view.Roster || p.areCopiesDue && v.Seated && !p.view.Seated || v.Membership.GetRemoved() != p.view.Membership.GetRemoved() || len(v.Councils) != len(p.view.Councils)
	p.areCopiesDue = p.areCopiesDue || v.Roster != p.view.Roster
	if v.Roster != p.view.Roster {
		p.foundPeers = nil // the roster has caught up, or they will be found again
	}
	if !roster.SameDevices(v.Roster, p.view.Roster) {
		removed = p.listDevices(p.view.Roster, v.Roster)
	}
	if v.Membership.GetRemoved() && !p.view.Membership.GetRemoved() {
		p.endSearch() // it looks again only if it has something to ask, such as a verdict
	}
	p.view, p.cutOff = v, p.cutOff && len(v.Membership.GetFallbackRelays()) > 0
	p.announce(republish)
	return removed
}

// listDevices sets p.devices, and returns those that have been removed between two rosters.
func (p *Presence) listDevices(before, now *roster.Roster) (removed []ids.Device) {
	if p.devices = nil; now == nil {
		return nil
	}
	p.devices = make([]ids.Device, 0, now.Devices.Len())
	for d := range now.Devices.All() {
		if id := d.ID; !d.Removed && id != p.Self {
			p.devices = append(p.devices, id)
		} else if d.Removed && before != nil && !before.Devices.Get(id).Removed {
			removed = append(removed, id)
		}
	}
	return removed
}

// announce brings the network up to date. The caller holds p.mu.
func (p *Presence) announce(republish bool) {
	circle, hinted := p.circles()
	moved := !slices.Equal(circle.Relays, p.circle.Relays) || !slices.Equal(hinted.Relays, p.hinted.Relays)
	if !sameCircle(circle, p.circle) {
		p.circle = circle
		p.Network.SetCircle(p.Strand, circle)
		p.Changed(link.Circle{Relays: slices.Concat(circle.Relays, p.OwnRelays), Peers: circle.Peers, Storage: circle.Storage})
	}
	if !sameCircle(hinted, p.hinted) {
		p.hinted = hinted
		if len(hinted.Relays) > 0 {
			p.Network.SetCircle(p.detour, hinted)
		} else {
			p.Network.DropCircle(p.detour)
		}
	}
	if republish || moved {
		p.publish(p.secretsToPublish(), moved)
	}
}

func sameCircle(a, b link.Circle) bool {
	return a.Storage == b.Storage && a.Lost == b.Lost && slices.Equal(a.Relays, b.Relays) && slices.Equal(a.Peers, b.Peers) && slices.Equal(a.Stores, b.Stores) &&
		slices.Equal(a.Unproven, b.Unproven) && a.AwaitsCalls == b.AwaitsCalls
}

// circles returns the strand's own circle, and that of the hints, which is empty unless they are needed.
func (p *Presence) circles() (circle, hinted link.Circle) {
	m, r := p.view.Membership, p.view.Roster
	circle.Stores = council.Devices(p.view.Voters)
	circle.Unproven = slices.DeleteFunc(slices.Clone(p.foundPeers), func(d ids.Device) bool {
		return council.Has(p.view.Voters, d) || r != nil && r.Devices.Get(d).Member != "" && !r.Devices.Get(d).Removed
	})
	if r != nil && !m.GetRemoved() {
		circle.Peers, circle.Storage = p.devices, r.Devices.Get(p.Self).Storage
	}
	for _, d := range slices.Concat(circle.Stores, p.foundPeers) {
		if at, listed := slices.BinarySearchFunc(circle.Peers, d, ids.Device.Compare); !listed && d != p.Self {
			circle.Peers = slices.Insert(slices.Clip(circle.Peers), at, d)
		}
	}

	hints := slices.Concat(m.Hints(), p.OwnRelays, p.foundRelays)
	if p.cutOff {
		hints = append(hints, m.GetFallbackRelays()...)
	}
	aliases, others := sortHints(m.GetRelays(), hints)
	circle.Relays, circle.Lost = slices.Concat(m.GetRelays(), aliases), p.lost
	if p.lost && len(others) > 0 {
		hinted = circle
		hinted.Relays = others
	}
	circle.AwaitsCalls = p.awaitsCalls
	return circle, hinted
}

// sortHints separates other addresses of listed relays from the addresses of other relays, and drops repeats.
// The former can always be used: a relay's key decides who lives there, wherever it listens and whatever its pass.
func sortHints(listed, hints []string) (aliases, others []string) {
	if len(hints) == 0 {
		return nil, nil
	}
	seen, weights := map[relayaddr.Address]bool{}, map[ids.Device]int{}
	for i, text := range slices.Concat(listed, hints) {
		a, err := relayaddr.ParseAddress(text)
		weight := a.Weight
		a.Weight = 0
		switch {
		case err != nil || seen[a]:
		case i < len(listed):
			seen[a], weights[a.Key] = true, weight
		case weights[a.Key] != 0:
			seen[a] = true
			a.Weight = weights[a.Key]
			aliases = append(aliases, a.String())
		default:
			seen[a], others = true, append(others, text)
		}
	}
	return aliases, others
}

// Withdraw ends the strand's use of the network.
func (p *Presence) Withdraw() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.publish(nil, false)
	p.Network.DropCircle(p.Strand)
	p.Network.DropCircle(p.detour)
	p.Changed(link.Circle{})
}

// AwaitCalls says whether the device waits for the voters' news without asking.
func (p *Presence) AwaitCalls(awaits bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.awaitsCalls = awaits
	p.announce(false)
}

// Lost says that too few voters answer, so that the hints are worth trying.
func (p *Presence) Lost() {
	p.mu.Lock()
	defer p.mu.Unlock()
	cutOff := p.cutOff || len(p.view.Membership.GetFallbackRelays()) > 0 &&
		!slices.ContainsFunc(p.Network.Relays(p.Strand), func(r link.RelayState) bool { return r.Problem == "" })
	if !p.lost || cutOff != p.cutOff {
		p.lost, p.cutOff = true, cutOff
		p.announce(false)
	}
}

// IsLost reports whether the voters have been missed, and [Presence.Reached] has yet to end that.
func (p *Presence) IsLost() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lost
}

// Reached says that a leader has answered, and gives its log index and the replica's. The hints are dropped once the
// replica is as current as the first such answer, and so has the present list of relays, if one of those works.
func (p *Presence) Reached(leader, own uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.lost {
		return
	}
	if p.listedAt == 0 || leader < p.listedAt {
		p.listedAt = leader
	}
	if own >= p.listedAt && (len(p.hinted.Relays) == 0 || p.listedRelayWorks()) {
		p.endSearch()
		p.announce(false)
	}
}

func (p *Presence) endSearch() {
	p.lost, p.lookUps, p.listedAt, p.foundRelays, p.named = false, 0, 0, nil, nil
}

// WorksAsListed reports whether this is the list in use, and one of its very addresses works.
func (p *Presence) WorksAsListed(listed []string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Equal(listed, p.view.Membership.GetRelays()) && slices.ContainsFunc(p.Network.Relays(p.Strand), func(r link.RelayState) bool {
		working, _ := relayaddr.Split(listed, func(a relayaddr.Address) bool {
			a.Weight = 1
			return a.String() == r.Working
		})
		return len(working) > 0
	})
}

func (p *Presence) listedRelayWorks() bool {
	return slices.ContainsFunc(p.Network.Relays(p.Strand), func(r link.RelayState) bool { return r.Reserved })
}

// Replacements maps each listed relay, without its pass, to the address that the network has found to work in its place.
func (p *Presence) Replacements() map[string]string {
	p.mu.Lock()
	listed, told := p.view.Membership.GetRelays(), slices.Concat(p.OwnRelays, p.view.Membership.GetRelayHints())
	p.mu.Unlock()
	replacements := map[string]string{}
	for _, r := range p.Network.Relays(p.Strand) {
		next, err := relayaddr.ParseAddress(r.Replacement)
		needsIt := func(text string) bool {
			a, _ := relayaddr.ParseAddress(text) // one that doesn't parse matches nothing
			// The network may have a new pass from any strand, and one strand must not learn what another was told.
			return a.Public() == r.Address && (a.Key != next.Key || a.Pass != next.Pass && hasPass(told, next))
		}
		if err == nil && slices.ContainsFunc(listed, needsIt) {
			replacements[r.Address] = r.Replacement
		}
	}
	return replacements
}

// hasPass reports whether some addresses include a relay's with its pass.
func hasPass(addresses []string, of relayaddr.Address) bool {
	return slices.ContainsFunc(addresses, func(text string) bool {
		a, err := relayaddr.ParseAddress(text)
		return err == nil && a.Key == of.Key && a.Pass == of.Pass
	})
}

// LookUp asks the relays who stores the strand now. It pauses before it returns, so it may be called in a loop.
func (p *Presence) LookUp(ctx context.Context) {
	p.Lost()
	p.mu.Lock()
	searches := p.nextSearches()
	p.mu.Unlock()
	var following sync.Mutex
	var asking task.Group // together, since each may wait for a dead relay
	for secret, lists := range searches {
		found := func(publisher ids.Device, record []byte) {
			following.Lock()
			defer following.Unlock()
			if secret == LastResort(p.Strand) {
				p.Hint(publisher, nil) // whoever has seen a link could name a relay of its own, and learn who calls it
			} else {
				p.follow(publisher, record)
			}
		}
		for _, relays := range lists {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timing.Answer)
				defer cancel()
				if err := p.Network.Lookup(ctx, secret, relays, found); err != nil {
					p.Logger.Debug("rendezvous failed", "error", err)
				}
			})
		}
	}
	asking.Wait()
	task.Sleep(ctx, lookUpPause)
}

// nextSearches returns each secret to look under, with the lists of relays to ask. The caller holds p.mu.
func (p *Presence) nextSearches() map[[32]byte][][]string {
	var secrets [][32]byte
	if r := p.view.Roster; r != nil {
		secrets = r.DiscoveryKeysOf(p.Self)
	} else if l, err := invite.Parse(p.view.Membership.GetLink()); err == nil {
		secrets = append(secrets, l.Secret())
	}
	if p.lookUps > 0 || p.view.Roster == nil {
		secrets = append(secrets, LastResort(p.Strand))
	}
	searches := map[[32]byte][][]string{}
	for _, secret := range secrets {
		searches[secret] = [][]string{p.relaysFor(secret)}
		// The network stops at the first relays that have a record, which may be a dead voter's. So while that leads nowhere,
		// each lookup also asks one more in turn.
		if all := p.allRelays(); p.lookUps > 0 && len(all) > 2 {
			searches[secret] = append(searches[secret], all[p.lookUps%len(all):][:1])
		}
	}
	p.lookUps++
	return searches
}

func (p *Presence) follow(publisher ids.Device, record []byte) {
	if where := new(wire.Whereabouts); wire.Unmarshal(record, where) == nil {
		relays := where.GetRelays()
		p.Hint(publisher, relays[:min(len(relays), maxNamed)])
	}
}

// Hint says that a device at these relays may store the strand.
func (p *Presence) Hint(device ids.Device, relays []string) {
	if device == p.Self || len(relays) > maxFound {
		return
	}
	task.Locked(&p.mu, func() {
		if p.lost = true; p.Hidden {
			relays = p.seconded(device, relays)
		}
		p.foundPeers, p.foundRelays = remember(p.foundPeers, device), remember(p.foundRelays, relays...)
		p.announce(false)
	})
	p.Introduce(device)
}

// seconded keeps those of a device's relays that most of the voters have named. Any one of them may have been removed
// since this device last heard.
func (p *Presence) seconded(by ids.Device, relays []string) []string {
	voters := p.view.Voters
	if len(relays) == 0 || !council.Has(voters, by) {
		return nil
	}
	if p.named == nil {
		p.named = map[ids.Device][]string{}
	}
	p.named[by] = relays
	return slices.DeleteFunc(slices.Clone(relays), func(address string) bool {
		namers := slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return !slices.Contains(p.named[d], address) })
		return len(namers) < council.Majority(voters)
	})
}

// remember adds to a list, and forgets its oldest items beyond maxFound.
func remember[T comparable](list []T, items ...T) []T {
	for _, item := range items {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list[max(len(list)-maxFound, 0):]
}

// Warnings tells the user if the strand is reached only through a hint, which other members may not have.
func (p *Presence) Warnings() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.hinted.Relays) == 0 || p.listedRelayWorks() {
		return nil
	}
	for _, r := range p.Network.Relays(p.detour) {
		if r.Reserved {
			return []string{"none of the strand's relays works, so this device is using " + r.Address + " instead. " +
				"An admin should add that relay with `strandline relays`, and give a fresh link to members who can't reach the strand"}
		}
	}
	return nil
}
