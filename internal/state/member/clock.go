package member

import (
	"crypto/rand"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
)

// Freshen gives env a new seed and the present time.
func (s *Strand) Freshen(env *programs.Env) {
	rand.Read(env.Seed[:])
	env.Now = s.Time()
}

// KnowsTime reports whether the device's clock bears out its estimate of the leader's.
func (s *Strand) KnowsTime() bool {
	now, known := s.Courier.LeaderTime()
	return known && now.Sub(s.Device.Now()).Abs() < programs.MaxClockAhead
}

// Time is the leader's time as far as that is known, and otherwise the device's own.
func (s *Strand) Time() time.Time {
	if now, known := s.Courier.LeaderTime(); known {
		return now
	}
	return s.Device.Now()
}
