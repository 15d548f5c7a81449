package voting

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
)

// roll is the answers to a roll call.
type roll map[ids.Device]attendee

type attendee struct{ *wire.Attendance }

func (p attendee) change() store.Change {
	return store.Change(min(p.GetChange(), uint32(store.Replaced)))
}
func (p attendee) lost() bool { return p.change() == store.Replaced }

// hasLog is false for a device that keeps no copy, or has deleted the strand. Its council is then only the newest that it has heard of.
func (p attendee) hasLog() bool { return !p.lost() || p.GetLastIndex() > 0 }

// callRoll asks the voters, and all who may have become voters by entries that those hold. It also returns who failed to answer.
//
// A voter that the latest committed change has removed is not asked, though it may not know. It can elect nobody with
// an earlier holder of this seat, since package consensus has a candidate win a majority of those who stay. Nor does an
// only voter elect itself once its log has a second: see [Seat.Inherit].
func (s *Seat) callRoll(ctx context.Context, voters *wire.Council) (answers roll, absent []ids.Device) {
	answers = roll{}
	for unasked := append(council.Devices(voters), s.Device.Self); len(unasked) > 0 && len(absent) == 0; unasked = answers.joining(voters) {
		slices.SortFunc(unasked, ids.Device.Compare)
		asked := slices.Compact(unasked)
		replies := make([]*wire.Attendance, len(asked))
		var calls task.Group
		for i, d := range asked {
			calls.Go(func() { replies[i] = s.callOn(ctx, d) })
		}
		calls.Wait()
		for i, d := range asked {
			if replies[i] == nil {
				absent = append(absent, d)
			} else {
				answers[d] = attendee{replies[i]}
			}
		}
	}
	return answers, absent
}

// syncPatience is how long a device that is there may take to save a roll call's claims, and sync its log.
// Its caller waits for syncPromise after each word that the disk is getting on.
const syncPatience, syncPromise = 2 * timing.Patience, 2 * time.Second

// callOn returns one device's answer to a roll call, or nil.
func (s *Seat) callOn(ctx context.Context, d ids.Device) *wire.Attendance {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer+syncPatience)
	defer cancel()
	silence := time.AfterFunc(timing.Answer, cancel)
	defer silence.Stop()
	answer, stamp := new(wire.Attendance), s.Device.Witness.StampToCompare()
	call := &wire.Call{Request: &wire.Call_RollCall{RollCall: true}, Claims: s.liveClaims(), History: s.History(), Stamp: stamp}
	reply, err := s.Device.Call(ctx, d, link.Urgent, s.ID, call, func(time.Duration) { silence.Reset(syncPromise) })
	if err == nil {
		err = wire.Unmarshal(reply.GetBody(), answer)
	}
	if err != nil {
		s.Log.Debug("a storage device did not answer the roll call", "device", d.Short(), "error", err)
		return nil
	}
	if d != s.Device.Self {
		s.Device.Witness.Online()
	}
	// It would otherwise say so at the first Raft message, when the others may no longer be there to give a new seat.
	if seen := new(wire.Stamp); len(answer.GetSeenFurther()) > 0 && wire.Unmarshal(answer.GetSeenFurther(), seen) == nil {
		s.Device.Witness.Accuse(d, &wire.StaleDisk{Run: stamp.GetRun(), Seen: seen})
		return nil // the roll is called again, for the disk's new id
	}
	return answer
}

// claims returns the latest that any voter knows.
func (r roll) claims() (latest wire.Claims) {
	for _, p := range r {
		latest = latest.With(p.GetClaims()...)
	}
	return latest
}

// honour reports whether all have saved the caller's claim. Of two with one number, each voter keeps the first, so only one can win.
func (r roll) honour(claim *wire.Claim) bool {
	for _, p := range r {
		if !proto.Equal(wire.Claims(p.GetClaims()).On(claim.GetSeat()), claim) {
			return false
		}
	}
	return true
}

// pending returns the voters after each change that some log holds, and has not applied.
func (r roll) pending() (councils []*wire.Council) {
	for _, p := range r {
		councils = append(councils, p.GetPending()...)
	}
	return councils
}

// changing reports whether there is any such change.
func (r roll) changing() bool { return len(r.pending()) > 0 }

