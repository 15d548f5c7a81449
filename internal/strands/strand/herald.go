package strand

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/strands/contact"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	// callGap spaces the calls out, since each may take a handshake.
	callGap = 2 * time.Millisecond
	// A restart begins the calls again until so many rounds are over. A voter that never runs for long must finish too.
	savedRounds = 3
)

// heraldPauses follow each round of calls. A member may miss one, or need one to learn that its sender votes.
// Together they last about as long as an idle device takes to check for itself.
var heraldPauses = [...]time.Duration{
	time.Second, timing.Search, 5 * timing.Search, 40 * time.Second, 80 * time.Second, 160 * time.Second,
	5 * time.Minute, 10 * time.Minute, timing.GiveUp,
}

// herald has the leader tell every member of a change of relays, until each has answered. The feed reaches only those
// whose source remembers them, and the rest would find out when the old relay had gone. Meanwhile every voter stays
// at the former relays, where a member that has yet to hear will look for it.
type herald struct {
	*local.Strand
	seat *voting.Seat

	mu sync.Mutex
	// listed is the list that is being made known, and former has the relays at which members may still be.
	listed, former []string
	// untold holds the members that are not known to have that list.
	untold  map[ids.Device]bool
	allTold task.Signal
	// stop ends the calls about the last change.
	stop context.CancelFunc
}

// noteRelays brings a membership up to date with the relays that the replica lists.
func noteRelays(m *wire.Membership, state *replica.State, votes bool) {
	if votes && !slices.Equal(m.GetRelays(), state.Roster.Relays) {
		m.FormerRelays = newestFirst(m.GetRelays(), m.GetFormerRelays())
	}
	if m.SetRelays(state.Roster.Relays); state.Index >= m.GetNamedAt() {
		m.NamedRelays, m.NamedAt = nil, 0
	}
}

// newestFirst joins two lists of relays. Of one relay's addresses, the network goes by the first.
func newestFirst(newer, older []string) []string {
	all := slices.Concat(newer, slices.DeleteFunc(slices.Clone(older), func(address string) bool { return slices.Contains(newer, address) }))
	return all[:min(len(all), contact.MaxListed)]
}

// review starts the calls if the membership has a change that is new to the herald.
func (h *herald) review() {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.Membership()
	if len(m.GetFormerRelays()) == 0 || slices.Equal(h.listed, m.GetRelays()) {
		return
	}
	if h.stop != nil {
		h.stop()
	}
	ctx, stop := context.WithCancel(h.Context())
	former := newestFirst(m.GetFormerRelays(), h.former)
	h.listed, h.former, h.untold, h.stop = m.GetRelays(), former, map[ids.Device]bool{}, stop
	if r := h.Replica.State().Roster; r != nil {
		for _, d := range r.Active(func(d roster.Device) bool { return d.ID != h.Device.Self }) {
			h.untold[d.ID] = true
		}
	}
	h.Go(func() {
		defer stop()
		h.announce(ctx, m.GetRelays(), former)
		h.mu.Lock()
		defer h.mu.Unlock()
		if ctx.Err() == nil {
			h.listed, h.former, h.untold = nil, nil, nil
		}
	})
}

func (h *herald) announce(ctx context.Context, listed, former []string) {
	for _, address := range former {
		if errand := ids.NewStrand(); !slices.Contains(listed, address) { // a circle of several would give a place at only one
			h.Device.Network.SetCircle(errand, link.Circle{Relays: []string{address}, Former: true})
			defer h.Device.Network.DropCircle(errand)
		}
	}
	for round, pause := range heraldPauses {
		if h.Device.Awake(ctx) != nil {
			return
		}
		if h.leads(ctx, round > 0) {
			h.call(ctx, h.awaited(), listed, former)
		}
		pausing, cancel := context.WithTimeout(ctx, pause)
		done := h.allTold.Until(pausing, func() bool { return len(h.awaited()) == 0 }) == nil
		if cancel(); ctx.Err() != nil {
			return
		}
		if done || round+1 >= savedRounds {
			h.RememberIfRoom(func(m *wire.Membership) {
				if slices.Equal(m.GetRelays(), listed) {
					m.FormerRelays = nil
				}
			})
		}
		if done {
			h.releaseVoters(listed)
			return
		}
	}
}

// releaseVoters tells the leader's followers that they can leave the former relays.
func (h *herald) releaseVoters(listed []string) {
	for _, d := range council.Devices(h.Courier.Voters()) {
		if d != h.Device.Self && h.seat.Status().Leader == h.Device.Self {
			h.Send(d, link.Steady, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: &wire.Summons{Relays: listed, Receipt: true, ForAll: true}}})
		}
	}
}

// leads reports whether this device is the leader. If it asks, that also has a dead leader replaced, which nothing
// else in an idle strand would, and keeps a deposed one from naming an old list.
func (h *herald) leads(ctx context.Context, ask bool) bool {
	if h.Removed() || !h.seat.Occupied() {
		return false
	}
	if ask {
		if _, err := h.Courier.ReadIndex(ctx); err != nil {
			return false
		}
	}
	return h.seat.Status().Leader == h.Device.Self
}

// awaited returns those of the untold that are still members.
func (h *herald) awaited() []ids.Device {
	h.mu.Lock()
	defer h.mu.Unlock()
	state := h.Replica.State()
	return slices.DeleteFunc(slices.Collect(maps.Keys(h.untold)), func(d ids.Device) bool { return !state.Admits(d) })
}

// call sends the list to some members, and has them sought at the former relays for as long as the network tries.
func (h *herald) call(ctx context.Context, members []ids.Device, listed, former []string) {
	errand := ids.NewStrand()
	h.Device.Network.SetCircle(errand, link.Circle{Relays: former, Peers: members, Former: true})
	for i := 0; i < len(members) && task.Sleep(ctx, callGap); i++ {
		h.Send(members[i], link.Steady, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: &wire.Summons{Relays: listed}}})
	}
	time.AfterFunc(timing.GiveUp, func() { h.Device.Network.DropCircle(errand) })
}

// noteReceipt takes a member's word that it has a list, or a voter's that all have.
func (h *herald) noteReceipt(from ids.Device, s *wire.Summons) {
	forAll := s.GetForAll() && council.Has(h.Courier.Voters(), from)
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(s.GetRelays(), h.listed) {
		return
	}
	if delete(h.untold, from); forAll {
		clear(h.untold)
	}
	if len(h.untold) == 0 {
		h.allTold.Broadcast()
	}
}
