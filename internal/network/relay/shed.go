package relay

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

const (
	// flows is how many buckets the pairs of devices are hashed into.
	flows = 1024
	// A pair is heavy if it sends more than one frame in heavyShare.
	heavyShare = 16
)

// pairOf hashes a sender and a receiver. It goes by their keys, which are random already, so that a device gains
// nothing by making more connections.
func pairOf(from, to *guest) int {
	return int((31*binary.LittleEndian.Uint32(from.Device[:]) + binary.LittleEndian.Uint32(to.Device[:])) % flows)
}

// shedder chooses what to drop when the processor can't keep up with one socket. Dropping a frame costs a fraction of
// forwarding it, and it leaves the socket's buffer free for what matters, where the kernel would drop at random.
// As in CoDel (RFC 8289), only a queue that never empties counts, so a pause or a burst costs nothing.
type shedder struct {
	// standing is the shortest wait of the last interval, and least that of this one so far.
	standing, least time.Duration
	// usual is the mean wait of the last interval. This one's waits so far come to total.
	usual, total time.Duration
	packets      int
	intervalEnd  time.Time
	frames       int
	byPair       [flows]int32
}

func (s *shedder) observe(now time.Time, waited time.Duration) {
	if now.Before(s.intervalEnd) {
		s.least, s.total, s.packets = min(s.least, waited), s.total+waited, s.packets+1
		return
	}
	s.usual, s.total, s.packets = s.total/time.Duration(max(s.packets, 1)), waited, 1
	s.standing, s.least, s.intervalEnd = min(s.least, waited), waited, now.Add(timing.ShedAfter)
	if s.frames > 0 {
		s.frames, s.byPair = 0, [flows]int32{}
	}
}

// isStale reports whether a packet has waited longer than any class may. If that much waits, dropping classes has not
// been enough, and a longer queue would only deliver packets to callers that had given up.
func (s *shedder) isStale(waited time.Duration) bool {
	return min(s.standing, waited) > time.Duration(hop.Classes+1)*timing.ShedStep
}

func (s *shedder) sheds(class hop.Class, pair int, waited time.Duration) bool {
	allowed := time.Duration(hop.Classes-class) * timing.ShedStep
	if class > hop.Live {
		// Feeds and bulk come a window at a time, so even a socket that they flood is empty now and then.
		return min(s.usual, waited) > allowed
	}
	if min(s.standing, waited) <= allowed {
		return false
	}
	s.frames++
	s.byPair[pair]++
	return s.byPair[pair] > heavyShare && int(s.byPair[pair])*heavyShare > s.frames
}
