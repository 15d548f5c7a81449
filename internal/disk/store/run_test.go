package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

func TestARunHoldsOnlyWhatReadWouldGive(t *testing.T) {
	_, p := openStrand(t, vfs.NewMem())
	rng := rand.New(rand.NewPCG(1, 0))
	m := model{}.advance(p, rng, 300, 2000)
	checkpoint(t, p)
	m = m.advance(p, rng, 300, 10)
	checkpoint(t, p)
	m.advance(p, rng, 290, 10)
	ok(t, p.file.write(100, make([]byte, 9))) // damage
	head, run, longest := p.Head(), make([]pages.Page, 16), 0
	defer head.Release()
	for first := range head.Count() + 1 {
		count := head.ReadRun(first, run)
		for i := range count {
			var want pages.Page
			if err := head.Read(first+uint32(i), &want); err != nil || want != run[i] {
				t.Fatalf("page %d of the run from %d is wrong: %v", i, first, err)
			}
		}
		longest = max(longest, count)
	}
	if longest != len(run) {
		t.Errorf("the longest run had %d pages", longest)
	}
}
