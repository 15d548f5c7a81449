package session

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// Epochs begin at multiples of their length on the wall clock. That is epochLength, doubled towards epochTrips round trips.
	epochLength, epochTrips = 2 * time.Second, 20
	// A period lasts until the end of an epoch in which it has reached periodSamples. Bulk needs only fewSamples,
	// since it pauses to take a good one, and gets no more from a window that a longer path has shrunk.
	periodSamples, fewSamples = 16, 4
	// A baseline that stands rises by at most one part in drift for each period.
	drift = 64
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
	// stands says that the present period has had a delay no longer than the window keeps on purpose. That is no sign of
	// a longer path, so flows whose pauses miss each other don't pile one queue on another.
	stands bool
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
func (b *baseline) isProven() bool { return b.samples >= fewSamples || b.shortest[1] != 0 }

// hasDoubled reports whether every round trip has been twice as long through two pauses, which other bulk would have shared.
func (b *baseline) hasDoubled() bool { return min(b.shortest[0], b.shortest[1]) > 2*b.trip() }

func (b *baseline) add(now time.Time, trip time.Duration, c Channel) {
	if !now.Before(b.epochEnd) {
		// Adding to now keeps its monotonic reading, so a clock that is set back doesn't lengthen the epoch.
		b.epochEnd = now.Add(b.epoch() - time.Duration(now.UnixNano())%b.epoch())
		if b.samples >= periodSamples || (c == Bulk && b.samples >= fewSamples) {
			if b.stands {
				b.shortest[0] = min(b.shortest[0], b.least+b.least/drift)
			}
			b.shortest, b.samples, b.stands = [...]time.Duration{0, b.shortest[0], b.shortest[1]}, 0, false
			b.least = min(b.shortest[1], cmp.Or(b.shortest[2], b.shortest[1]))
		}
	}
	b.shortest[0], b.least = min(cmp.Or(b.shortest[0], trip), trip), min(cmp.Or(b.least, trip), trip)
	b.samples++
}
