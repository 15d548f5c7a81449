package threads

import (
	"math"
	"runtime/metrics"
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	f := fitter{threads: 1, most: 8}
	for _, step := range []struct {
		wait        time.Duration
		heap        uint64
		looks, want int
	}{
		{0, 0, 100, 1},
		{2 * longWait, 0, 2, 3},
		{2 * shortWait, 0, 100, 3},
		{2 * longWait, 0, 100, 8},
		{0, 0, easyLooks, 7},
		{0, 2 * heapPerThread, 1000, 3},
		{0, 0, 1000, 1},
	} {
		for range step.looks {
			f.next(step.wait, step.heap)
		}
		if f.threads != step.want {
			t.Fatalf("%d threads after %+v", f.threads, step)
		}
	}
}

func TestOnlyNewWaitsCount(t *testing.T) {
	waits := &metrics.Float64Histogram{Buckets: []float64{math.Inf(-1), 0.5, 2, math.Inf(1)}, Counts: []uint64{80, 15, 505}}
	for want, before := range map[time.Duration][]uint64{0: {80, 15, 500}, time.Second / 2: {0, 0, 500}, 2 * time.Second: {0, 0, 0}} {
		if got := slowTenth(waits, before); got != want {
			t.Errorf("since %v: %v, want %v", before, got, want)
		}
	}
}
