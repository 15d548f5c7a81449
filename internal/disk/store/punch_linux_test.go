package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
)

func TestRestGivesBackTheDiskOfAReplacedState(t *testing.T) {
	const count = 3000
	p, err := open(t, t.TempDir(), Options{}).Pages(strand)
	ok(t, err)
	taken := func() int64 {
		info, err := p.file.folder.fs.Stat(p.file.folder.path(p.file.name))
		ok(t, err)
		return allocated(info) / pages.Size
	}
	rng := rand.New(rand.NewPCG(1, 0))
	before := model{}.advance(p, rng, count, count)
	after, c := before.change(rng, count, count*9/10)
	old := p.Head()
	g, err := p.Stage()
	ok(t, errors.Join(err, stage(g, c), g.Install(after.mark(), count)))
	p.Rest()
	ok(t, before.compare(old))
	whileHeld := taken()
	old.Release()
	p.Rest()
	if ok(t, after.compareHead(p)); whileHeld < count*19/10 || taken() > count*11/10 {
		t.Errorf("%d pages took %d slots of disk, and then %d", count, whileHeld, taken())
	}
}

func TestPagesOfZerosTakeNoDisk(t *testing.T) {
	const count = 3000
	p, err := open(t, t.TempDir(), Options{}).Pages(strand)
	ok(t, err)
	full := model{}.advance(p, rand.New(rand.NewPCG(1, 0)), count, count)
	checkpoint(t, p)
	emptied, c := model{full.index + 1, slices.Clone(full.pages)}, pages.Changes{Count: count, Pages: map[uint32]*pages.Page{}}
	for n := range uint32(count - 1) {
		emptied.pages[n], c.Pages[n] = new(pages.Page), new(pages.Page)
	}
	p.Advance(emptied.mark(), c)
	checkpoint(t, p)
	p.Rest()
	info, err := p.file.folder.fs.Stat(p.file.folder.path(p.file.name))
	if ok(t, errors.Join(err, emptied.compareHead(p))); allocated(info)/pages.Size > count/10 {
		t.Errorf("%d bytes of disk are left", allocated(info))
	}
}
