package relay

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/pace"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// A relay with a cap lets devices in no faster than its link can serve them. Otherwise each would lose some packets, take the
// relay for dead, and try TCP and other relays as well, until nobody paid. See docs/formats/visits.md.

const (
	// streamBytes is about what TCP and TLS send before the first packet.
	streamBytes = 3000
	// visitBytes is about what relays send for a payment that is in time.
	visitBytes = 4000
	// However full it is, the relay lets one device in for so many bytes of its cap. A visit that is late costs ten times as
	// much as one in time, and voters may leave visitors a seventh of the link.
	bytesPerLeastTurn = 128 << 10
)

var errNoRoom = errors.New("the relay's link is full")

// entrant is a connection's part in that. The shaper's lock guards it.
type entrant struct {
	// enteredAt is when it was let in or has since asked, and barredAt when it was last refused.
	enteredAt, barredAt time.Time
	// jamToldAt, in Unix nanoseconds, needs no lock.
	jamToldAt atomic.Int64
}

// crowdWait is what the link's pace goes by. A flow counts only for what is served before a newcomer's second turn, so a few
// heavy ones shut nobody out. The sum is trebled, since voters go first, and these queues drop frames before they are long.
func (s *shaper) crowdWait() time.Duration {
	bytes := -min(s.credit, 0)
	for class := range hop.Live + 1 {
		c := &s.classes[class]
		bytes += float64(min(c.bytes, (len(c.fresh)+len(c.old))*quantum))
	}
	return time.Duration(3 * bytes / s.rate * float64(time.Second))
}

func (s *shaper) isLate() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pace.Late()
}

// takeTurn reports whether the link has room for one more visit. The pace sinks while a queue stands, and takes seconds to
// rise again. So a link that has been idle for as long as a visit would use it has room, whatever the pace.
func (s *shaper) takeTurn(now time.Time, yields bool) bool {
	s.refill(now)
	wait := s.crowdWait()
	switch s.pace.Observe(now, wait); {
	case !yields && s.pace.Take(), yields && (!s.pace.Pressed() || wait < pace.Target) && s.pace.TakeSpare():
		return true
	case s.unused >= visitBytes && wait < pace.Target:
		s.unused -= visitBytes
		return true
	}
	return false
}

// admits decides on a packet. If it refuses, it reports whether to say so, which it does once for a flight.
// A newcomer that yields expects a refusal, and takes silence for one. Otherwise a crowd's refusals alone would fill the link.
func (s *shaper) admits(now time.Time, g *guest, frames []byte) (ok, tell bool) {
	if s == nil || g.storage.Load() {
		return true, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	barredFor := now.Sub(g.barredAt).Abs()
	asks, yields := g.enteredAt.IsZero(), false
	for f := range hop.Frames(frames) {
		if f.SaysStorage() {
			g.enteredAt = now
			return true, false
		}
		if f.IsAsk() || f.Type == hop.TypePing {
			asks, yields = asks || f.IsAsk(), yields || f.Yields()
		}
	}
	switch {
	case !asks:
		return true, false
	case now.Sub(g.enteredAt).Abs() < timing.Visit:
		g.enteredAt = now
		return true, false
	case barredFor < timing.PingGap: // the packets of one flight fare alike
		return false, false
	case s.takeTurn(now, yields || barredFor < timing.Search):
		g.enteredAt = now
		return true, false
	}
	g.barredAt = now
	return false, !yields || !g.enteredAt.IsZero() || !g.salted.Load()
}

// admitStream precedes a TLS handshake.
func (s *shaper) admitStream(now time.Time) error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	room := s.takeTurn(now, false)
	s.mu.Unlock()
	if !room {
		return errNoRoom
	}
	s.charge(now, streamBytes)
	return nil
}

// charge counts bytes that stand in no queue. Anyone can draw a refusal, so the debt is bounded.
func (s *shaper) charge(now time.Time, bytes int) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refill(now)
	s.credit = max(s.credit-float64(bytes), min(s.credit, -max(s.rate*timing.CappedQueue.Seconds()/4, 4*datagram.MaxSize)))
}
