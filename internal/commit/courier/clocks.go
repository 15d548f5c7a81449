package courier

import "time"

// readingLife is how long a reading of the leader's ticks is preferred to later ones that took longer to arrive.
const readingLife = 10 * time.Second

// reading is a clock of the leader's, in milliseconds, and the local time at which word of it arrived.
type reading struct {
	ms int64
	at time.Time
}

func (r reading) msAt(t time.Time) int64 { return r.ms + t.Sub(r.at).Milliseconds() }

// clocks follows the leader's two clocks.
type clocks struct {
	// wall is the strand's time, which transactions see.
	wall reading
	// ticks is a monotonic clock, in which deadlines are sent. So they need no agreement on the time, and count
	// the wait in every queue on the way.
	ticks reading
}

// read takes readings, of which those that are zero are missing.
func (c *clocks) read(at time.Time, wallMs, ticksMs int64) {
	if wallMs != 0 && !at.Before(c.wall.at) {
		c.wall = reading{wallMs, at}
	}
	if ticksMs != 0 && (at.Sub(c.ticks.at) > readingLife || ticksMs >= c.ticks.msAt(at)) {
		c.ticks = reading{ticksMs, at}
	}
}

// deadlineMs puts a deadline in the leader's ticks, or returns 0 for none. A reading is as old as the way back is long,
// so what the leader sends at that tick arrives at the deadline.
func (c *clocks) deadlineMs(deadline time.Time) int64 {
	if deadline.IsZero() || c.ticks.ms == 0 {
		return 0
	}
	return max(c.ticks.msAt(deadline), 1)
}
