package threads

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	f := fitter{threads: 1, most: 8}
	for _, step := range []struct {
		wait        time.Duration
		looks, want int
	}{
		{0, 100, 1},
		{2 * longWait, 2, 3},
		{2 * shortWait, 100, 3},
		{2 * longWait, 100, 8},
		{0, easyLooks, 7},
		{0, 1000, 1},
	} {
		for range step.looks {
			f.next(step.wait)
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

func TestFitCollectsBeforeTheRuntimeDoes(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	held := make([]byte, 256<<20)
	runtime.GC()
	ctx, stop := context.WithCancel(t.Context())
	var fitting sync.WaitGroup
	fitting.Go(func() { Fit(ctx) })
	defer fitting.Wait()
	defer stop()

	var before, now runtime.MemStats
	runtime.ReadMemStats(&before)
	garbage := make([]byte, (before.NextGC-before.HeapAlloc)/100*(collectAt+5))
	for deadline := time.Now().Add(time.Minute); now.NumGC <= before.NumGC && time.Now().Before(deadline); time.Sleep(fitEvery) {
		runtime.ReadMemStats(&now)
	}
	if now.NumForcedGC == before.NumForcedGC {
		t.Error("Fit did not collect")
	}
	runtime.KeepAlive([][]byte{held, garbage})
}
