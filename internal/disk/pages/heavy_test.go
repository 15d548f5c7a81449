package pages

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
)

// numbered is a database whose pages take no memory, and differ in a few bytes.
type numbered uint32

func (s numbered) Count() uint32 { return uint32(s) }

func (numbered) Read(n uint32, dst *Page) error {
	for i := range dst {
		dst[i] = byte(1 + i%251)
	}
	binary.LittleEndian.PutUint32(dst[:], n)
	return nil
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A voter must decode each entry in its log, so this is what it needs at each start until the write is saved.
func TestDecodingAWriteTakesLessMemoryThanItsPages(t *testing.T) {
	const count = 32 << 20 / Size
	for _, base := range []Source{Empty{}, numbered(count)} { // so that it is spelled with literals, and with copies
		t.Run(fmt.Sprint(base.Count()), func(t *testing.T) {
			written := Changes{Count: count, Pages: map[uint32]*Page{}}
			for n := range uint32(count) {
				written.Pages[n] = new(Page)
				_ = numbered(count).Read(n, written.Pages[n])
				written.Pages[n][100] = 0
			}
			delta, want, err := new(Encoder).Encode(base, 0, written)
			if err != nil {
				t.Fatal(err)
			}
			before, most := liveHeap(), int64(0)
			decoder, err := Open(base, delta)
			if err != nil {
				t.Fatal(err)
			}
			sum, err := decoder.Stream(0, new(copies), func(n uint32, page *Page) error {
				if *page != *written.Pages[n] {
					t.Error("page", n, "differs")
				}
				if n%1000 == 0 {
					most = max(most, liveHeap()-before)
				}
				return nil
			})
			if err != nil || sum != want || most > count*Size/2 {
				t.Error("it took", most, "bytes, and gave", sum, err)
			}
		})
	}
}
