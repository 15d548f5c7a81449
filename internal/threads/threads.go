// Package threads fits the number of threads that run Go code to the load.
package threads

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/task"
)

const (
	fitEvery = 100 * time.Millisecond
	// Threads are added when a tenth of goroutines wait longWait to run, and one is removed when so few have waited
	// shortWait for easyLooks looks.
	longWait, shortWait = time.Millisecond, 250 * time.Microsecond
	easyLooks           = 20
	// collectAt is the percentage of the way to its goal at which Fit collects the heap. The runtime never starts before 70.
	collectAt = 60
	// collectEvery comes before the runtime's own two minutes.
	collectEvery = 110 * time.Second
)

// Fit runs this process on as few threads as keep up, until ctx ends. It is for a process that is only a relay.
//
// A forwarded packet passes through five goroutines. With a thread to spare, Go wakes it at each of those steps,
// which costs more than the work.
func Fit(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	fit := fitter{threads: 1, most: runtime.GOMAXPROCS(0)}
	var before []uint64
	for collected := time.Now(); task.Sleep(ctx, fitEvery); {
		metrics.Read(samples)
		waits := samples[0].Value.Float64Histogram()
		// On a thread or two, a collection holds packets up for 100 ms and more. The number can't change once it has begun.
		live, used, goal := samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
		if used > live+(goal-live)/100*collectAt || time.Since(collected) > collectEvery {
			collected = time.Now()
			runtime.SetDefaultGOMAXPROCS()
			runtime.GC()
		}
		runtime.GOMAXPROCS(fit.next(slowTenth(waits, before)))
		before = slices.Clone(waits.Counts)
	}
}

// slowTenth returns the wait that a tenth of those counted since before exceeded, or 0 if they are too few to say.
func slowTenth(waits *metrics.Float64Histogram, before []uint64) time.Duration {
	const enough = 20
	var total, slower uint64
	for i, n := range before {
		total += waits.Counts[i] - n
	}
	for i, n := range slices.Backward(before) {
		if slower += waits.Counts[i] - n; total >= enough && slower > total/10 {
			return time.Duration(max(waits.Buckets[i], 0) * float64(time.Second))
		}
	}
	return 0
}

type fitter struct{ threads, most, easy int }

func (f *fitter) next(wait time.Duration) int {
	switch f.easy++; {
	case wait > longWait:
		f.threads, f.easy = f.threads+(f.threads+1)/2, 0
	case wait > shortWait:
		f.easy = max(f.easy-2, 0)
	case f.easy >= easyLooks:
		f.threads, f.easy = f.threads-1, 0
	}
	f.threads = min(max(f.threads, 1), f.most)
	return f.threads
}
