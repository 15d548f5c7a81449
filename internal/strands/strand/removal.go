package strand

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// doubtRemoval has a removed device ask the voters whether it is a member. It may have been restored from a backup that was
// made before it was admitted again. It then catches up, and so learns of its present membership. It doesn't block.
func (r *Router) doubtRemoval() {
	if !r.Removed() || !r.Joined() {
		return
	}
	r.Once(&r.doubting, func(ctx context.Context) {
		if !r.settleDoubt(ctx) {
			r.Once(&r.stillDoubting, r.keepDoubting)
		}
		task.Sleep(ctx, timing.Answer)
	})
}

// keepDoubting asks ever more rarely, since the strand may be gone for good.
func (r *Router) keepDoubting(ctx context.Context) {
	for failures := 1; task.Retry(ctx, failures, timing.Answer, timing.Rarely); failures++ {
		if r.Device.Awake(ctx) != nil || !r.Removed() || r.settleDoubt(ctx) {
			return
		}
	}
}

// settleDoubt asks the voters once, and reports whether a majority has answered.
func (r *Router) settleDoubt(ctx context.Context) (answered bool) {
	history := r.History()
	standing, err := r.Courier.ReadIndex(ctx)
	// A leader may be a moment behind this replica in applying the removal itself.
	if err != nil || standing.GetIndex() <= r.Replica.State().Index {
		return !courier.Unreached(err) && !errors.Is(err, failure.Overloaded)
	}
	err = r.Remember(func(m *wire.Membership) {
		if council.History(m.GetCouncil()) == history {
			m.Removed, m.VerifiedDisk = false, 0 // until it has caught up, the replica shows the old removal
		}
	})
	if err == nil && r.KeepsNoCopy() {
		_ = r.remote.RenewOutline(ctx) // it is also renewed whenever a leader is heard
	}
	return err == nil
}
