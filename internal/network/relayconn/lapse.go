package relayconn

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// lapse is how a device that pays for its bytes, and that nobody needs to call, does without keepalives. They take 31 MB
// a month, and none seldom enough to matter would keep a NAT open. So it leaves its relays, as if it slept, until it
// next has something to send.
type lapse struct {
	// While lapsed, no connection is open or kept.
	mayLapse, lapsed bool
}

// AllowLapse says whether the device may give its reservations up once its connections have gone unused.
func (s *Set) AllowLapse(allowed bool) { s.mayLapse = allowed }

// lapses is asked when a keepalive is due, and reports whether the connections have been closed instead.
func (s *Set) lapses(now time.Time) bool {
	inUse := func(c *Conn) bool { return now.Sub(c.usedAt) < timing.RouteIdle }
	if !s.mayLapse || slices.ContainsFunc(s.tended, inUse) {
		return false
	}
	s.Close(now)
	s.lapsed = true
	return s.staysLapsed()
}

func (s *Set) staysLapsed() bool {
	if s.lapsed {
		s.lapsed = s.mayLapse && len(s.tended) == 0
		s.rehome, s.compare = !s.lapsed, false
	}
	return s.lapsed
}
