package sequencer

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// slice is how far a strand may run ahead of one that waits for a core.
	slice = 2 * time.Millisecond
	// If no job has ended on any core for stalledAfter, those that have them are waiting for a disk, and others need not.
	stalledAfter = 5 * firstBudget
)

// Cores shares a node's processors equally among the strands whose SQL is too much for the loop's turns. No more of them
// run at once than there are processors, so the loop never queues behind a crowd. It is safe for concurrent use.
type Cores struct {
	// Count is how many there are. If it is 0, it is the number that the Go runtime uses at the moment.
	Count int
	// Work, if set, is called on a core for each transaction. With it a simulation makes SQL take time.
	Work func()

	speed speed
	// whole is set in the half of a node's cores that is for backlogs.
	whole *Cores

	mu      sync.Mutex
	half    *Cores
	running int
	waiting []*turn // whichever has had least comes first
	// clock is what a strand that always wanted a core would have had. Nobody saves up credit by staying idle.
	clock time.Duration
	// movedAt is when a core was last granted, or a job on one ended.
	movedAt time.Time
}

// turn is one strand's claim on the cores. Only the strand's task calls its methods, and none of them blocks.
type turn struct {
	cores *Cores
	// granted is called when a strand that had to wait gets its core.
	granted func()
	// claimed says that it has a core or waits for one.
	claimed bool
	// spent is the time that it has had, and since is when it was last counted, or zero while it has no core.
	// The lock of cores guards both.
	spent time.Duration
	since time.Time
	// asked is when it last joined the line, under the same lock.
	asked time.Time
}

// take reports whether the strand has a core, and otherwise puts it in line. One that has a core gives it up for any that has had less.
func (t *turn) take() bool {
	c := t.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !t.since.IsZero():
		t.count()
		if len(c.waiting) == 0 || c.waiting[0].spent+slice > t.spent {
			return true
		}
		t.since = time.Time{}
		c.running--
	case t.claimed:
		return time.Since(c.movedAt) >= stalledAfter
	default:
		t.claimed, t.spent = true, max(t.spent, c.clock)
	}
	at := slices.IndexFunc(c.waiting, func(other *turn) bool { return other.spent > t.spent })
	if at < 0 {
		at = len(c.waiting)
	}
	c.waiting, t.asked = slices.Insert(c.waiting, at, t), time.Now()
	c.grant(t)
	return !t.since.IsZero()
}

// release gives up the core, or the place in line.
func (t *turn) release() {
	if !t.claimed {
		return
	}
	c := t.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	t.claimed = false
	if i := slices.Index(c.waiting, t); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
		return
	}
	t.count()
	t.since = time.Time{}
	c.running--
	c.grant(t)
}

func (t *turn) count() {
	c, now := t.cores, time.Now()
	took := now.Sub(t.since)
	// The clock also moves by an equal share. If it didn't, a stream of newcomers would all go before a strand that had had any time.
	c.clock = max(c.clock+took/time.Duration(c.running+len(c.waiting)), t.spent)
	t.spent, t.since, c.movedAt = t.spent+took, now, now
}

// grant gives out the free cores. The caller's own turn needs no telling.
func (c *Cores) grant(caller *turn) {
	for len(c.waiting) > 0 && (c.running == 0 || c.running < c.count()) {
		t := c.waiting[0]
		c.waiting, c.running = slices.Delete(c.waiting, 0, 1), c.running+1
		c.movedAt = time.Now()
		if t.since = c.movedAt; t != caller {
			t.granted()
		}
	}
}

// Lag is the longest that any strand now in line has waited for a core.
func (c *Cores) Lag() (lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.waiting {
		lag = max(lag, time.Since(t.asked))
	}
	return lag
}

// hasSpare reports whether the heavy strands leave a processor for the loop.
func (c *Cores) hasSpare() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.running, 1) < c.count()
}

// forBacklogs returns the half of the cores that may run backlogs of queued writes. A strand needs one of the whole as well.
func (c *Cores) forBacklogs() *Cores {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.half == nil {
		c.half = &Cores{whole: c}
	}
	return c.half
}

func (c *Cores) count() int {
	if c.whole != nil {
		return max(c.whole.count()/2, 1)
	}
	if c.Count > 0 {
		return c.Count
	}
	return runtime.GOMAXPROCS(0)
}
