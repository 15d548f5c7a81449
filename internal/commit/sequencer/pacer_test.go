package sequencer

import (
	"testing"
	"time"
)

// Only the first chunk finds the disks idle. Each later one waits for the sync before it, whatever its size.
// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestALargeWriteIsStagedInHalfAMinuteOnSlowDisks(t *testing.T) {
	const sync = 300 * time.Millisecond
	p, total := pacer{size: firstChunk}, time.Duration(0)
	for left, took := 6_000_000, sync; left > 0; took = 2 * sync {
		left, total = left-p.size, total+took
		p.committed(took)
	}
	if total <= 30*time.Second {
		t.Errorf("it took only %v: make this an ordinary test, and take the fault out of the README", total)
	}
}
