package voting

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/trust/witness"
)

// ReceivePeer takes a message from one storage member to another.
func (s *Seat) ReceivePeer(from ids.Device, m *wire.Peer) {
	if !s.IsStorage(from) {
		s.ProbeSoon() // it may have become a voter while this device was away
		if s.Replica.State().Roster == nil {
			// A restart has cut the way back short, and the voters that this device knows may all be gone.
			s.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Unknown{Unknown: new(wire.Unknown)}})
		}
		return
	}
	switch s.Device.Witness.Check(from, m.GetStamp()) {
	case witness.RolledBack:
		s.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_StaleDisk{StaleDisk: s.Device.Witness.Accusation(from, m.GetStamp())}})
		return
	case witness.Unchecked:
		return
	case witness.Disputed:
		s.compareClocks(from)
	case witness.Unchanged, witness.Restarted:
	}
	if s.learnInPassing(m.GetClaims()) != nil {
		return
	}
	s.admitting.RLock()
	defer s.admitting.RUnlock()
	if !s.gossip.hear(s.liveClaims(), from, m) || usurps(m, s.claims()) {
		s.showClaims(from)
	} else if v := s.voter.Load(); v != nil {
		v.receive(from, m)
		if v.hearOfLeaving(from, m); m.GetAskClock() {
			v.Send(from, link.Urgent, new(wire.Peer))
		}
	} else if len(m.GetRaft()) > 0 {
		s.expected() // the feed has the entry that gives this device its seat, or takes it away
		s.tellOfLeaving(from)
	} else if m.GetPing() {
		s.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: &wire.Peer{NotLeading: true, Stamp: s.Device.Witness.Stamp()}}})
	}
}

// compareClocks shows the other voters this one's clock, and asks for theirs. Followers seldom speak to each other, and either may come to lead
// with no third clock to settle the matter.
func (s *Seat) compareClocks(disputed ids.Device) {
	if v := s.voter.Load(); v != nil { // or a later message will do
		s.Device.Witness.Compared(disputed)
		for _, d := range v.otherVoters() {
			v.Send(d, link.Urgent, &wire.Peer{AskClock: true})
		}
	}
}

const confirmSeatEvery = time.Minute

// Confirm has a voter that applies nothing ask the others how things stand, when a subscriber asks whether anything is new.
// If it slept through its own removal, or commits don't reach its replica, nobody else would ever tell either of them.
func (s *Seat) Confirm(from ids.Device, m *wire.Follow) {
	v, state := s.voter.Load(), s.Replica.State()
	if v == nil || !state.Admits(from) {
		return
	}
	if feed.IsAwaited(m) {
		s.AskForNews()
	}
	if !m.GetAsk() {
		return
	}
	if advanced := s.askedAt.Swap(state.Index) != state.Index; advanced && v.group.Status().Awake {
		return
	}
	every := confirmSeatEvery
	if feed.IsRead(m) {
		every = timing.Pursuit
	}
	if now := time.Now(); !time.Unix(v.confirmed.Swap(now.Unix()), 0).Truncate(every).Equal(now.Truncate(every)) {
		s.ProbeSoon()
	}
}

// ConfirmWhileRead is Confirm for the device's own stale reads, and for as long as it has live queries.
func (s *Seat) ConfirmWhileRead() {
	if !s.Occupied() {
		return
	}
	s.AskForNews()
	s.Once(&s.confirming, func(ctx context.Context) {
		for again := true; again && s.Device.Awake(ctx) == nil; again = task.Sleep(ctx, timing.Pursuit) && s.Replica.Watched() {
			if seat := s.Status(); !seat.Occupied {
				return
			} else if !seat.Awake {
				s.ProbeSoon()
			}
		}
	})
}

var errCutOff = errors.New("the other voters have a leader that this one can't reach")

// Heard acts on another voter's answer to a probe, if that shows that this one has been left behind.
func (s *Seat) Heard(standing *wire.Standing) {
	v := s.voter.Load()
	switch {
	case v == nil || standing.GetApplied() <= s.Replica.State().Index:
	case slices.Contains(standing.GetSeats(), v.seat):
		s.arrears.note(standing.GetApplied(), s.Replica.State().Index)
		v.group.Wake()
		if s.confirming.Load() && s.arrears.overdue(s.Replica.State().Index) && v.group.Status().Leader.IsZero() && !s.Replica.Full() {
			v.Halt(consensus.Behind, errCutOff) // its own readers then get the commits from another voter
		}
	default:
		// The group has let this seat go, and so has stopped sending it the entry that says so.
		v.stop(halt{unseated: true})
	}
}
