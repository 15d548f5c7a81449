package feed

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/wire"
)

// A full window with no acknowledgement asked for would stay full until the follower gave up and asked again.
func TestAWindowThatShrinksBelowWhatIsInFlightStillAsks(t *testing.T) {
	now := time.Unix(1e9, 0)
	sub := &subscriber{window: 4 * firstWindow, acked: now, quickest: 100 * time.Millisecond}
	for entry := []*wire.Entry{{Data: make([]byte, 4<<10)}}; sub.inFlight < sub.window; {
		sub.take(entry, now)
	}
	sub.heard(sub.askedIndex, now.Add(time.Second))
	if sub.inFlight >= sub.window && sub.asked.IsZero() && !sub.owed {
		t.Errorf("%d bytes fill a window of %d, and nothing will be sent or asked", sub.inFlight, sub.window)
	}
}
