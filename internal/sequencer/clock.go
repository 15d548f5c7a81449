package sequencer

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/task"
)

// clock is the strand's time during one tenure. It never runs backwards, so it can't return from a jump ahead, and
// follows the earliest time that the voters' clocks allow. When they disagree and too few answer to outvote the wrong
// one, it runs on by the leader's monotonic clock, which can't overtake the real time. It is safe for concurrent use.
type clock struct {
	mu sync.Mutex
	// last is the strand's time in the newest batch, and at is when that was by the monotonic clock.
	last, at time.Time
}

// set records a time that the strand has reached.
func (c *clock) set(reached time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reached.After(c.last) {
		c.last, c.at = reached, time.Now()
	}
}

// read returns the strand's time, given the voters' bounds on the real one.
func (c *clock) read(earliest, latest time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last.IsZero() {
		return earliest
	}
	return task.Later(c.last, task.Later(earliest, task.Earlier(c.last.Add(time.Since(c.at)), latest)))
}

// Time returns the time that a transaction would see if it ran now. Devices run their own transactions by it.
func (s *Sequencer) Time() time.Time { return s.clock.read(s.Now()) }
