package strand

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/role"
)

// roles starts and stops the parts that apply entries to the replica, so that at most one does.
type roles struct {
	*local.Strand
	feed *follow.Feed
	seat *voting.Seat
	// enterOwn is [histories.enterOwn].
	enterOwn func() error
	// lock is held by whoever replaces the pages or changes who applies entries. It guards the two below.
	lock task.LongLock
	// playing is the role that was last called for. following says that the feed runs, which drop ends in any role.
	playing   role.Role
	following bool
	// stopCopy ends the latest copy, which holds the lock while it runs.
	stopCopy   atomic.Pointer[context.CancelFunc]
	inheriting atomic.Bool
}

// take puts the device in the role that [role.Next] calls for, and reports whether it has begun to vote.
// The caller holds the lock.
func (r *roles) take() (beganVoting bool) {
	r.seat.Inherit(r.drop)
	r.seat.StopIfHalted()
	if err := r.enterOwn(); err != nil {
		r.Log.Error("the recovery that this device made can't be finished yet", "error", err)
		time.AfterFunc(timing.BackgroundRetry, r.Changed)
		r.drop()
		return false
	}
	if state := r.Replica.State(); !state.Diverged {
		r.Courier.Adopt(state.Council())
	}
	facts := r.Facts()
	next, _ := role.Next(facts)
	if next != r.playing {
		r.Log.Debug("this device's role has changed", "role", next)
		r.playing = next
	}
	switch next {
	case role.Following:
		if !r.following {
			r.drop()
			r.feed.Start()
			r.following = true
		}
	case role.Voting:
		if !r.seat.Continue(facts.Seat(), facts.Replica.Roster) {
			r.drop()
			return r.hasInherited(facts.Seat()) && r.seat.Start(facts.Seat())
		}
	case role.Joining, role.Copying, role.Remote, role.Removed, role.Halted:
		r.drop()
	}
	return false
}

// hasInherited holds back a new seat until the device has the records of what the feed brought while it fetched the rest.
// The replica stands still meanwhile, so that no further gap opens. Raft has never run under that seat, so nobody can be waiting for its vote.
func (r *roles) hasInherited(seat uint64) bool {
	if r.Membership().GetHeirSeat() != seat {
		return true
	}
	r.Chore(&r.inheriting, func(ctx context.Context) error {
		if err := r.InheritArchive(ctx); err != nil {
			return err
		}
		return r.Remember(func(m *wire.Membership) {
			if m.GetHeirSeat() == seat {
				m.HeirSeat = 0
			}
		})
	})
	return false
}

// change is take for a strand that is running.
func (r *roles) change() {
	if r.take() {
		r.ProbeSoon() // the others may have gone on without this voter
	}
}

// drop returns once nothing applies entries to the replica. The caller holds the lock.
func (r *roles) drop() {
	r.seat.Stop()
	r.feed.Stop()
	r.following = false
}

// seize takes the lock, and ends a copy that holds it, which may be waiting for voters that are gone.
func (r *roles) seize(ctx context.Context) (release func(), err error) {
	for locked := r.lock.TryLock(); !locked; locked = r.lock.LockWithin(timing.FirstRetry) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if stop := r.stopCopy.Load(); stop != nil {
			(*stop)()
		}
	}
	return func() { r.lock.Unlock(); r.Changed() }, nil
}
