package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestTheResultsOfASkippedBatchAreNobodys(t *testing.T) {
	h := newHistory(t)
	r := h.open(t, vfs.NewMem(), "/")
	first := r.State().Position
	for i := range uint64(3) {
		at := []uint64{first + i + 1}
		h.addEntry(wire.MarshalEntry(&wire.Batch{Before: 1, After: 2, Commits: 1}, &wire.Results{Positions: at, Results: [][]byte{[]byte("skipped")}}))
		h.add(pages.Changes{Count: h.head.Count() + 1, Pages: map[uint32]*pages.Page{h.head.Count(): {1}}})
		last := h.entries[len(h.entries)-1]
		last.Data = wire.MarshalEntry(check(wire.BatchOf(last.GetData())), &wire.Results{Positions: at, Results: [][]byte{[]byte("real")}})
		h.addEntry(nil)
	}
	follow(r, h.entries)
	var got string
	must(t, r.PastResults(func(before uint64, kept *wire.Results) bool {
		got += fmt.Sprintf("%d %d %s, ", before-first, kept.GetPositions()[0]-first, kept.GetResults()[0])
		return true
	}))
	if want := "2 3 real, 1 2 real, 0 1 real, "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