// holders returns the voters of which a majority has had every commit. A change that leaves the caller as the only one
// may have committed, and much after it, without the other ever hearing so.
func (r roll) holders(self ids.Device, voters *wire.Council) *wire.Council {
	for _, next := range r.pending() {
		if council.Follows(voters, next) && slices.Equal(council.Devices(next), []ids.Device{self}) {
			return council.Renumbered(voters, voters.GetNumber(), self)
		}
	}
	return voters
}

// joining returns the devices that may be about to join the voters, and have not answered.
func (r roll) joining(voters *wire.Council) (devices []ids.Device) {
	for _, next := range r.pending() {
		if council.Compare(next, voters) > 0 {
			devices = append(devices, council.Devices(next)...)
		}
	}
	return slices.DeleteFunc(devices, func(d ids.Device) bool { return r[d].Attendance != nil })
}

// reaches reports whether some log that counts holds the change that made these the voters. What came before it is on a
// majority of the former voters, which may have no sound disk in common with these.
func (r roll) reaches(voters *wire.Council) bool {
	same := func(c *wire.Council) bool { return council.Compare(c, voters) == 0 }
	for _, p := range r {
		holds := (p.hasLog() && same(p.GetCouncil())) || slices.ContainsFunc(p.GetPending(), same)
		if holds && r.counts(p, voters) {
			return true
		}
	}
	return false
}

// outdates reports whether an answer tells of later voters than those that were asked. A former voter may be the only one
// that has heard of them, and loses nothing by deleting its log. So it must not pass for a present one that has lost its disk.
func (r roll) outdates(p attendee, voters *wire.Council) bool {
	return council.Compare(p.GetCouncil(), voters) > 0 && (p.hasLog() || !r.reaches(p.GetCouncil()))
}

// confirms reports whether a device may take its seat again.
func (r roll) confirms(self ids.Device, voters *wire.Council, mayResumeCopy bool) bool {
	own := r[self].change()
	lost := 0
	for d, p := range r {
		if r.outdates(p, voters) {
			return false
		}
		if council.Has(voters, d) && p.lost() {
			lost++
		}
	}
	switch {
	case lost >= council.Majority(voters) || !r.reaches(voters):
		return false
	case own <= store.Touched:
		return true
	case !mayResumeCopy:
		return false
	default:
		// A new seat is safer for a copy, whose original may be running, and for a disk that is known to be old.
		return !r.canReseat(own, voters)
	}
}

// canReseat reports whether the disks that are sounder than the caller's can give it a new seat. That takes a majority
// of the voters, and of those who stay if a removal is pending.
func (r roll) canReseat(own store.Change, voters *wire.Council) bool {
	suffice := func(among *wire.Council) bool {
		sounder := 0
		for d, p := range r {
			if council.Has(among, d) && p.change() < own && !p.GetBelowFloor() {
				sounder++
			}
		}
		return sounder >= council.Majority(among)
	}
	return suffice(voters) && !slices.ContainsFunc(r.pending(), func(next *wire.Council) bool {
		return council.Follows(voters, next) && len(next.GetDevices()) < len(voters.GetDevices()) && !suffice(next)
	})
}

// outranksAll reports whether a superseded device's log ends in a later term than any that counts.
// No commit is in that term, and the device must be rid of it before it may stand.
func (r roll) outranksAll(d ids.Device, voters *wire.Council) bool {
	_, best := r.best(voters)
	return r[d].GetLastTerm() > best.Term
}

// counts reports whether a log may be the only sound one that has some commit. A learner's can't be, unless its promotion
// may have committed: its seat was added without its help, after all that an earlier seat of its device acknowledged.
// It must not set a floor needlessly, since it can't stand, and may have entries that a leader lost before syncing them.
func (r roll) counts(p attendee, voters *wire.Council) bool {
	if p.GetSuperseded() {
		return false
	}
	if p.GetVotesIn() != 0 && p.GetVotesIn() <= voters.GetNumber() {
		return true // it has committed, and the voters that held it may have left since
	}
	for _, earlier := range r {
		if earlier.GetVotesFrom() < p.GetVotesFrom() && earlier.GetLastIndex() >= p.GetVotesFrom() {
			return true
		}
	}
	return p.GetVotesFrom() == 0
}

