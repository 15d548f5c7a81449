package witness

import (
	"context"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
)

// saveClockEvery bounds the time that a crash can take from the steady clock of a node that has no work.
const saveClockEvery = time.Minute

// clockKey holds a Stamp with only the steady clock's time.
var clockKey = []byte{'w', 'c'}

// steadyClock follows the wall clock forwards but never back, across restarts too. When the wall clock is behind it,
// it runs on by the monotonic one.
type steadyClock struct {
	wall func() time.Time

	mu sync.Mutex
	// reached is its time at the monotonic instant at.
	reached, at time.Time
	// timed are the strands with an invitation that may have to expire by it.
	timed map[ids.Strand]struct{}
}

// peek leaves the clock as it is, so that a jump ahead which nothing has gone by is forgotten when it is undone.
func (c *steadyClock) peek() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return task.Later(c.wall().Round(0), c.reached.Add(time.Since(c.at)))
}

func (c *steadyClock) save(batch *store.Batch) {
	batch.Set(clockKey, wire.Marshal(&wire.Stamp{TimeMs: c.peek().UnixMilli()}))
}

// SteadyTime returns the time by a clock that never goes back. It counts no time for which the node was stopped or
// asleep, unless the wall clock does.
func (w *Witness) SteadyTime() time.Time {
	c := w.clock
	now := c.peek()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reached, c.at = now, time.Now()
	return now
}

// Times says whether a strand that this node stores has an open invitation.
func (w *Witness) Times(strand ids.Strand, open bool) {
	c := w.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.timed, strand); open {
		c.timed[strand] = struct{}{}
	}
}

func (c *steadyClock) isNeeded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.timed) > 0
}

// KeepTime saves the steady clock now and then while an invitation is open, until ctx ends. Each turn first waits for awake to return.
func (w *Witness) KeepTime(ctx context.Context, awake func(context.Context) error) {
	for task.Sleep(ctx, saveClockEvery) && awake(ctx) == nil {
		if w.clock.isNeeded() && !w.disk.Full() {
			batch := w.disk.NewBatch()
			w.clock.save(batch)
			_ = batch.Commit(true) // the next turn tries again
		}
	}
}
