package pages

import (
	"runtime"
	"testing"
)

// This test is expected to fail: it passes only for as long as the fault is there.
// A voter must decode each entry in its log, so this is what it needs at each start until the write is saved.
func TestDecodingAWriteTakesLessMemoryThanItsPages(t *testing.T) {
	const count = 32 << 20 / Size
	written := Changes{Count: count, Pages: map[uint32]*Page{}}
	for n := range uint32(count) {
		written.Pages[n] = &Page{1}
	}
	delta, _, err := new(Encoder).Encode(Empty{}, 0, written)
	if err != nil {
		t.Fatal(err)
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	decoded, _, err := Decode(Empty{}, 0, delta)
	if err != nil {
		t.Fatal(err)
	}
	with := heap()
	runtime.KeepAlive(decoded)
	if with-heap() < count*Size/2 {
		t.Fatal("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}
