package feed

import (
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A follower chooses how often it is fed. Every message costs packets at a relay and wakes a radio,
// and most subscribers are not looking.
const (
	// promptPace is for a device whose transactions have suffered from old snapshots.
	promptPace = 2 * time.Millisecond
	// readerPace is for a strand that is being read or watched.
	// A read counts for loneReadFor, or up to readerFor in a spell of them. The next one asks for this pace again along
	// with its read index, so it waits no longer.
	readerPace             = 10 * time.Millisecond
	loneReadFor, readerFor = 300 * time.Millisecond, 2 * time.Second
	// slowPace is for all others. Each message is also news of a quorum, and they come often enough to spare a write its probe.
	slowPace = 600 * time.Millisecond
)

// IsRead reports whether a subscriber's replica is being read or watched, and depends on this source alone.
func IsRead(m *wire.Follow) bool {
	return time.Duration(m.GetPaceMs())*time.Millisecond <= readerPace && !m.GetCovered()
}

// interest is what an application has lately done with a strand.
type interest struct {
	// read is the latest read, and readSince the first of those that followed one another within timing.InUse.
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

func (i *interest) pace(now time.Time, watched bool) time.Duration {
	// A phone that wakes for one payment reads once, and is not worth feeding after that.
	var reading time.Duration
	if !i.readSince.IsZero() {
		reading = i.read.Sub(i.readSince)
	}
	switch sinceRead := now.Sub(i.read); {
	case now.Sub(i.pressed) < timing.InUse:
		return promptPace
	case watched || sinceRead < min(loneReadFor+reading, readerFor):
		return readerPace
	default:
		return slowPace
	}
}

// nextSlot is when a source that started at born may next feed at a pace. Its subscribers share the slots,
// so that one packet to a relay serves many of them, while a server's strands don't all send at once.
func nextSlot(born, now time.Time, pace time.Duration) time.Time {
	return born.Add(now.Sub(born).Truncate(pace) + pace)
}

// sharedSlotBytes is the largest message that gains from sharing a packet.
const sharedSlotBytes = 1200

// slotGroups is how many slots a period has for large messages.
const slotGroups = 8

// offset moves a subscriber's slots away from the others' once its messages are large. A busy strand's would
// otherwise leave as one burst, and the commits of the next 80 ms would queue behind it.
func (s *Source) offset(sub *subscriber, bytes int) time.Duration {
	if sub.phase == 0 && sub.pace > readerPace && bytes > sharedSlotBytes {
		sub.phase = math.Ceil(s.phases.Next()*slotGroups) / slotGroups
	}
	return time.Duration(sub.phase * float64(sub.pace))
}
