package voting

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A voter is in doubt when its disk may have forgotten what its seat promised. Any start may follow a rollback or a
// clone, so a voter that starts votes only on one of five proofs:
//
//  1. The machine's memory shows that the disk is as the last run left it (see package witness).
//  2. Relays show that it is as a clean stop left it, and that no other copy has carried on from there: it spends its seal.
//  3. All the voters have answered its roll call, and saved its claim.
//  4. A majority of the others has given it a new seat, which has promised nothing.
//  5. Its operator has vouched for the disk.
//
// Why a roll call is proof: each voter saves the claim, and so stops hearing the seat's earlier holders, before it reads
// its answer. Whatever those have helped to commit or elect, or still can, is therefore on a majority by the time of the
// answers. If fewer than a majority have lost anything, the best of the logs holds every such commit, and the highest
// term covers every such vote. The caller votes only in later terms, and only for logs as good, its own included.
//
// Voters that are in doubt themselves answer like any other, or nobody could start after a power cut everywhere. That is
// why all must answer: any one of them may be the only sound disk that has a commit.
//
// Marks and stamps prove no disk sound, but they can accuse one. So a voter that has its proof still waits for its relays,
// and calls the roll if they can't say. An only voter's roll call is a question to every one of its relays.

// doubt is a seat's search for proof.
type doubt struct {
	// proving is held during a roll call, or while the operator's word is taken.
	proving task.LongLock
	// excused says that one of those has stood in for the relays' word on this run's disk.
	excused atomic.Bool
	// latest is nil unless the present doubt has had a roll call.
	latest atomic.Pointer[attempt]
	// contested is when the device first found its seat in doubt because of another copy, or nil.
	contested atomic.Pointer[time.Time]
	// forsaken is a new seat that the device has given up for its old one.
	forsaken atomic.Uint64
	// These say which background jobs are running.
	seeking, recalling, repairing atomic.Bool
}

// attempt is a roll call that has ended: what it began with, and who failed to answer it.
type attempt struct {
	disk   uint64
	voters *wire.Council
	absent []ids.Device
	ended  time.Time
}

// InDoubt reports whether this device has a seat that its disk can't answer for.
func (s *Seat) InDoubt() bool {
	seat := s.Membership().GetSeat()
	return seat != 0 && (s.Facts().Seat() == 0 || s.Unwitnessed()) && s.Replica.State().Seat(seat) != nil
}

// Unwitnessed reports whether this device waits for word on its disk that its relays have so far failed to give.
func (s *Seat) Unwitnessed() bool { return !s.diskChecked() && s.Device.Witness.Unwitnessed() }

// diskChecked reports whether the relays have had their chance to accuse this device's disk, or need none.
// A seat that was taken in this run needs none.
func (s *Seat) diskChecked() bool {
	return s.Device.Witness.Checked(s.isOnlyVoter()) || s.excused.Load() || !s.shared.OldSeats[s.Membership().GetSeat()]
}

func (s *Seat) isOnlyVoter() bool { return len(s.Courier.Voters().GetDevices()) == 1 }

var errUnwitnessed = errors.New("neither a relay nor all the other storage devices have answered for this device's disk")

// seekWitnesses calls the roll for as long as this device is unwitnessed.
func (s *Seat) seekWitnesses() {
	if !s.Unwitnessed() {
		return
	}
	s.Chore(&s.seeking, func(ctx context.Context) error {
		s.Reclaim(ctx)
		if s.Unwitnessed() && s.InDoubt() {
			s.ProbeSoon() // the voters may have changed
			return errUnwitnessed
		}
		return nil
	})
}

// Reclaim calls the roll if this device is in doubt, and takes its seat again if the answers allow.
// If a roll call is under way, it only waits for that.
func (s *Seat) Reclaim(ctx context.Context) {
	if s.proving.TryLock() {
		defer s.proving.Unlock()
		for again := true; again; again = s.outdated() && ctx.Err() == nil {
			s.reclaim(ctx)
		}
	} else if s.proving.LockUnless(ctx) == nil {
		s.proving.Unlock()
	}
}

// outdated reports whether the disk's id or the voters have changed since the latest roll call began, or a seal has been spent.
func (s *Seat) outdated() bool {
	last := s.latest.Load()
	return last != nil && (last.disk != s.Device.Witness.Disk() || council.Compare(last.voters, s.Courier.Voters()) != 0 || s.inherits(s.Membership()))
}

// MayReclaimNow reports whether another roll call is likely to do better than the latest.
func (s *Seat) MayReclaimNow() bool {
	last := s.latest.Load()
	silent := func(d ids.Device) bool { return s.silentSince(last, d) }
	return last == nil || s.outdated() || (len(last.absent) > 0 && !slices.ContainsFunc(last.absent, silent))
}

