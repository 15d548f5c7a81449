package sequencer

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// slice is how far a strand may run ahead of one that waits for a core.
const slice = 2 * time.Millisecond

// Cores shares a node's processors equally among the strands that it leads. No more of them run SQL at once than there are
// processors, so Raft and the network never queue behind a crowd of busy strands. It is safe for concurrent use.
type Cores struct {
	// Count is how many there are. If it is 0, it is the number that the Go runtime uses at the moment.
	Count int
	// Work, if set, is called on a core for each transaction. With it a simulation makes SQL take time.
	Work func()

	mu      sync.Mutex
	running int
	waiting []*turn
	// clock is what a strand that always wanted a core would have had. Nobody saves up credit by staying idle.
	clock time.Duration
}

// turn is one strand's claim on the cores. It belongs to the goroutine that runs the strand's SQL.
type turn struct {
	cores   *Cores
	granted chan struct{}
	// spent is the time that it has had, and since is when it was last counted, or zero while it has no core.
	spent time.Duration
	since time.Time
}

func (c *Cores) newTurn() *turn { return &turn{cores: c, granted: make(chan struct{}, 1)} }

// take returns once the strand has a core, or ctx has ended. A strand that has one gives it up for any that has had less.
func (t *turn) take(ctx context.Context) {
	c := t.cores
	c.mu.Lock()
	switch held := !t.since.IsZero(); {
	case held:
		t.count()
		if len(c.waiting) == 0 || c.waiting[0].spent+slice > t.spent {
			c.mu.Unlock()
			return
		}
		c.running--
	default:
		t.spent = max(t.spent, c.clock)
	}
	at := slices.IndexFunc(c.waiting, func(other *turn) bool { return other.spent > t.spent })
	if at < 0 {
		at = len(c.waiting)
	}
	c.waiting = slices.Insert(c.waiting, at, t)
	c.grant()
	c.mu.Unlock()

	select {
	case <-t.granted:
		t.since = time.Now()
	case <-ctx.Done():
		t.withdraw()
	}
}

// withdraw ends a wait, and passes on the core if it had just been granted.
func (t *turn) withdraw() {
	c := t.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.waiting, t); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
	} else {
		<-t.granted
		c.running--
		c.grant()
	}
	t.since = time.Time{}
}

// release gives up the core, if the strand has one.
func (t *turn) release() {
	if t.since.IsZero() {
		return
	}
	c := t.cores
	c.mu.Lock()
	defer c.mu.Unlock()
	t.count()
	t.since = time.Time{}
	c.running--
	c.grant()
}

func (t *turn) count() {
	c, now := t.cores, time.Now()
	took := now.Sub(t.since)
	// The clock also moves by an equal share. If it didn't, a stream of newcomers would all go before a strand that had had any time.
	c.clock = max(c.clock+took/time.Duration(c.running+len(c.waiting)), t.spent)
	t.spent, t.since = t.spent+took, now
}

func (c *Cores) grant() {
	for len(c.waiting) > 0 && (c.running == 0 || c.running < c.count()) {
		c.waiting[0].granted <- struct{}{}
		c.waiting, c.running = slices.Delete(c.waiting, 0, 1), c.running+1
	}
}

func (c *Cores) count() int {
	if c.Count > 0 {
		return c.Count
	}
	return runtime.GOMAXPROCS(0)
}
