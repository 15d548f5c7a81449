package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

// reader holds a snapshot, and remembers what was in each page that it may be reading.
type reader struct {
	*Snapshot
	parked bool
	seen   map[*pages.Page]pages.Page
}

func (r reader) borrow() {
	for n := range r.Count() {
		if page := r.Lend(n); page != nil {
			if _, known := r.seen[page]; !known {
				r.seen[page] = *page
			}
		}
	}
}

// Recycled pages are poisoned in tests.
func TestPagesAreRecycledButNeverBeneathAReader(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	_, p := openStrand(t, vfs.NewMem())
	p.limits.memory = 64 // so that some snapshots expire
	var m model
	var readers []reader
	all, expired := map[*pages.Page]pages.Page{}, 0
	for range 3000 {
		switch n := rng.IntN(100); {
		case n < 70:
			var c pages.Changes
			m, c = m.change(rng, 5+rng.IntN(3), 3)
			for n, page := range c.Pages {
				c.Pages[n] = new(*page)
				all[c.Pages[n]] = *page
				for _, r := range readers {
					if !r.parked { // as a leader reads the batches that are in flight
						r.seen[c.Pages[n]] = *page
					}
				}
			}
			p.Advance(m.mark(), c)
			ok(t, m.compareHead(p))
		case n < 72:
			checkpoint(t, p)
		case n < 82:
			r := reader{p.Head(), rng.IntN(2) == 0, map[*pages.Page]pages.Page{}}
			if r.borrow(); r.parked {
				r.Park()
			}
			readers = append(readers, r)
		case n < 84 && len(p.old) > 0:
			p.expireThrough(0)
			expired++
		case len(readers) > 0:
			i := rng.IntN(len(readers))
			r := readers[i]
			readers = slices.Delete(readers, i, i+1)
			for page, want := range r.seen {
				if *page != want {
					t.Fatalf("a page changed beneath the reader of head %d; parked: %t", r.number, r.parked)
				}
			}
			if r.parked {
				r.ReleaseParked()
			} else {
				r.Release()
			}
		}
	}
	recycled := 0
	for page, was := range all {
		if *page != was {
			recycled++
		}
	}
	if recycled < len(all)/2 || expired == 0 {
		t.Errorf("%d of %d pages were recycled, and %d snapshots expired", recycled, len(all), expired)
	}
}
