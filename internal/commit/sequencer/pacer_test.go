package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"
)

// pace stages some bytes, and returns how long that took in all and for the slowest chunk.
func pace(bytes int, commit func(size int, elapsed time.Duration) time.Duration) (total, longest time.Duration) {
	for p := (pacer{size: firstChunk}); bytes > 0; {
		took := commit(p.size, total)
		bytes, total, longest = bytes-p.size, total+took, max(longest, took)
		p.committed(took)
	}
	return total, longest
}

func TestALargeWriteIsStagedInHalfAMinuteOnSlowDisks(t *testing.T) {
	const sync = 300 * time.Millisecond
	dice := rand.New(rand.NewPCG(1, 1))
	for name, commit := range map[string]func(int, time.Duration) time.Duration{
		// Each later chunk waits for the sync before it, whatever its size.
		"only the first chunk finds the disks idle": func(_ int, elapsed time.Duration) time.Duration { return sync + min(elapsed, sync) },
		"any chunk may": func(int, time.Duration) time.Duration { return sync + time.Duration(dice.Int64N(int64(sync))) },
		"the disks turn slow meanwhile": func(_ int, elapsed time.Duration) time.Duration {
			if elapsed < 15*time.Millisecond {
				return 5 * time.Millisecond
			}
			return 2 * sync
		},
	} {
		if total, _ := pace(6_000_000, commit); total > 30*time.Second {
			t.Errorf("when %s, it took %v", name, total)
		}
	}
}

func TestChunksFitTheLink(t *testing.T) {
	const trip, bytes = 20 * time.Millisecond, 10_000_000
	for _, mbit := range []time.Duration{1, 4, 16, 100, 1000} {
		crossing := func(size int) time.Duration { return time.Duration(size) * 8 * time.Microsecond / mbit }
		total, longest := pace(bytes, func(size int, _ time.Duration) time.Duration { return trip + crossing(size) })
		if longest > trip+3*chunkDelay || total > 2*crossing(bytes)+30*trip {
			t.Errorf("at %d Mbit/s it took %v, and one chunk %v", mbit, total, longest)
		}
	}
}
