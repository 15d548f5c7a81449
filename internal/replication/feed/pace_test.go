package feed

import (
	"slices"
	"testing"
	"time"
)

func TestEditionsSlowDownUntilEachGathersEnough(t *testing.T) {
	for perSecond, want := range map[float64][]time.Duration{1: {1, 2, 4, 8, 8}, 30: {1, 2, 3, 3, 3}, 400: {1, 1, 1, 1, 1}} {
		var slots []time.Duration
		for pace := paceAfter(idlePace, time.Hour, 1); len(slots) < len(want); pace = paceAfter(pace, pace, uint64(perSecond*pace.Seconds())) {
			slots = append(slots, pace/slowPace)
		}
		if !slices.Equal(slots, want) {
			t.Errorf("at %g commits a second, editions are %d slots apart", perSecond, slots)
		}
	}
}

func TestAReadersPaceGoesByItsRoundTrip(t *testing.T) {
	const ms = time.Millisecond
	for roundTrip, want := range map[time.Duration]time.Duration{0: 2 * ms, 60 * ms: 4 * ms, 300 * ms: 32 * ms, time.Hour: 64 * ms} {
		if got := readerPace(roundTrip); got != want {
			t.Errorf("a round trip of %v gives %v", roundTrip, got)
		}
	}
}
