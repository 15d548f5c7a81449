package strand

import (
	"context"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// doubtRemoval has a removed device ask the voters whether it is a member. It may have been restored from a backup that was
// made before it was admitted again. It then catches up, and so learns of its present membership. It doesn't block.
func (r *Router) doubtRemoval() {
	if !r.Removed() || !r.Joined() {
		return
	}
	r.Once(&r.doubting, func(ctx context.Context) {
		history := r.History()
		// A leader may be a moment behind this replica in applying the removal itself.
		if standing, err := r.Courier.ReadIndex(ctx); err != nil || standing.GetIndex() <= r.Replica.State().Index {
			task.Sleep(ctx, timing.Answer)
			return
		}
		_ = r.Remember(func(m *wire.Membership) { // the next call asks again
			if council.History(m.GetCouncil()) == history {
				m.Removed, m.VerifiedDisk = false, 0 // until it has caught up, the replica shows the old removal
			}
		})
	})
}
