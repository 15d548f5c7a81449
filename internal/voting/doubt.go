package voting

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// A voter is in doubt when its disk may have forgotten what its seat promised. If a majority works without it, it can
// catch up and take a new seat. Or it can call the roll: every commit is on a majority, so if all voters answer and
// fewer than a majority have lost anything, the best of their logs holds every commit, and the highest of their terms
// covers every vote. The voter then takes its old seat again, and votes only in later terms and for logs as good.
//
// A voter whose relays can't say whether its disk is old calls the roll too, and votes once it or they have answered.

// InDoubt reports whether this device has a seat that its disk can't answer for.
func (s *Seat) InDoubt() bool {
	seat := s.Membership().GetSeat()
	return seat != 0 && (s.Facts().Seat() == 0 || s.Unwitnessed()) && s.Replica.State().Seat(seat) != nil
}

// Unwitnessed reports whether this device waits for word on its disk that its relays have so far failed to give.
func (s *Seat) Unwitnessed() bool { return !s.diskChecked() && s.Device.Witness.Unwitnessed() }

var errUnwitnessed = errors.New("neither a relay nor all the other storage devices have vouched for this device's disk")

// seekVouching calls the roll for as long as this device is unwitnessed.
func (s *Seat) seekVouching() {
	if !s.Unwitnessed() {
		return
	}
	s.Chore(&s.seeking, func(ctx context.Context) error {
		if s.Reclaim(ctx); s.Unwitnessed() && s.InDoubt() {
			s.ProbeSoon() // the voters may have changed
			return errUnwitnessed
		}
		return nil
	})
}

// Reclaim calls the roll if this device is in doubt, and takes its seat again if the answers allow.
func (s *Seat) Reclaim(ctx context.Context) {
	if !s.InDoubt() || !s.callingRoll.CompareAndSwap(false, true) {
		return
	}
	defer s.callingRoll.Store(false)
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	before, disk, voters := s.Membership(), s.Device.Witness.Disk(), s.Courier.Voters()
	fate := s.Device.Witness.FateOf(before.GetSeatDisk())
	standing := s.copyOf(before.GetSeatDisk(), voters)
	if standing.voters == 2 && council.Has(voters, s.Device.Self) && standing.displaced && fate.Change > store.Touched {
		s.Device.Network.StandAside(s.ID) // every commit needs the other copy, whose messages this one would draw
	}
	if !standing.mayCallRoll() {
		return
	}
	if fate.Spared && !s.shared.OldSeats[before.GetSeat()] && s.claims().On(before.GetSeat()) == nil {
		// News of a rollback has come late. The seat was taken after it, for instance by a recovery.
		_ = s.Remember(func(m *wire.Membership) { // if this fails, the caller tries again
			if m.GetSeat() == before.GetSeat() {
				m.SeatDisk = disk
			}
		})
		return
	}
	roll, vouched := s.seekRoll(ctx, voters, before, disk)
	if !vouched {
		return
	}
	if !s.roleLock.LockWithin(timing.Answer) {
		return
	}
	defer s.Changed()
	defer s.roleLock.Unlock()
	if m := s.Membership(); m.GetSeat() != before.GetSeat() || m.GetSeatDisk() != before.GetSeatDisk() || !s.InDoubt() {
		return
	}
	term, floor := roll.best()
	if roll[s.Device.Self].lost() {
		term++ // which deposes any leader, with its count of what this seat has acknowledged
	}
	err := consensus.Abstain(s.Replica.Log(), term)
	if err == nil {
		err = s.Remember(func(m *wire.Membership) { m.SeatDisk, m.FloorTerm, m.FloorIndex = disk, floor.Term, floor.Index })
	}
	s.vouchedFor.Store(err == nil)
	s.contested.Store(nil)
	s.Log.Info("all the storage devices have vouched for this one, which votes again", "error", err)
}

