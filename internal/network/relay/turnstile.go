package relay

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

// A waking phone needs a dozen packets in a row to pay. If a crowd fills the cap, each loses some, takes the relay for dead, and
// tries TCP and other relays as well, until nobody pays. So newcomers are then told to wait, which they do in silence.
// See journal/payday.md.
const (
	// leastCrowd is how many flows must be waiting. A few heavy ones leave a newcomer its share.
	leastCrowd = 32
	// However full it is, the relay lets one newcomer in for so many bytes of its cap, which is several wakings' worth.
	bytesPerNewcomer = 64 << 10
)

// turnstile lets devices in no faster than a bandwidth cap can serve them.
type turnstile struct {
	shaper *shaper
	anyway *rate.Limiter
}

func newTurnstile(s *shaper) *turnstile {
	perSecond := s.rate / bytesPerNewcomer
	return &turnstile{s, rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond))}
}

// admits is always true of nil.
func (t *turnstile) admits(now time.Time) bool {
	return t == nil || !t.shaper.isCrowded() || t.anyway.AllowN(now, 1)
}

// isCrowded reports whether the live frames of many devices are half way to being dropped.
func (s *shaper) isCrowded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.classes[hop.Live]
	return len(c.fresh)+len(c.old) >= leastCrowd && float64(c.bytes) > s.rate*timing.CappedQueue.Seconds()/2
}
