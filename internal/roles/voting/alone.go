package voting

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
	"github.com/strandline/strandline/internal/trust/witness"
)

// An only voter has the strand's relays in place of fellows: see package witness. One of them must witness each commit,
// and all must answer its roll call. It is spared that if nobody else could have seen a commit, if there is no relay to
// ask, or if its operator has said that the disk never goes back.

// alone is what a seat keeps for when it is the only voter.
type alone struct {
	// ahead is the roster of the latest batch that has changed it. The commit that admits a second device needs a witness too.
	ahead atomic.Pointer[roster.Roster]
	known atomic.Pointer[witnesses]
	gate  gate
	// called are the relays of a roll call, which the witness knows under the id errand. It is nil between roll calls.
	called atomic.Pointer[witness.Relays]
	errand ids.Strand
}

// witnesses caches the relays that two rosters call for.
type witnesses struct {
	applied, ahead *roster.Roster
	relays         witness.Relays
}

// witnesses returns the relays of which one must witness each commit, or nil if none need.
func (s *Seat) witnesses() witness.Relays {
	if len(s.fellows().others) > 0 || s.Device.Witness.Trusted() {
		return nil
	}
	now := witnesses{applied: s.Replica.State().Roster, ahead: s.alone.ahead.Load()}
	if known := s.alone.known.Load(); known != nil && known.applied == now.applied && known.ahead == now.ahead {
		return known.relays
	}
	if now.applied != nil && (s.isShared(now.applied) || s.isShared(now.ahead)) {
		now.relays = witness.RelaysOf(now.applied.Relays)
	}
	s.alone.known.Store(new(now))
	return now.relays
}

func (s *Seat) isShared(r *roster.Roster) bool {
	return r != nil && len(r.Active(func(d roster.Device) bool { return d.ID != s.Device.Self })) > 0
}

// callRelays asks the relays that may have witnessed a commit which this disk lacks, and reports whether they confirm it.
// A disk that has gone back may hold a change of the roster without knowing that it committed, so every roster in the log counts.
// The caller holds s.proving.
func (s *Seat) callRelays() bool {
	if s.Device.Witness.Trusted() {
		return true
	}
	rosters, err := s.Replica.RostersAhead()
	if err != nil {
		s.Log.Debug("the relays that must answer for this disk are unknown", "error", err)
		return false
	}
	var addresses []string
	if slices.ContainsFunc(rosters, s.isShared) {
		for _, r := range rosters {
			addresses = append(addresses, r.Relays...)
		}
	}
	if s.alone.errand == (ids.Strand{}) {
		s.alone.errand = ids.NewStrand()
	}
	if relays, before := witness.RelaysOf(addresses), s.alone.called.Load(); before == nil || !slices.Equal(*before, relays) {
		s.alone.called.Store(&relays)
		s.Device.Witness.UseRelays(s.alone.errand, addresses)
		context.AfterFunc(s.Context(), s.dismissRelays)
	}
	return s.relaysConfirm()
}

// dismissRelays ends what callRelays began.
func (s *Seat) dismissRelays() {
	if s.alone.called.Swap(nil) != nil {
		s.Device.Witness.UseRelays(s.alone.errand, nil)
	}
}

// called returns the relays that must answer an only voter's roll call, or nil if none need.
func (s *Seat) called() witness.Relays {
	if relays := s.alone.called.Load(); relays != nil {
		return *relays
	}
	return s.witnesses()
}

// relaysConfirm reports whether the relays have said all that an only voter's roll call needs of them. If they had no
// mark, they have lost what could accuse the disk, and only its operator can say more.
func (s *Seat) relaysConfirm() bool {
	relays, w := s.called(), s.Device.Witness
	return relays == nil || w.Heard(relays) && !w.FateOf(s.Membership().GetSeatDisk()).Unmarked
}

// relayWait says whether this device is an only voter whose tenure is held up by its relays, and whether in vain.
func (s *Seat) relayWait() (waits, inVain bool) {
	w := s.Device.Witness
	switch v := s.voter.Load(); {
	case v != nil:
		return v.unmarked.Load(), w.Likely(s.witnesses()) == 0
	case s.Device.Suspended.Load() || !s.isOnlyVoter() || !s.IsStorage(s.Device.Self):
		return false, false
	case s.InDoubt() && !s.relaysConfirm():
		relays := s.called()
		return true, w.Heard(relays) || w.Likely(relays) < len(relays)
	default:
		return !w.Checked(true), false
	}
}