// best returns the highest term, and the end of the log that would win an election among those that count.
func (r roll) best(voters *wire.Council) (term uint64, end consensus.Position) {
	for _, p := range r {
		term = max(term, p.GetTerm(), p.GetLastTerm())
		if theirs := (consensus.Position{Term: p.GetLastTerm(), Index: p.GetLastIndex()}); end.Before(theirs) && r.counts(p, voters) {
			end = theirs
		}
	}
	return term, end
}

// AnswerRollCall saves the caller's claims, and then says how far this device's disk can be trusted, and what it holds.
func (s *Seat) AnswerRollCall(ctx context.Context, from ids.Device, call *wire.Call, promise member.Promise) (*wire.Reply, error) {
	if !s.IsStorage(from) {
		s.ProbeSoon() // it may have become a voter while this device was away
		return nil, failure.New(failure.Forbidden, "only a storage device may call the roll")
	}
	asking, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	w := s.Device.Witness
	if from != s.Device.Self {
		w.Online()
		s.reclaimSoon() // the caller may be the last voter that this one was waiting for
	}
	if err := s.Replica.Advanced().Until(asking, func() bool { return w.Settled() && w.Asked(s.isOnlyVoter()) }); err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, syncPatience)
	defer cancel()
	go func() {
		for task.Sleep(ctx, syncPromise/2) && s.Device.Disk.Stalled() < timing.Search { // a hung disk is not worth waiting for
			promise(syncPromise)
		}
	}()
	if err := s.honour(ctx, call.GetClaims()); err != nil {
		return nil, err
	}
	var term uint64
	if v := s.voter.Load(); v != nil {
		term = v.group.Status().Term // and its log has whatever it has accepted
	}
	answer, err := s.attendance(term)
	if err != nil {
		return nil, err
	}
	if call.GetStamp() != nil && from != s.Device.Self {
		if seen := w.SeenFurther(from, call.GetStamp()); seen != nil {
			answer.SeenFurther = wire.Marshal(seen)
		}
	}
	// The caller will insist on a log this good, so a crash must not shorten it.
	return &wire.Reply{Body: wire.Marshal(answer)}, s.Replica.Log().Sync()
}

// AnswerEmptyHanded answers a roll call for a node that has deleted the strand, when it knew the given voters. It grants the claims
// unsaved: it can only come back as a disk that is known to be lost, which learns the claims before it votes.
func AnswerEmptyHanded(call *wire.Call, voters *wire.Council) *wire.Reply {
	answer := &wire.Attendance{Change: uint32(store.Replaced), Claims: call.GetClaims(), Council: voters}
	return &wire.Reply{Id: call.GetId(), Body: wire.Marshal(answer)}
}

// attendance describes this device, whose group may have a term that its log has yet to be given.
func (s *Seat) attendance(term uint64) (*wire.Attendance, error) {
	log := s.Replica.Log().State() // first, so that the answer names every change of voters up to the end that it gives
	state, m := s.Replica.State(), s.Membership()
	answer := &wire.Attendance{
		Change: uint32(s.Device.Witness.FateOf(m.GetSeatDisk()).Change), Claims: m.GetClaims(), Superseded: s.isSuperseded(m),
		Term: max(term, log.GetTerm()), LastTerm: log.GetLastTerm(), LastIndex: log.GetLastIndex(),
		// One that is changing seats votes only after a commit, which its old seat can't help with either.
		BelowFloor: s.BelowFloor() || !state.Seat(m.GetSeat()).GetVoting(),
	}
	voters := cmp.Or(state.Council(), s.Courier.Voters())
	answer.Council = council.Renumbered(voters, voters.GetNumber())
	seated := state.Seat(m.GetSeat()) != nil || state.Seat(m.GetUnprovenSeat()) != nil
	if !seated || answer.GetSuperseded() {
		answer.Change = uint32(store.Replaced)
	}
	pending, err := s.Replica.HandOversAfter(state)
	learner := state.Seat(m.GetSeat()) != nil && !state.Seat(m.GetSeat()).GetVoting()
	if learner {
		answer.VotesFrom = math.MaxUint64
	}
	for _, change := range pending {
		if learner && change.Seat == m.GetSeat() && change.Index < answer.GetVotesFrom() {
			answer.VotesFrom, answer.VotesIn = change.Index, change.Voters.GetNumber()
		}
		answer.Pending = append(answer.Pending, council.Renumbered(change.Voters, change.Voters.GetNumber(), council.Devices(change.Voters)...))
	}
	return answer, err
}
