package strand

import (
	"context"

	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/store"
)

// Package role says what the device should be doing. The steward, a worker that any change kicks, makes it so.

// adjust brings everything in line with the replica and the membership.
func (s *Strand) adjust() {
	if s.exclusive.TryLock() { // whoever holds it kicks the steward afterwards
		if s.ctx.Err() == nil {
			s.takeRole()
		}
		s.exclusive.Unlock()
	}
	if s.ctx.Err() != nil {
		return
	}
	s.noteRoster()
	if _, todo := role.Next(s.facts()); todo != role.None {
		s.chore(&s.chores.tasks[todo], func(ctx context.Context) error { return s.perform(ctx, todo) })
	} else if !s.Removed() && s.mayHandToHosts(s.replica.State()) {
		s.chore(&s.chores.handToHosts, s.handToHosts)
	}
}

func (s *Strand) perform(ctx context.Context, todo role.Task) error {
	switch todo {
	case role.Redeem:
		return s.joiner.Resume(ctx)
	case role.Copy:
		return s.copyPages(ctx)
	case role.Outline:
		return s.remote.RenewOutline(ctx)
	case role.Verify:
		return s.verify(ctx)
	case role.TakeSeat:
		return s.takeSeat(ctx)
	default:
		return nil
	}
}

// seize takes s.exclusive, and ends a copy that holds it, which may be waiting for voters that are gone.
func (s *Strand) seize(ctx context.Context) (release func(), err error) {
	for locked := s.exclusive.TryLock(); !locked; locked = s.exclusive.LockWithin(firstRetry) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if stop := s.stopCopy.Load(); stop != nil {
			(*stop)()
		}
	}
	return func() { s.exclusive.Unlock(); s.steward.Kick() }, nil
}

// takeRole starts or stops voting or following. The caller holds s.exclusive.
func (s *Strand) takeRole() {
	s.inherit()
	v := s.voter.Load()
	if v != nil && v.halted.Load() != nil {
		s.dropRole()
		s.recoverFrom(v)
		v = nil
	}
	if state := s.replica.State(); !state.Diverged {
		s.courier.Adopt(state.Council())
	}
	facts := s.facts()
	switch next, _ := role.Next(facts); {
	case next == role.Following:
		if s.playing != role.Following {
			s.dropRole()
			s.feed.Start()
			s.playing = role.Following
		}
	case next != role.Voting:
		s.dropRole()
	case v == nil || v.seat != facts.Seat():
		s.dropRole()
		s.vote(facts.Seat())
	default:
		v.group.SetStorage(storageSeats(facts.Replica.Roster))
	}
}

// dropRole returns once nothing applies entries to the replica.
func (s *Strand) dropRole() {
	if v := s.voter.Swap(nil); v != nil {
		v.group.Close()
		s.source.Applied()
	}
	s.feed.Stop()
	s.playing = role.Copying
}

// verify catches up with the quorum, which a restored or copied disk must do before it answers anything.
func (s *Strand) verify(ctx context.Context) error {
	s.reclaimSeat(ctx)
	_, err := s.reader.CatchUp(ctx)
	return err
}

// copyPages brings the replica up to a voter's, by pages or by the log. Meanwhile it stays readable,
// and the device neither votes nor follows.
func (s *Strand) copyPages(ctx context.Context) error {
	s.exclusive.Lock()
	defer s.exclusive.Unlock()
	if next, _ := role.Next(s.facts()); next != role.Copying {
		return nil
	}
	s.dropRole()
	s.device.Metrics.Copies.Inc()
	if err := s.leaveHistory(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.stopCopy.Store(&cancel)
	go func() {
		_ = s.replica.Advanced().Until(ctx, func() bool { return s.Removed() || s.replica.MustAbandon() }) // either way the copy is over
		cancel()
	}()
	floor, err := s.floorAfterNoCopy(ctx)
	if err != nil {
		return err
	}
	return s.copier.FromVoters(ctx, floor)
}

// Repair takes the replica out of service until its pages have been checked against a peer's.
func (s *Strand) Repair() { _ = s.replica.Damage(store.ErrDamaged) }