// AwaitsRelaysInVain reports whether this device is an only voter that its relays keep from leading, or from finishing a commit.
func (s *Seat) AwaitsRelaysInVain() bool {
	waits, inVain := s.relayWait()
	return waits && inVain && !s.isDisownedAlone()
}

// isDisownedAlone reports whether this device is an only voter that no answer of a relay could let lead.
func (s *Seat) isDisownedAlone() bool {
	if s.voter.Load() != nil || !s.isOnlyVoter() || !s.InDoubt() {
		return false
	}
	return s.Device.Witness.FateOf(s.Membership().GetSeatDisk()).Change == store.Replaced
}

// maxGatedBytes bounds what waits at one gate behind the first submission. Each counts for gatedOverhead more.
const maxGatedBytes, gatedOverhead = 16 << 20, 4 << 10

// gate keeps transactions out of an only voter's log until a relay has been seen to take a mark. Once there, a transaction
// would commit whenever one did, so its caller could only be left in doubt. At the gate it can be refused for good.
type gate struct {
	mu      sync.Mutex
	waiting []submission
	bytes   int
}

type submission struct {
	from ids.Device
	*wire.Submit
}

var errGateFull = failure.New(failure.Overloaded, "too many writes are waiting for a relay to witness the strand's only storage device")

// holds reports whether any transactions wait.
func (g *gate) holds() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.waiting) > 0
}

// enter puts a submission in line if it must wait or others do, and returns its place, from 1, or else 0.
func (g *gate) enter(sub submission, mustWait bool) (place int, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) == 0 && !mustWait {
		return 0, nil
	} else if g.bytes >= maxGatedBytes {
		return 0, errGateFull
	}
	if g.waiting = append(g.waiting, sub); len(g.waiting) > 1 {
		g.bytes += proto.Size(sub.Submit) + gatedOverhead
	}
	return len(g.waiting), nil
}

// drain ends the line. It calls pass with no lock held, since an answer to this device may bring its next submission.
func (g *gate) drain(pass func(submission)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := 0; i < len(g.waiting); i++ { //nolint:intrange // the line may grow meanwhile
		sub := g.waiting[i]
		func() {
			g.mu.Unlock()
			defer g.mu.Lock()
			pass(sub)
		}()
	}
	g.waiting, g.bytes = nil, 0
}

// passGate gives a submission to the sequencer, at once or after the wait for a relay, in the order of arrival.
func (s *Seat) passGate(sub submission) {
	relays, w := s.witnesses(), s.Device.Witness
	if relays != nil && !s.Replica.State().Admits(sub.from) { // a stranger must not fill the line, and a join can be resumed
		s.sequence(sub)
		return
	}
	switch place, err := s.alone.gate.enter(sub, relays != nil && !w.InReach(relays)); {
	case err != nil:
		sequencer.Refuse(s.Send, sub.from, sub.Submit, err)
	case place == 0:
		s.sequence(sub)
	case place == 1:
		s.Go(func() {
			if w.Reach(s.Context(), relays) {
				s.alone.gate.drain(s.sequence)
			} else {
				s.alone.gate.drain(s.refuseUnwitnessed)
			}
		})
	}
}

func (s *Seat) refuseUnwitnessed(sub submission) {
	sequencer.Refuse(func(to ids.Device, lane link.Lane, e *wire.Envelope) {
		e.GetVerdicts().Unwitnessed = true
		s.Send(to, lane, e)
	}, sub.from, sub.Submit, courier.ErrUnwitnessed)
}

func (s *Seat) sequence(sub submission) {
	if q := s.sequencer.Load(); q == nil {
		sequencer.Refuse(s.Send, sub.from, sub.Submit, sequencer.ErrNotLeading)
	} else {
		s.scheduleBacklog(sub.from, sub.Submit)
		q.Submit(sub.from, sub.Submit)
	}
}
