package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
)

// sparsePage has a few bytes at each end, as SQLite's newest pages do, or none.
func sparsePage(rng *rand.Rand) *pages.Page {
	page := new(pages.Page)
	for range rng.IntN(4) {
		page[rng.IntN(100)], page[pages.Size-1-rng.IntN(300)] = byte(rng.Uint32()), byte(rng.Uint32())
	}
	return page
}

// Recycled pages are poisoned in tests.
func TestIdleStrandsKeepTheirPagesWithoutTheZeros(t *testing.T) {
	const count = 6
	type state [count]pages.Page
	type holder struct {
		*Snapshot
		want   state
		parked bool
		lent   [count]*pages.Page
	}
	rng := rand.New(rand.NewPCG(2, 0))
	s, _ := openStrand(t, vfs.NewMem())
	s.expanded.strands = make([]*Pages, 1)
	var strands [4]*Pages
	var heads [len(strands)]state
	for i := range strands {
		var err error
		strands[i], err = s.Pages(ids.Strand{byte(i), 7})
		ok(t, err)
		strands[i].Advance(Mark{}, pages.Changes{Count: count})
	}
	check := func(h holder) {
		defer h.Retain().Release()
		for n := range uint32(count) {
			var got pages.Page
			if ok(t, h.Read(n, &got)); got != h.want[n] || h.lent[n] != nil && *h.lent[n] != got {
				t.Fatalf("page %d of head %d has changed; parked: %t", n, h.number, h.parked)
			}
		}
	}
	var holders []holder
	compactHeads, compactOld := 0, 0
	for range 4000 {
		i := rng.IntN(len(strands))
		switch p, n := strands[i], rng.IntN(100); {
		case n < 50:
			changed, page := rng.Uint32N(count), sparsePage(rng)
			heads[i][changed] = *page
			p.Advance(Mark{}, pages.Changes{Count: count, Pages: map[uint32]*pages.Page{changed: page}})
		case n < 52:
			checkpoint(t, p)
		case n < 54:
			p.Linger()
		case n < 70:
			h := holder{Snapshot: p.Head(), want: heads[i], parked: rng.IntN(3) > 0}
			for n := range uint32(count) {
				if ok(t, h.ReadAndKeep(n, new(pages.Page))); !h.parked {
					h.lent[n] = h.Lend(n)
				}
			}
			if check(h); h.parked {
				h.Park()
			}
			holders = append(holders, h)
		case len(holders) > 0:
			at := rng.IntN(len(holders))
			h := holders[at]
			if v := h.view.Load(); v.compact.pages > 0 && h.Snapshot != h.owner.head {
				compactOld++
			}
			if n < 85 {
				check(h)
			} else if holders = slices.Delete(holders, at, at+1); h.parked {
				h.ReleaseParked()
			} else {
				h.Release()
			}
		}
		if c := strands[i].head.view.Load().compact; c.pages > 0 {
			if compactHeads++; len(c.data) > c.pages*pages.Size/8 || strands[i].Dirty() != c.pages*pages.Size {
				t.Fatalf("%d pages take %d bytes, and count as %d", c.pages, len(c.data), strands[i].Dirty())
			}
		}
	}
	if compactHeads < 20 || compactOld < 20 {
		t.Errorf("only %d heads and %d older snapshots were found compact", compactHeads, compactOld)
	}
}

// Each strand is compacted by whichever goroutine happens to use another, while its own may be at any step.
func TestStrandsThatCompactEachOtherAtOnceKeepTheirPages(t *testing.T) {
	const count, strands = 5, 8
	type state [count]pages.Page
	s, _ := openStrand(t, vfs.NewMem())
	s.expanded.strands = make([]*Pages, 2)
	var all sync.WaitGroup
	for worker := range 4 {
		var own [strands]*Pages
		for i := range own {
			var err error
			own[i], err = s.Pages(ids.Strand{byte(worker), byte(i), 7})
			ok(t, err)
			own[i].Advance(Mark{}, pages.Changes{Count: count})
		}
		all.Go(func() {
			var heads, shown [strands]state
			var parked [strands]*Snapshot
			check := func(held *Snapshot, want *state) {
				for n := range uint32(count) {
					var got pages.Page
					if err := held.ReadAndKeep(n, &got); err != nil || got != want[n] {
						t.Errorf("page %d of head %d has changed: %v", n, held.number, err)
					}
				}
			}
			rng := rand.New(rand.NewPCG(3, uint64(worker)))
			for step := 0; step < 300 && !t.Failed(); step++ {
				i := rng.IntN(strands)
				head, before, changed, page := own[i].Head(), heads[i], rng.Uint32N(count), sparsePage(rng)
				heads[i][changed] = *page
				own[i].Advance(Mark{}, pages.Changes{Count: count, Pages: map[uint32]*pages.Page{changed: page}})
				if step%97 == 0 {
					all.Go(func() { _, _ = own[i].Checkpoint() })
				}
				check(head, &before)
				if old := parked[i]; old != nil {
					check(old.Retain(), &shown[i])
					old.Release()
					old.ReleaseParked()
				}
				head.Park()
				parked[i], shown[i] = head, before
			}
		})
	}
	all.Wait()
}
