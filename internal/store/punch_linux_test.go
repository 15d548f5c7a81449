package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline/internal/pages"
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
