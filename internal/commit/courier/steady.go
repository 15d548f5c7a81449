package courier

import (
	"math"
	"time"
)

const (
	// A load is steady while it stays within steadyMargin times its usual rate and one transaction a second more,
	// with bursts of steadyBurst and a quarter of a second's worth.
	steadyMargin, steadyBurst = 1.5, 3
	// steadyDelay is how much longer the way to the leader may grow before a steady load is held back too.
	steadyDelay = time.Second
)

// The usual rate is the higher of two averages: one that soon follows a rise, and one that a lull hardly lowers.
var rateMemories = [...]time.Duration{time.Second / 2, 4 * time.Second}

// steadiness knows whether a device offers more than it did before its verdicts were delayed.
//
// A longer path and a queue in a relay or a link look alike, and the leader can see neither. But a queue forms because
// someone sends more. So the devices that do hold back, and the others go on. If instead the link has narrowed, or new
// devices have come, the delay goes on growing, and past steadyDelay all hold back.
type steadiness struct {
	// rates are prompt verdicts a second, as of answeredAt. They stand still while verdicts are delayed.
	rates      [len(rateMemories)]float64
	answeredAt time.Time
	// The recent verdicts, prompt or not, came in so many seconds.
	verdicts, seconds float64
	// excess is how many more have been offered than a steady load would have, as of offeredAt.
	excess    float64
	offeredAt time.Time
	// heldAt is when an offer last found the load steady.
	heldAt time.Time
}

func (s *steadiness) offered(now time.Time) {
	s.excess, s.offeredAt = min(s.excessAt(now)+1, 2*s.burst()), now
	if s.holds(now) {
		s.heldAt = now
	}
}

func (s *steadiness) answered(now time.Time, prompt bool) {
	// Verdicts come in bunches, in which the oldest ends a gap and the prompt ones follow at once. So each counts for the mean gap.
	gap := now.Sub(s.answeredAt).Seconds()
	fading := math.Exp(-gap / rateMemories[0].Seconds())
	s.answeredAt, s.verdicts, s.seconds = now, s.verdicts*fading+1, s.seconds*fading+gap
	if gap > steadyDelay.Seconds() { // a lull
		s.verdicts, s.seconds = 0, 0
	} else {
		gap = s.seconds / s.verdicts
	}
	if !prompt {
		return
	}
	for i, memory := range rateMemories {
		s.rates[i] = s.rates[i]*math.Exp(-gap/memory.Seconds()) + 1/memory.Seconds()
	}
}

// usual leaves the latest verdict out of the quick average, which that alone would make two a second.
func (s *steadiness) usual() float64 { return max(s.rates[0]-1/rateMemories[0].Seconds(), s.rates[1]) }

func (s *steadiness) excessAt(now time.Time) float64 {
	return max(s.excess-now.Sub(s.offeredAt).Seconds()*(steadyMargin*s.usual()+1), 0)
}

func (s *steadiness) burst() float64 { return steadyBurst + s.usual()/4 }

// inFlight returns the most that a steady load has on its way, if each takes so long.
func (s *steadiness) inFlight(trip time.Duration) float64 {
	return steadyMargin*s.usual()*trip.Seconds() + s.burst()
}

func (s *steadiness) holds(now time.Time) bool {
	return s.excessAt(now) <= s.burst()
}

// A longer way counts as the path's own once it has lasted for lengthenedAfter under a steady load. If the load has
// risen meanwhile, so many witnesses will do: transactions that left before it rose, and so met no queue of its making.
const lengthenedAfter, witnesses = 2 * time.Second, 8

// lengthening lets a device raise its load on a path that has grown longer. It may be wrong, since the queue of other
// devices looks the same. So steadyDelay still counts from the base, and any proof of an overload undoes it.
type lengthening struct {
	by time.Duration
	// least is the least gain since a time from which the load has been steady, and witnesses counts those since.
	least     time.Duration
	since     time.Time
	witnesses int
}

// note takes what one verdict's way has gained on the base.
func (l *lengthening) note(now, sent time.Time, gain time.Duration, load *steadiness, overloaded bool) {
	l.by, l.least = min(l.by, gain), min(l.least, gain)
	risen := !load.holds(now)
	switch {
	case overloaded:
		*l = lengthening{since: now}
	case risen && sent.After(load.heldAt):
		*l = lengthening{by: l.by, least: gain, since: now}
	case risen && l.witnesses == 0:
		*l = lengthening{by: l.by, least: gain, since: now, witnesses: 1}
	case now.Sub(l.since) >= lengthenedAfter || l.witnesses+1 == witnesses:
		*l = lengthening{by: l.least, least: gain, since: now}
	case risen:
		l.witnesses++
	}
}
