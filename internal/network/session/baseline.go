package session

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// Epochs begin at multiples of their length on the wall clock. That is epochLength, doubled towards epochTrips round trips.
	epochLength, epochTrips = 2 * time.Second, 20
	// A period lasts until the end of an epoch in which it has reached periodSamples.
	periodSamples = 16
)

// baseline is a path's round trip with no queue: the shortest of the last few periods, since a path may get longer.
//
// Flows that keep a queue would come to take it for the path, and add another on top, without end. So each that has one
// pauses at the start of an epoch. All those at one link do that together, as far as their clocks agree, and the queue empties.
type baseline struct {
	// shortest has each period's shortest sample, the present one's first. Zero is none.
	shortest [3]time.Duration
	least    time.Duration
	samples  int       // in the present period
	epochEnd time.Time // of the present epoch
}

// trip allows for what busy machines add by themselves.
func (b *baseline) trip() time.Duration { return max(b.least, timing.HostDelay) }

// epoch is longer on a long path, where a pause is too.
func (b *baseline) epoch() time.Duration {
	length := epochLength
	for length < epochTrips*b.least && length < 4*epochLength {
		length *= 2
	}
	return length
}

// isProven reports whether there have been enough samples to tell a queue by.
func (b *baseline) isProven() bool { return b.samples >= periodSamples/4 || b.shortest[1] != 0 }

func (b *baseline) add(now time.Time, trip time.Duration) {
	if !now.Before(b.epochEnd) {
		// Adding to now keeps its monotonic reading, so a clock that is set back doesn't lengthen the epoch.
		b.epochEnd = now.Add(b.epoch() - time.Duration(now.UnixNano())%b.epoch())
		if b.samples >= periodSamples {
			b.shortest, b.samples = [...]time.Duration{0, b.shortest[0], b.shortest[1]}, 0
			b.least = min(b.shortest[1], cmp.Or(b.shortest[2], b.shortest[1]))
		}
	}
	b.shortest[0], b.least = min(cmp.Or(b.shortest[0], trip), trip), min(cmp.Or(b.least, trip), trip)
	b.samples++
}
