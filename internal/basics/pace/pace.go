// Package pace finds the rate at which something that is short of time or bandwidth should take on work whose cost comes later.
// It reads no clock, and nothing in it is safe for concurrent use. See journal/admission.md.
package pace

import (
	"cmp"
	"math"
	"time"
)

const (
	// Target is the wait at which the pace is the recent rate.
	Target = 60 * time.Millisecond
	// Interval is how long a wait must stand above that to start the pressure.
	Interval = 100 * time.Millisecond
	// With no wait, the pace is so much above the recent rate. It falls in proportion to the wait. A pace that was cut again and
	// again while the wait stood would swing, since the work that made that was let in some time ago.
	headroom = 0.3
	// memory is how far back the recent rate goes.
	memory = 2 * time.Second
	// The recent rate counts as so many times the least pace at least, or a crowd after a quiet spell would be let in too slowly.
	leastRate = 6
	// The pressure ends once the pace has grown to so many times the recent rate, with no wait.
	relieved = 4
	// burst is how long a turn that nobody takes is kept.
	burst      = 100 * time.Millisecond
	mostEarned = 4
)

// Pace holds nobody back until a wait stands.
type Pace struct {
	// Least is how many turns a second there are, whatever the wait.
	Least float64

	// rate is how many turns have lately been taken a second. The pace is a multiple of it, by boost, or unlimited if that is 0.
	rate, boost float64
	// calm counts the intervals in a row with next to no wait.
	calm int
	// stood says that the wait was above the target for all of the last one.
	stood bool
	// least is the shortest wait since the interval began, in which so many turns have been taken.
	least time.Duration
	began time.Time
	taken int

	// The pace gives turns. Those that are earned are a floor under that.
	turns, earned float64
	// most is how many are kept.
	most       float64
	observedAt time.Time
}

// Pressed reports whether turns are limited.
func (p *Pace) Pressed() bool { return p.boost != 0 }

// Late reports whether the wait stands. Under a pace that works, it seldom does.
func (p *Pace) Late() bool { return p.stood }

// Observe takes the wait that new work would meet now. It precedes each use, and is due often while there is any wait.
func (p *Pace) Observe(now time.Time, wait time.Duration) {
	gap := min(max(now.Sub(p.observedAt), 0), time.Minute)
	if p.observedAt, p.least = now, min(p.least, wait); gap > Interval+wait {
		p.least = 0 // nothing was waiting meanwhile
	}
	if length := now.Sub(p.began).Abs(); length >= Interval {
		if wait >= length-Interval { // the owner stood still, which says nothing of the rate that it can bear
			length = Interval
		}
		p.steer(min(length, time.Minute))
		p.least, p.began, p.taken = wait, now, 0
	}
	pace := max(max(p.rate, leastRate*p.Least)*p.boost*(1+headroom*float64(Target-wait)/float64(Target)), p.Least)
	p.most = 2 + pace*burst.Seconds()
	p.turns = min(p.turns+pace*gap.Seconds(), p.most)
}

// steer ends an interval.
func (p *Pace) steer(length time.Duration) {
	p.rate += (float64(p.taken)/length.Seconds() - p.rate) * min(float64(length)/float64(memory), 1)
	switch p.stood = p.least > Target; {
	case p.stood:
		p.boost, p.calm = min((1+cmp.Or(p.boost, 2))/2, 1.5), 0
	case p.least > Target/3:
		p.calm = 0
	default: // by 1% at first, and by 10% an interval after a second of calm
		p.calm = min(p.calm+int(length/Interval), 10)
		if p.boost *= math.Pow(1+0.01*float64(p.calm), float64(length/Interval)); p.boost > relieved {
			p.boost = 0
		}
	}
}

// Earn adds part of a turn, whatever the wait. It is for work that has come by without one, which would otherwise keep the
// pace at its least for as long as it went on.
func (p *Pace) Earn(part float64) { p.earned = min(p.earned+part, mostEarned) }

// Take uses a turn, if there is one.
func (p *Pace) Take() bool { return p.take(1) }

// TakeSpare is Take for work that yields to any other. It gets only the turns that would be lost, and so leaves a whole burst.
func (p *Pace) TakeSpare() bool { return p.take(max(p.most-0.5, 2)) }

func (p *Pace) take(needed float64) bool {
	if p.Pressed() {
		switch {
		case p.turns >= needed:
			p.turns, p.earned = p.turns-1, max(p.earned-1, 0)
		case p.earned >= needed:
			p.earned--
		default:
			return false
		}
	} else {
		p.earned = 0
	}
	p.taken++
	return true
}
