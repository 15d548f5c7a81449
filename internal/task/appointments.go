package task

import (
	"math"
	"time"
)

// Appointments spreads a crowd over time. It is not safe for concurrent use.
type Appointments struct {
	// Appointments are Gap apart. Once they reach Horizon ahead, further ones are fitted in evenly between the others.
	Gap, Horizon time.Duration

	free     time.Time
	fittedIn float64
}

// Next returns a time from earliest to Horizon after it.
func (a *Appointments) Next(earliest time.Time) time.Time {
	wait := max(a.free.Sub(earliest), 0)
	if wait <= a.Horizon {
		a.free = earliest.Add(wait + a.Gap)
		return earliest.Add(wait)
	}
	// Steps of the golden ratio cover an interval evenly, however many there turn out to be.
	_, a.fittedIn = math.Modf(a.fittedIn + math.Phi)
	return earliest.Add(time.Duration(a.fittedIn * float64(a.Horizon)))
}
