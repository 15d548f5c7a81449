package catchup

import (
	"time"

	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// trialTime is long enough for a newcomer's transfer to reach its speed.
	trialTime = 2 * time.Second
	// The pause after a trial that failed doubles with each in a row.
	firstTrialPause, lastTrialPause = 10 * time.Second, 40 * time.Second
	// Added seats must raise the rate by this share. Arrivals are reported in lumps, so a smaller rise may be chance.
	worthwhile = 0.1
	// If they raise the rate by ample, the seats are doubled at once. A smaller gain may go on growing by itself.
	ample = 1.4
	// A rate that has just grown by more than this is no yardstick, since it may go on growing by itself.
	steadyWithin = 1.2
	// peakKept is how much of the best rate is remembered from one period to the next.
	peakKept = 0.99
)

// capacity finds by trial how many seats fill whatever limits a donor: its link, its relays, its disk or its cores.
// While receivers wait it adds seats, and keeps them if more pages then arrive in all. The zero value is ready.
type capacity struct {
	proven int // seats
	// A trial compares so many seats with the number that were taken before it. It is 0 unless one is under way.
	trial, taken int
	failures     int
	notBefore    time.Time

	// In the period since began, so many pages arrived, and seats were given out up to the most'th of a size.
	// Somebody wanted one in vain, while full were taken.
	began             time.Time
	pages, most, full int
	wanted            bool
	// rate is that of the period before, and peak the best of the recent ones, fading. A trial must beat the peak, since
	// the last pages of a transfer that ends are never reported, and make its periods look poor.
	rate, peak float64
}

func (c *capacity) limit() int { return max(leastSeats, c.proven, c.trial) }

// asked notes whether a receiver was seated beside so many others of its size.
func (c *capacity) asked(rivals int, seated bool) {
	if seated {
		c.most = max(c.most, min(rivals+1, c.trial))
	} else {
		c.wanted, c.full = true, rivals
	}
}

// review ends the period if it is time. It returns how many seats are enough if a trial has failed, and else allSeats.
func (c *capacity) review(now time.Time) (enough int) {
	elapsed := now.Sub(c.began)
	if enough = allSeats; elapsed < trialTime {
		return enough
	}
	before, wanted, hungry, added := max(c.rate, c.peak*peakKept), c.wanted, false, c.most-c.taken
	c.peak = before
	c.began, c.rate, c.pages, c.most, c.wanted = now, float64(c.pages)/elapsed.Seconds(), 0, 0, false
	switch {
	case elapsed > firstTrialPause:
		c.proven, c.failures, c.notBefore, c.peak = 0, 0, now, 0 // that was another crowd
	case c.trial == 0 || added <= 0:
	case c.rate > before*(1+worthwhile):
		c.proven, c.failures, hungry = c.taken+added, 0, c.rate > before*ample
	default:
		// Fewer seats from now on, or chance would only ever add them.
		c.proven = max(c.proven*3/4, leastSeats)
		enough, c.failures = c.proven, c.failures+1
		c.notBefore = now.Add(task.Backoff(c.failures, firstTrialPause, lastTrialPause))
	}
	if c.trial = 0; wanted && !now.Before(c.notBefore) && (hungry || c.rate <= before*steadyWithin) {
		c.proven, c.taken = c.limit(), max(c.limit(), min(c.full, enough))
		// One newcomer alone might come through a relay that is full, and would be the first in line again next time.
		if c.trial = min(c.taken+max(c.taken/2, 2), allSeats); hungry {
			c.trial = min(2*c.taken, allSeats)
		}
	}
	return enough
}
