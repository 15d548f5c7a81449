// Package collector sets Go's garbage collector for a process that is one node or one relay, or for a phone's library. Setting GOGC
// switches it off. The Go package changes no setting, since an application's collector is its own.
package collector

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/memory"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	ballastBytes = 32 << 20
	// A heap above largeHeap gathers half as much garbage between collections, since most of it is idle strands.
	largeHeap = 128 << 20
	// For bulkLasts after most of what was allocated came in large buffers, only bulkGarbage gathers in the ballast's place.
	bulkLasts, bulkGarbage = 2 * time.Second, 4 << 20
	// A node with more than largeScan to scan starts its collections itself: see [pacer]. While it is busy it aims to collect
	// only every collectEvery, with at most garbagePerScanned bytes of garbage for each that it scans.
	largeScan         = 16 << 20
	collectEvery      = 30 * time.Second
	garbagePerScanned = 3
	// While it opens one strand after another, it collects as often as this, if that finds a fifth as much garbage as is alive.
	strandsPerCollection = 100
	// A node that allocates less than quietBytesPerS for quietAfter gives its spare memory back, if that is
	// half of what is alive, within these bounds.
	quietAfter                    = 10 * time.Second
	quietBytesPerS                = 3 << 20
	leastReturned, worthReturning = 1 << 20, 16 << 20
)

// ballast is never touched, so it takes no real memory, but the collector counts it as live.
var ballast []byte

// opened counts the strands that the process has opened.
var opened atomic.Int64

// StrandOpened says that many small objects have been allocated for good. Scattered among much garbage they would keep
// its memory from being returned, so a host gathers little while that goes on.
func StrandOpened() { opened.Add(1) }

// folded estimates the bytes that were alive at the last collection, in strands that have been folded since.
var folded atomic.Int64

// StrandsFolded says that some strands have become garbage. A quiet process would not collect that for minutes.
func StrandsFolded(n int) {
	const bytesEach = 32 << 10
	if folded.Add(int64(n) * bytesEach); n > 0 && returns.Load() {
		returner.Kick()
	}
}

// TuneForRelay lets 32 MB more garbage gather between collections. The live heap is small and its turnover high,
// so by default there would be several a second. Raising GOGC would do that too, but multiply a big heap.
func TuneForRelay() { tune(func(now, _ heap) int64 { return now.modestGarbage() }) }

// TuneForNode is TuneForRelay, except that a busy host of many strands takes more memory, and a quiet node gives it back.
func TuneForNode() {
	if tune(heap.garbageForNode) {
		returnMemoryWhenQuiet()
	}
}

// TuneForPhone only gives memory back when the node is quiet. It may be called again.
func TuneForPhone() { returnMemoryWhenQuiet() }

// returns says that the process gives memory back when it is quiet.
var returns atomic.Bool

// tune has garbage decide, after each collection, how much may gather before the next.
func tune(garbage func(now, last heap) int64) (tuned bool) {
	if os.Getenv("GOGC") != "" {
		return false
	}
	if os.Getenv("GOMEMLIMIT") == "" { // which it would count against
		ballast = make([]byte, ballastBytes)
	}
	p := &pacer{garbage: garbage, limit: memory.RecentLimit, collected: readHeap(), setPercent: debug.SetGCPercent}
	looker := task.NewWorker(func() {
		for p.isLarge() {
			time.Sleep(glanceEvery)
			now := readHeap()
			if p.look(now) {
				returner.Kick()
			}
			if p.takeDue(now) {
				runtime.GC()
			}
		}
	})
	afterEachCollection(func() {
		p.afterCollection(readHeap())
		looker.Kick()
	})
	return true
}

// heap is the state of the heap, in bytes.
type heap struct {
	at time.Time
	// live is what the last collection found alive, and scanned how much it had to scan.
	live, scanned int64
	// spare is what a new collection could return to the system.
	spare int64
	// allocated counts from the start of the process, and inBuffers is the part of it in objects of over 32 KiB.
	allocated, inBuffers int64
	bulkUntil            time.Time
	// strands is how many have been opened.
	strands int64
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/allocs-by-size:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	inBuffers, sizes := value(2), samples[5].Value.Float64Histogram()
	for i, count := range sizes.Counts[:len(sizes.Counts)-1] { // each is a size class, and ends just past that size
		inBuffers -= int64(count) * int64(sizes.Buckets[i+1]-1)
	}
	return heap{
		at: time.Now(), live: value(0), scanned: value(1), spare: value(3) + value(4) - value(0) + folded.Load(),
		allocated: value(2), inBuffers: inBuffers, strands: opened.Load(),
	}
}

// modestGarbage goes by what a collection has to scan, which is its cost. So the pages and blobs of a large write,
// which hold no pointers, earn next to no room for garbage.
func (h heap) modestGarbage() int64 {
	if h.at.Before(h.bulkUntil) {
		return bulkGarbage + h.scanned + h.live/20
	}
	garbage := h.live
	if h.live > largeHeap+ballastBytes {
		garbage = h.live / 2
	}
	return min(garbage, ballastBytes+2*h.scanned+h.live/10)
}

func (h heap) garbageForNode(last heap) int64 {
	seconds := max(h.at.Sub(last.at), time.Millisecond).Seconds()
	if opened := h.strands - last.strands; float64(opened) > seconds {
		wanted := (h.allocated - last.allocated) / opened * strandsPerCollection
		return min(max(wanted, h.live/5), h.modestGarbage())
	}
	if h.scanned < largeScan {
		return h.modestGarbage()
	}
	wanted := int64(float64(h.allocated-last.allocated) / seconds * collectEvery.Seconds())
	return max(h.modestGarbage(), min(wanted, garbagePerScanned*h.scanned))
}

// fit keeps the heap within half of the memory, since SQLite and the page cache need the rest. When too much is alive
// for that, some garbage must still gather, or the node would do nothing but collect.
func (h heap) fit(garbage, limit int64) int64 { return min(garbage, max(limit/2-h.live, h.live/4)) }

// returnMemoryWhenQuiet doesn't suit a relay, whose pings alone would set it off every few seconds.
func returnMemoryWhenQuiet() {
	if !returns.Swap(true) {
		afterEachCollection(func() {
			folded.Store(0)
			returner.Kick()
		})
	}
}

// returner gives memory back, and does so once more when the strands that were busy have let go of theirs.
var returner = task.NewWorker(func() {
	if awaitQuiet(quietAfter); returnSpareMemory() {
		awaitQuiet(timing.InUse)
		debug.FreeOSMemory()
	}
})

// awaitQuiet returns after a period in which little was allocated.
func awaitQuiet(period time.Duration) {
	for busy := true; busy; {
		before := readHeap().allocated
		time.Sleep(period)
		busy = float64(readHeap().allocated-before) >= quietBytesPerS*period.Seconds()
	}
}

func afterEachCollection(fn func()) {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		fn()
		afterEachCollection(fn)
	}, struct{}{})
}

// returnSpareMemory undoes a burst of work. By itself the runtime keeps room for the garbage of a next one.
func returnSpareMemory() (returned bool) {
	if h := readHeap(); h.spare < min(max((h.live-int64(len(ballast)))/2, leastReturned), worthReturning) {
		return false
	}
	debug.FreeOSMemory()
	return true
}
