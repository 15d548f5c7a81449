package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/strandline/strandline/internal/timing"
)

const (
	ballastBytes = 32 << 20
	// A heap above largeHeap gathers half as much garbage between collections, since most of it is idle strands.
	largeHeap = 128 << 20
	// A process that has not collected for quietAfter gives its spare memory back, if that is at least worthReturning.
	quietAfter     = 10 * time.Second
	worthReturning = 64 << 20
)

// ballast is never touched, so it takes no real memory, but the collector counts it as live.
var ballast []byte //nolint:unused // being reachable is its use

// tuneCollector lets 32 MB more garbage gather between collections. A node's live heap is small and its turnover high,
// so by default it would collect several times a second. Raising GOGC would do that too, but multiply a big server's heap.
func tuneCollector() {
	if isCollectorSet() {
		return
	}
	ballast = make([]byte, ballastBytes)
	afterEachCollection(func() {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
		metrics.Read(samples)
		debug.SetGCPercent(garbagePercent(int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())))
	})
}

// garbagePercent returns how much garbage may gather, as a percentage of the live heap. A collection costs what it has
// to scan, so the pages and blobs of a large write, which hold no pointers, earn next to no room for garbage.
func garbagePercent(live, scanned int64) int {
	garbage := live
	if live > largeHeap+ballastBytes {
		garbage = live / 2
	}
	garbage = min(garbage, ballastBytes+2*scanned+live/10)
	return int(100 * garbage / max(live, 1))
}

func isCollectorSet() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

// returnMemoryWhenQuiet is for nodes. A full relay's pings alone would set it off every few seconds.
func returnMemoryWhenQuiet() {
	if isCollectorSet() {
		return
	}
	// Memory is given back once more when the strands that were busy have let go of theirs.
	rested := time.AfterFunc(timing.InUse, debug.FreeOSMemory)
	rested.Stop()
	quiet := time.AfterFunc(quietAfter, func() {
		if returnSpareMemory() {
			rested.Reset(timing.InUse)
		}
	})
	afterEachCollection(func() { quiet.Reset(quietAfter) })
}

func afterEachCollection(fn func()) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		fn()
		afterEachCollection(fn)
	}, struct{}{})
}

// returnSpareMemory undoes a burst of work. By itself the runtime keeps room for the garbage of a next one.
func returnSpareMemory() (returned bool) {
	if _, spare := heapBytes(); spare < worthReturning {
		return false
	}
	debug.FreeOSMemory()
	return true
}

// heapBytes returns what the last collection found alive, and what a new one could return to the system besides.
func heapBytes() (live, spare int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	live = int64(samples[0].Value.Uint64())
	return live, int64(samples[1].Value.Uint64()+samples[2].Value.Uint64()) - live
}
