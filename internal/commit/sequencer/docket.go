package sequencer

import (
	"context"
	"slices"
	"sync"
	"time"
)

// leastHearing is how long a trial runs before it can be made to give way.
const leastHearing = 250 * time.Millisecond

// docket runs two trials at a time, which bounds the cores and the memory that a strand's trials take.
//
// One place belongs to the oldest, so each is sure to end. The other goes to whichever has run least. That one is
// interrupted, and later starts again, once it has run twice as long as one that waits. So a write waits for a few
// times its own length, and not for the whole budget of programs that never end.
//
// The zero value is ready. It is safe for concurrent use.
type docket struct {
	mu       sync.Mutex
	hearings []*hearing // oldest first
	timer    *time.Timer
}

// hearing is one trial's claim on the places.
type hearing struct {
	called chan struct{}
	// longest is the longest that it has run without ending, and since is zero unless it has a place.
	longest   time.Duration
	since     time.Time
	interrupt context.CancelFunc
}

// run calls try in its turn, until that reports that it has finished or ctx has ended.
func (d *docket) run(ctx context.Context, try func(context.Context) (finished bool)) {
	h := &hearing{called: make(chan struct{}, 1)}
	defer d.change(func() { d.hearings = slices.DeleteFunc(d.hearings, func(other *hearing) bool { return other == h }) })
	for finished := false; !finished && ctx.Err() == nil; {
		attempt, interrupt := context.WithCancel(ctx)
		d.change(func() {
			if h.interrupt == nil {
				d.hearings = append(d.hearings, h)
			} else {
				h.longest = max(h.longest, time.Since(h.since))
			}
			h.since, h.interrupt = time.Time{}, interrupt
		})
		select {
		case <-h.called:
			finished = try(attempt)
		case <-ctx.Done():
		}
		interrupt()
	}
}

// change makes a change, and then gives out the places.
func (d *docket) change(apply func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	apply()
	if d.timer != nil {
		d.timer.Stop()
	}
	if len(d.hearings) == 0 {
		return
	}
	d.hearings[0].call()
	var running, next *hearing
	for _, h := range d.hearings[1:] {
		if !h.since.IsZero() {
			running = h
		} else if next == nil || h.longest < next.longest {
			next = h
		}
	}
	switch {
	case next == nil:
	case running == nil:
		next.call()
		d.timer = time.AfterFunc(leastHearing, d.review)
	case time.Since(running.since) >= max(leastHearing, 2*next.longest):
		running.interrupt()
	default:
		d.timer = time.AfterFunc(max(leastHearing, 2*next.longest)-time.Since(running.since), d.review)
	}
}

func (d *docket) review() { d.change(func() {}) }

func (h *hearing) call() {
	if h.since.IsZero() {
		h.since = time.Now()
		h.called <- struct{}{}
	}
}
