package outbox

import "time"

// leastSkew is the smallest error of the clock, or change in it, that is worth a write. Keys are given more slack than that.
const leastSkew = time.Minute

// readStrandTime returns the strand's time if the device knows it, and then notes how fast its own clock is. It never waits for the disk.
func (o *Outbox) readStrandTime() (now time.Time, known bool) {
	if o.StrandTime != nil {
		now, known = o.StrandTime()
	}
	if !known {
		return now, false
	}
	skew := max(o.Now().Sub(now), 0)
	if (skew - o.skew()).Abs() >= leastSkew {
		o.heard.skewMs.Store(uint64(skew.Milliseconds()))
		o.sender.Kick()
	}
	return now, true
}

// skew is how far the device's clock was ahead of the strand's when they were last compared.
func (o *Outbox) skew() time.Duration { return time.Duration(o.heard.skewMs.Load()) * time.Millisecond }
