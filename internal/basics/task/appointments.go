package task

import (
	"math"
	"time"
)

// Appointments spreads a crowd over time. It is not safe for concurrent use.
type Appointments struct {
	// Appointments are Gap apart. Once they reach Horizon ahead, further ones are fitted in evenly between the others,
	// except in the first sixth of it, when such a crowd is still arriving.
	Gap, Horizon time.Duration

	free     time.Time
	fittedIn Spread
}

// Next returns a time from earliest to Horizon after it.
func (a *Appointments) Next(earliest time.Time) time.Time {
	wait := max(a.free.Sub(earliest), 0)
	if wait <= a.Horizon {
		a.free = earliest.Add(wait + a.Gap)
		return earliest.Add(wait)
	}
	return earliest.Add(a.Horizon/6 + time.Duration(a.fittedIn.Next()*float64(a.Horizon*5/6)))
}

// Spread gives fractions that cover the interval from 0 to 1 evenly, however many there turn out to be.
type Spread struct{ last float64 }

// Next steps on by the golden ratio.
func (s *Spread) Next() float64 {
	_, s.last = math.Modf(s.last + math.Phi)
	return s.last
}
