package feed

import (
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// Every message costs packets at a relay and wakes a radio, and most subscribers are not looking. So a follower says
// what use its application makes of the strand, and the source sends entries no sooner than that use needs them.
const (
	// A reader's slots are a readerShare of its round trip apart, so that they add little to its wait, and thin out when
	// its path queues. They are a power of two times promptPace, so that readers share them.
	readerShare, promptPace = 8, 2 * time.Millisecond
	// slowPace is for a strand that has lately been read or written. Each message is also news of a quorum, and they come
	// often enough to spare a write its probe.
	slowPace = 600 * time.Millisecond
	// idlePace is the longest that commits gather for a replica that nobody reads.
	idlePace = 8 * slowPace

	// A read counts as going on for loneReadFor, or up to readerFor in a spell of them. The next one tells the source
	// as it asks for its read index, so it waits no longer.
	loneReadFor, readerFor = 300 * time.Millisecond, 2 * time.Second
)

// heldBack is how long a source may keep a commit from a subscriber with some use.
func heldBack(use wire.Follow_Use) time.Duration {
	switch use {
	case wire.Follow_READING:
		return 0
	case wire.Follow_READ_LATELY:
		return slowPace
	default:
		return idlePace + slowPace
	}
}

// IsRead reports whether a subscriber's replica is being read or watched, and depends on this source alone.
func IsRead(m *wire.Follow) bool { return m.GetUse() == wire.Follow_READING && !m.GetCovered() }

// IsAwaited reports whether a Follow is from a subscriber that needs each commit, or the news of it, soon.
func IsAwaited(m *wire.Follow) bool {
	return m.GetUse() < wire.Follow_UNUSED && !m.GetStop() && !m.GetStandby()
}

// interest is what an application has lately done with a strand.
type interest struct {
	// read is the latest read, and readSince the first of those that followed one another within timing.InUse.
	// pressed is when a transaction last suffered from an old snapshot.
	read, readSince, pressed, wrote time.Time
}

func (i *interest) noteRead(now time.Time) {
	if now.Sub(i.read) >= timing.InUse || i.readSince.IsZero() {
		i.readSince = now
	}
	i.read = now
}

func (i *interest) lively(now time.Time) bool {
	return now.Sub(i.read) < timing.InUse || now.Sub(i.wrote) < timing.InUse
}

func (i *interest) usage(now time.Time, watched bool) wire.Follow_Use {
	// A phone that wakes for one payment reads once, and is not worth feeding after that.
	var reading time.Duration
	if !i.readSince.IsZero() {
		reading = i.read.Sub(i.readSince)
	}
	switch sinceRead := now.Sub(i.read); {
	case watched || now.Sub(i.pressed) < timing.InUse || sinceRead < min(loneReadFor+reading, readerFor):
		return wire.Follow_READING
	case sinceRead < timing.InUse:
		return wire.Follow_READ_LATELY
	case now.Sub(i.wrote) < timing.InUse:
		return wire.Follow_WRITTEN_LATELY
	default:
		return wire.Follow_UNUSED
	}
}

func readerPace(roundTrip time.Duration) time.Duration {
	pace := promptPace
	for 2*pace <= min(roundTrip, slowPace)/readerShare {
		pace *= 2
	}
	return pace
}

// nextSlot is when a source that started at born may next feed at a pace. Its subscribers share the slots,
// so that one packet to a relay serves many of them, while a server's strands don't all send at once.
func nextSlot(born, now time.Time, pace time.Duration) time.Time {
	return born.Add(now.Sub(born).Truncate(pace) + pace)
}

// sharedSlotBytes is the largest message that gains from sharing a packet.
const sharedSlotBytes = 1200

// slotGroups is how many slots the slow pace has for large messages.
const slotGroups = 8

// offset moves a subscriber's slots away from the others' once its messages are large. A busy strand's would
// otherwise leave as one burst, and the commits of the next 80 ms would queue behind it.
func (s *Source) offset(sub *subscriber, bytes int) time.Duration {
	if sub.phase == 0 && bytes > sharedSlotBytes {
		sub.phase = (math.Floor(s.phases.Next()*slotGroups) + 0.5) / slotGroups
	}
	return time.Duration(sub.phase * float64(slowPace))
}
