package courier

import (
	"testing"
	"time"
)

// The path has grown longer since the device's quickest round, so no verdict is prompt, though all are well within the goal.
func TestAWindowGrowsThoughItsVerdictsComeTogether(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	w := window{size: freeBurst, quickestRound: 2 * time.Millisecond}
	for range 3 {
		sent, places := now, int(w.size)
		for range places {
			w.take(sent)
		}
		now = now.Add(210 * time.Millisecond)
		for range places {
			w.answered(now, sent, wait{commit: 40 * time.Millisecond})
			w.free(now)
		}
	}
	if w.size < 1.5*freeBurst {
		t.Errorf("after three full round trips, the window is %.1f", w.size)
	}
}