// seekRoll calls the roll, and reports whether it vouches for this device. A copy then calls it again with a claim,
// which shuts its original out. It must not do that before it knows that it will take the seat.
// Once a seat has been claimed, each new id of the disk must claim it again.
func (s *Seat) seekRoll(ctx context.Context, voters *wire.Council, m *wire.Membership, disk uint64) (roll, bool) {
	ask := func(claim *wire.Claim) (roll, bool) {
		answers, err := s.callRoll(ctx, voters, claim)
		if err == nil {
			err = s.learn(answers.claims()...)
		}
		if err != nil {
			s.Log.Debug("not every storage device answered the roll call", "error", err)
			return nil, false
		}
		holders := answers.holders(s.Device.Self, voters)
		standing := s.copyOf(m.GetSeatDisk(), holders)
		standing.changing = answers.changing()
		return answers, answers.vouchesFor(s.Device.Self, holders, standing.mayResume(claim == nil || answers.honour(claim)))
	}
	answers, vouched := ask(nil)
	if m.GetSeatDisk() != 0 && s.isSuperseded(m) {
		_ = s.Remember(func(now *wire.Membership) { // if this fails, the next roll call finds it again
			if now.GetSeat() == m.GetSeat() {
				now.SeatDisk = 0
			}
		})
		return nil, false
	}
	copied := s.Device.Witness.FateOf(m.GetSeatDisk()).Change > store.Touched
	if held := s.claims(); vouched && (copied || held.Oust(m.GetSeat(), disk)) {
		answers, vouched = ask(&wire.Claim{Seat: m.GetSeat(), Disk: disk, Number: held.On(m.GetSeat()).GetNumber() + 1})
	}
	return answers, vouched && s.Device.Witness.Disk() == disk // news of the disk may have come meanwhile
}

// roll is the answers to a roll call.
type roll map[ids.Device]attendee

type attendee struct{ *wire.Attendance }

func (p attendee) change() store.Change {
	return store.Change(min(p.GetChange(), uint32(store.Replaced)))
}
func (p attendee) lost() bool { return p.change() == store.Replaced }

