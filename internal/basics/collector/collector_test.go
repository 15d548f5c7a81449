package collector

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"
)

func TestSpareMemoryGoesBack(t *testing.T) {
	burst := make([]byte, 4*worthReturning)
	runtime.KeepAlive(burst)
	runtime.GC()
	returnSpareMemory()
	if spare := readHeap().spare; spare >= worthReturning {
		t.Errorf("%d bytes are still spare", spare)
	}
}

func TestEachCollectionIsNoticed(t *testing.T) {
	noticed := make(chan struct{}, 1)
	afterEachCollection(func() {
		select {
		case noticed <- struct{}{}:
		default:
		}
	})
	for deadline, seen := time.Now().Add(10*time.Second), 0; seen < 3; {
		runtime.GC()
		select {
		case <-noticed:
			seen++
		case <-time.After(10 * time.Millisecond):
			if time.Now().After(deadline) {
				t.Fatal("only", seen, "collections were noticed")
			}
		}
	}
}

func TestOnlyABusyHostGathersMuchGarbage(t *testing.T) {
	const mb = 1 << 20
	last := heap{at: time.Now()}
	for name, c := range map[string]struct{ live, scanned, allocated, strands, want int64 }{
		"a busy phone":           {50, 10, 100, 0, 50},
		"a large write":          {1000, 10, 1000, 0, 152},
		"an idle host":           {400, 200, 1, 0, 200},
		"a host":                 {400, 200, 15, 1, 450},
		"a host at its peak":     {400, 200, 200, 0, 600},
		"a host that starts":     {130, 60, 300, 1000, 30},
		"one of tiny strands":    {130, 60, 10, 1000, 26},
		"a host that is filling": {400, 200, 200, 20, 200},
	} {
		now := heap{at: last.at.Add(time.Second), live: c.live * mb, scanned: c.scanned * mb, allocated: c.allocated * mb, strands: c.strands}
		if got := now.garbageForNode(last); (got+mb/2)/mb != c.want {
			t.Errorf("%s may gather %d MB, not %d", name, got/mb, c.want)
		}
	}
}

var sink []byte // it keeps allocations on the heap

func TestLargeBuffersAreToldFromSmallObjects(t *testing.T) {
	for size, want := range map[int]bool{4 << 10: false, 512 << 10: true} {
		runtime.GC()
		before := readHeap()
		for range 64 << 20 / size {
			sink = make([]byte, size)
		}
		runtime.GC()
		if after := readHeap(); 2*(after.inBuffers-before.inBuffers) > after.allocated-before.allocated != want {
			t.Errorf("objects of %d bytes put %d in buffers", size, after.inBuffers-before.inBuffers)
		}
	}
}

func TestGarbageLeavesHalfOfTheMemory(t *testing.T) {
	const gigabyte = 1 << 30
	for live, want := range map[int64]int64{gigabyte / 4: gigabyte, 3 * gigabyte / 2: gigabyte / 2, 3 * gigabyte: 3 * gigabyte / 4} {
		if got := (heap{live: live}).fit(gigabyte, 4*gigabyte); got != want {
			t.Errorf("with %d bytes alive, %d may gather, and not %d", live, got, want)
		}
	}
}

type link struct {
	next *link
	_    [6]*link
}

func TestAHostStartsItsOwnCollections(t *testing.T) {
	const inChild = "STRANDLINE_TEST_COLLECTOR" // tuning lasts for the process
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1", "GOGC=", "GOMEMLIMIT=8GiB")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	TuneForNode()
	var held *link
	for range 2 * largeScan / 64 {
		held = &link{next: held}
	}
	runtime.GC()
	var stats runtime.MemStats
	for deadline := time.Now().Add(20 * time.Second); stats.NumForcedGC < 2; runtime.ReadMemStats(&stats) {
		for range 64 {
			sink = make([]byte, 4<<10)
		}
		if time.Sleep(5 * time.Millisecond); time.Now().After(deadline) {
			t.Fatalf("the runtime has started all %d collections", stats.NumGC)
		}
	}
	runtime.KeepAlive(held)
}
