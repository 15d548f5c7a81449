package witness

import "time"

// sleeps notices the wall clock leaping ahead of the monotonic one, which stands still while the machine sleeps.
type sleeps struct {
	// wall is what the wall clock said at the monotonic instant at.
	wall, at time.Time
	ended    time.Time
}

// lastEnded takes the wall clock's time, and returns the monotonic instant at which a leap was last noticed, or zero.
func (s *sleeps) lastEnded(wall time.Time) time.Time {
	wall, at := wall.Round(0), time.Now()
	if !s.at.IsZero() && wall.Sub(s.wall)-at.Sub(s.at) > freshFor {
		s.ended = at
	}
	s.wall, s.at = wall, at
	return s.ended
}