// callRoll fails unless all the voters answer, and all who may have become voters by entries that those hold.
func (s *Seat) callRoll(ctx context.Context, voters *wire.Council, claim *wire.Claim) (roll, error) {
	answers := roll{}
	for unasked := append(council.Devices(voters), s.Device.Self); len(unasked) > 0; {
		slices.SortFunc(unasked, ids.Device.Compare)
		asked := slices.Compact(unasked)
		replies := make([]wire.Attendance, len(asked))
		calls, ctx := errgroup.WithContext(ctx)
		for i, d := range asked {
			answers[d] = attendee{&replies[i]}
			calls.Go(func() error {
				reply, err := s.Call(ctx, d, link.Urgent, &wire.Call{Request: &wire.Call_RollCall{RollCall: true}, Claim: claim})
				if err != nil {
					return err
				}
				if d != s.Device.Self {
					s.Device.Witness.Online()
				}
				return wire.Unmarshal(reply.GetBody(), &replies[i])
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
		unasked = answers.joining(voters)
	}
	return answers, nil
}

// claims returns the latest that any voter knows.
func (r roll) claims() (latest wire.Claims) {
	for _, p := range r {
		latest = latest.With(p.GetClaims()...)
	}
	return latest
}

// honour reports whether all have saved the caller's claim, which an earlier version doesn't.
func (r roll) honour(claim *wire.Claim) bool {
	for _, p := range r {
		if wire.Claims(p.GetClaims()).Lack(claim) {
			return false
		}
	}
	return true
}

// changing reports whether some log holds a change of voters that is not yet applied.
func (r roll) changing() bool {
	for _, p := range r {
		if len(p.GetJoining()) > 0 {
			return true
		}
	}
	return false
}

// holders returns the voters of which a majority has had every commit. A change that leaves the caller as the only one
// may have committed, and much after it, without the other ever hearing so.
func (r roll) holders(self ids.Device, voters *wire.Council) *wire.Council {
	for _, p := range r {
		if next := p.GetNext(); council.Follows(voters, next) && slices.Equal(council.Devices(next), []ids.Device{self}) {
			return council.Renumbered(voters, voters.GetNumber(), self)
		}
	}
	return voters
}

// joining returns the devices that may be about to join the voters, and have not answered.
func (r roll) joining(voters *wire.Council) (devices []ids.Device) {
	for _, p := range r {
		for _, joiner := range p.GetJoining() {
			d, _ := ids.DeviceFrom(joiner)
			if _, answered := r[d]; !answered && council.Compare(p.GetCouncil(), voters) == 0 {
				devices = append(devices, d)
			}
		}
	}
	return devices
}

// reaches reports whether some log holds the change that made these the voters. What came before it is on a majority of
// the former voters, which may have no sound disk in common with these.
func (r roll) reaches(voters *wire.Council) bool {
	for _, p := range r {
		if council.Compare(p.GetCouncil(), voters) == 0 || len(p.GetJoining()) > 0 && council.Follows(p.GetCouncil(), voters) {
			return true
		}
	}
	return false
}

// vouchesFor reports whether a device may take its seat again.
func (r roll) vouchesFor(self ids.Device, voters *wire.Council, mayResumeCopy bool) bool {
	own := r[self].change()
	var lost, sounder int
	for d, p := range r {
		if council.Compare(p.GetCouncil(), voters) > 0 {
			return false // the voters have changed since
		}
		if council.Has(voters, d) && p.lost() {
			lost++
		}
		if council.Has(voters, d) && p.change() < own && !p.GetBelowFloor() {
			sounder++
		}
	}
	majority := council.Majority(voters)
	switch {
	case lost >= majority || !r.reaches(voters):
		return false
	case own <= store.Touched:
		return true
	case !mayResumeCopy:
		return false
	default:
		// A new seat is safer for a copy, whose original may be running, and for a disk that is known to be old.
		return sounder < majority
	}
}

// best returns the highest term, and the end of the log that would win an election.
func (r roll) best() (term uint64, end consensus.Position) {
	for _, p := range r {
		term = max(term, p.GetTerm(), p.GetLastTerm())
		if theirs := (consensus.Position{Term: p.GetLastTerm(), Index: p.GetLastIndex()}); end.Before(theirs) {
			end = theirs
		}
	}
	return term, end
}

// AnswerRollCall says how far this device's disk can be trusted, and what it holds.
func (s *Seat) AnswerRollCall(ctx context.Context, from ids.Device, claim *wire.Claim) (*wire.Reply, error) {
	if !s.IsStorage(from) {
		return nil, failure.New(failure.Forbidden, "only a storage device may call the roll")
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	if from != s.Device.Self {
		s.Device.Witness.Online()
	}
	if err := s.Replica.Advanced().Until(ctx, func() bool { return s.Device.Witness.Asked(s.isOnlyVoter()) }); err != nil {
		return nil, err
	}
	if from != s.Device.Self && s.InDoubt() {
		s.Go(func() { s.Reclaim(s.Context()) }) // the caller may be the last voter that this one was waiting for
	}
	if err := s.honour(claim); err != nil {
		return nil, err
	}
	state, m := s.Replica.State(), s.Membership()
	answer := &wire.Attendance{Change: uint32(s.Device.Witness.FateOf(m.GetSeatDisk()).Change), Claims: m.GetClaims()}
	if c := state.Council(); c != nil {
		answer.Council = council.Renumbered(c, c.GetNumber())
	}
	if state.Seat(m.GetSeat()) == nil || s.isSuperseded(m) {
		answer.Change = uint32(store.Replaced)
	}
	if v := s.voter.Load(); v != nil {
		var err error
		if answer.Term, err = v.group.Settle(ctx); err != nil {
			return nil, err
		}
	}
	log := s.Replica.Log().State()
	answer.Term, answer.LastTerm, answer.LastIndex = max(answer.GetTerm(), log.GetTerm()), log.GetLastTerm(), log.GetLastIndex()
	end := consensus.Position{Term: log.GetLastTerm(), Index: log.GetLastIndex()}
	answer.BelowFloor = end.Before(consensus.Position{Term: m.GetFloorTerm(), Index: m.GetFloorIndex()})
	// One that is changing seats votes only after a commit, which its old seat can't help with either.
	answer.BelowFloor = answer.GetBelowFloor() || !state.Seat(m.GetSeat()).GetVoting()
	if _, next := s.Replica.NextHandOver(); next != nil {
		answer.Next = council.Renumbered(next, next.GetNumber(), council.Devices(next)...)
		for _, seat := range state.Config.GetSeats() {
			answer.Joining = append(answer.Joining, seat.GetDevice())
		}
	}
	// The caller will insist on a log this good, so a crash must not shorten it.
	return &wire.Reply{Body: wire.Marshal(answer)}, s.Replica.Log().Sync()
}

// diskChecked reports whether there is as much evidence as can be had that this device's disk is not old.
// A seat that was taken in this run needs none.
func (s *Seat) diskChecked() bool {
	return s.Device.Witness.Checked(s.isOnlyVoter()) || s.vouchedFor.Load() || !s.shared.OldSeats[s.Membership().GetSeat()]
}

func (s *Seat) isOnlyVoter() bool { return len(s.Courier.Voters().GetDevices()) == 1 }
