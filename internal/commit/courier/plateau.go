package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// A plateau takes plateauPeriods periods in a row, whose shortest waits differ by at most one part in plateauFlatness.
	plateauPeriods, plateauFlatness = 3, 16
	// leastPlateau is more than a leader lets a queue grow, so that its cap isn't taken for one.
	leastPlateau = 5 * timing.QueueTarget
	// leastPlateauLoad is how many must have been in flight. One of a crowd has too few to tell anything by holding back.
	leastPlateauLoad = 6
)

// plateau spots a path that has grown longer, sooner than drains can. Its wait rises in one step and then stays the same
// while the load falls. A queue that came so quickly goes on growing, or shrinks as all who share it cut their windows.
// The zero value is none.
type plateau struct {
	periods           int
	shortest, longest time.Duration
	// used is the most that were in flight in its first period.
	used int
}

// extend takes a period's shortest wait and the most that it had in flight, and reports whether the plateau is proved.
// It must begin early in the congestion, since a queue that drains slowly is flat too.
func (p *plateau) extend(wait time.Duration, used int, early bool) bool {
	p.shortest, p.longest = min(p.shortest, wait), max(p.longest, wait)
	switch {
	case p.longest-p.shortest <= p.shortest/plateauFlatness:
		p.periods++
	case early:
		*p = plateau{periods: 1, shortest: wait, longest: wait, used: used}
	default:
		*p = plateau{}
	}
	return p.periods >= plateauPeriods && p.used >= leastPlateauLoad && used <= p.used/4
}