// silentSince reports whether nothing has come from a device since a roll call last waited for it.
func (s *Seat) silentSince(last *attempt, d ids.Device) bool {
	return d != s.Device.Self && s.Device.Network.Heard(d).Before(last.ended.Add(-timing.Answer))
}

// WaitsQuietly reports whether there is no point in this seat's asking anybody now: the voters that failed its roll call are
// too many for a new seat either, none has been heard since, and other strands of the node are looking for them.
func (s *Seat) WaitsQuietly() bool {
	last := s.latest.Load()
	if last == nil || s.outdated() || !s.InDoubt() {
		return false
	}
	silent := slices.DeleteFunc(slices.Clone(last.absent), func(d ids.Device) bool { return !council.Has(last.voters, d) || !s.silentSince(last, d) })
	others := len(last.voters.GetDevices()) - 1
	return len(silent) > 0 && others-len(silent) < council.Majority(last.voters) && !slices.ContainsFunc(silent, s.shared.scouts.send)
}

// AwaitsOnlyVoters reports whether the latest roll call failed for want of present voters alone.
func (s *Seat) AwaitsOnlyVoters() bool {
	last := s.latest.Load()
	return last != nil && len(last.absent) > 0 && !slices.ContainsFunc(last.absent, func(d ids.Device) bool { return !council.Has(last.voters, d) })
}

// reclaimSoon is Reclaim in the background, for when somebody is waiting for this voter.
func (s *Seat) reclaimSoon() {
	if s.InDoubt() && s.MayReclaimNow() {
		s.Once(&s.recalling, s.Reclaim)
	}
}

// reclaim is one try. The caller holds s.proving.
func (s *Seat) reclaim(ctx context.Context) {
	if !s.InDoubt() {
		s.latest.Store(nil)
		s.dismissRelays()
		return
	}
	w := s.Device.Witness
	if s.unseal(ctx) {
		s.latest.Store(nil)
		return
	}
	before, disk, voters := s.Membership(), w.Disk(), s.Courier.Voters()
	fate := w.FateOf(before.GetSeatDisk())
	standing := s.copyOf(before.GetSeatDisk(), voters)
	if standing.voters <= 2 && council.Has(voters, s.Device.Self) && standing.displaced && fate.Change > store.Touched {
		s.Device.Network.StandAside(s.ID) // every commit needs the other copy, whose messages this one would draw
	}
	if !standing.mayCallRoll() {
		s.latest.Store(nil)
		return
	}
	if fate.Spared && !s.shared.OldSeats[before.GetSeat()] && s.claims().On(before.GetSeat()) == nil {
		s.latest.Store(nil)
		// The seat was taken in this run, for instance by a recovery, and so after any rollback that is only now known.
		_ = s.Remember(func(m *wire.Membership) { // if this fails, the caller tries again
			if m.GetSeat() == before.GetSeat() {
				m.SeatDisk, m.SeatIncarnation = disk, w.Incarnation()
			}
		})
		return
	}
	if s.isOnlyVoter() && !s.callRelays() {
		s.latest.Store(nil)
		return
	}
	answers, confirmed := s.seekRoll(ctx, voters, before, disk)
	if !confirmed {
		return
	}
	term, floor := answers.best(voters)
	if answers[s.Device.Self].lost() {
		term++ // which deposes any leader, with its count of what this seat has acknowledged
	}
	afterLoss := answers[s.Device.Self].change() > store.Touched || (before.GetFloorAfterLoss() && s.BelowFloor())
	err := s.retake(ctx, before, disk, term, floor, afterLoss)
	s.Log.Debug("all the storage devices have confirmed this one, which votes again", "error", err)
}

// seekRoll calls the roll, and reports whether it confirms this device. A seat that has a new holder then calls it again
// with a claim. That shuts out any original, so it must not be made before the device knows that it will take the seat.
func (s *Seat) seekRoll(ctx context.Context, voters *wire.Council, m *wire.Membership, disk uint64) (roll, bool) {
	ask := func() (roll, bool) {
		answers, absent := s.callRoll(ctx, voters)
		s.latest.Store(&attempt{disk, voters, absent, time.Now()})
		if s.learn(ctx, answers.claims()) != nil || len(absent) > 0 {
			return nil, false
		}
		answers[s.Device.Self].Superseded = s.isSuperseded(s.Membership()) // which it may only have learned from the other answers
		holders := answers.holders(s.Device.Self, voters)
		if len(holders.GetDevices()) == 1 && !s.callRelays() { // it may have become the only voter since this disk was current
			s.latest.Store(nil)
			return nil, false
		}
		standing := s.copyOf(m.GetSeatDisk(), holders)
		standing.changing = answers.changing()
		return answers, answers.confirms(s.Device.Self, holders, standing.mayResume())
	}
	answers, confirmed := ask()
	if m.GetSeatDisk() != 0 && s.isSuperseded(s.Membership()) {
		_ = s.Remember(func(now *wire.Membership) { // if this fails, the next roll call finds it again
			if now.GetSeat() == m.GetSeat() {
				now.SeatDisk = 0
			}
		})
		return nil, false
	}
	if confirmed && s.isSuperseded(s.Membership()) {
		answers[s.Device.Self].Superseded = true // in case it has only just heard
		if answers.outranksAll(s.Device.Self, voters) {
			s.Replica.Diverge(errClaimed)
			return nil, false
		}
	}
	if confirmed && s.Facts().Seat() == 0 && !s.hasWonClaim(answers, m.GetSeat(), disk) {
		claim, err := s.stake(ctx, m.GetSeat(), disk)
		if err != nil {
			return nil, false
		}
		answers, confirmed = ask()
		confirmed = confirmed && answers.honour(claim)
	}
	return answers, confirmed && s.Device.Witness.Disk() == disk // news of the disk may have come meanwhile
}

// retake ends the doubt that a membership was in. The seat then casts no vote up to a term, and none for a log below a floor.
func (s *Seat) retake(ctx context.Context, before *wire.Membership, disk, term uint64, floor consensus.Position, afterLoss bool) error {
	if !s.roleLock.LockWithin(timing.Answer) {
		return errBusy
	}
	defer s.Changed()
	defer s.roleLock.Unlock()
	if m := s.Membership(); m.GetSeat() != before.GetSeat() || m.GetSeatDisk() != before.GetSeatDisk() || !s.InDoubt() {
		return nil
	}
	if err := consensus.Abstain(s.Replica.Log(), term); err != nil {
		return err
	}
	err := s.RememberWithin(ctx, func(m *wire.Membership) {
		if m.GetSeat() == before.GetSeat() {
			m.SeatDisk, m.SeatIncarnation = disk, s.Device.Witness.Incarnation()
			m.FloorTerm, m.FloorIndex, m.FloorAfterLoss = floor.Term, floor.Index, afterLoss
		}
	})
	if err != nil {
		return err
	}
	s.excused.Store(true)
	s.dismissRelays()
	s.contested.Store(nil)
	s.latest.Store(nil)
	return nil
}

// merelyUnproven reports whether nothing says that this device's disk is a copy or an old one.
func (s *Seat) merelyUnproven() bool {
	m := s.Membership()
	return s.Device.Witness.FateOf(m.GetSeatDisk()).Change <= store.Touched && !s.isSuperseded(m)
}

// NeedsRollCall reports whether this device should keep its seat in doubt, and not ask for a new one. With fewer than five
// voters that needs the very devices that a roll call does, and if one died meanwhile, no seat would be left to vouch for.
func (s *Seat) NeedsRollCall() bool {
	voters := s.Courier.Voters()
	return s.InDoubt() && s.merelyUnproven() && council.Has(voters, s.Device.Self) && len(voters.GetDevices())-1 <= council.Majority(voters)
}

// unprovenSeat returns the seat in the group whose log this device will still answer for once it has asked for a new one, or 0.
func (s *Seat) unprovenSeat() uint64 {
	switch m := s.Membership(); {
	case !s.merelyUnproven():
		return 0
	case s.Replica.State().Seat(m.GetSeat()).GetVoting():
		return m.GetSeat()
	default:
		return m.GetUnprovenSeat()
	}
}

func floorOf(m *wire.Membership) consensus.Position {
	return consensus.Position{Term: m.GetFloorTerm(), Index: m.GetFloorIndex()}
}

// BelowFloor reports whether the log is still worse than the best one of the roll call that confirmed this seat.
func (s *Seat) BelowFloor() bool {
	log := s.Replica.Log().State()
	return consensus.Position{Term: log.GetLastTerm(), Index: log.GetLastIndex()}.Before(floorOf(s.Membership()))
}

var errBelowFloor = errors.New("this device's log has yet to reach the best one of its roll call")

// reachFloor wakes the strand if this voter is below its floor. Until it is not, it may depend on the one voter that had
// the best log, and an idle strand would find that out only when that voter had gone.
func (s *Seat) reachFloor() {
	if !s.BelowFloor() {
		return
	}
	s.Chore(&s.repairing, func(ctx context.Context) error {
		reached := func() bool { return !s.Occupied() || !s.BelowFloor() }
		if reached() {
			return nil
		}
		s.Courier.Probe(wire.Probe_INSISTENT)
		ctx, cancel := context.WithTimeoutCause(ctx, timing.Answer, errBelowFloor)
		defer cancel()
		return s.Replica.Advanced().Until(ctx, reached)
	})
}
