package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
)

var strand = ids.Strand{1}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string, o Options) *Store {
	t.Helper()
	s, err := Open(dir, o)
	ok(t, err)
	t.Cleanup(func() { _ = s.Close() })
	// On a virtual clock this lets the tasks of Pebble's start finish. One that waited for the mutex that a failing
	// Close holds would stop that clock for good.
	time.Sleep(time.Nanosecond)
	return s
}

func openStrand(t testing.TB, fs vfs.FS) (*Store, *Pages) {
	t.Helper()
	s := open(t, "data", Options{FS: fs})
	p, err := s.Pages(strand)
	ok(t, err)
	return s, p
}

// model is what a strand should contain.
type model struct {
	index uint64
	pages []*pages.Page
}

func (m model) mark() Mark {
	mark := Mark{Index: m.index, Term: m.index / 2, Position: m.index * 3}
	for n, page := range m.pages {
		mark.Checksum += pages.Term(uint32(n), pages.Hash(page))
	}
	if m.index%5 == 1 { // long enough to make the manifest a chain
		mark.Meta = slices.Repeat([]byte{byte(m.index)}, 9000)
	}
	return mark
}

func randomPage(rng *rand.Rand) *pages.Page {
	page := new(pages.Page)
	copy(page[rng.IntN(pages.Size-20):], fmt.Sprint(rng.Uint64()))
	return page
}

// change resizes the model and rewrites some pages. Added pages may be left unwritten.
func (m model) change(rng *rand.Rand, count, writes int) (model, pages.Changes) {
	next := model{m.index + 1, slices.Clone(m.pages[:min(count, len(m.pages))])}
	for len(next.pages) < count {
		next.pages = append(next.pages, new(pages.Page))
	}
	c := pages.Changes{Count: uint32(count), Pages: map[uint32]*pages.Page{}}
	for _, n := range rng.Perm(count)[:min(writes, count)] {
		next.pages[n] = randomPage(rng)
		c.Pages[uint32(n)] = next.pages[n]
	}
	return next, c
}

func (m model) advance(p *Pages, rng *rand.Rand, count, writes int) model {
	next, c := m.change(rng, count, writes)
	for n, page := range c.Pages {
		c.Pages[n] = new(*page) // the store recycles what it is given, and older models still have these
	}
	p.Advance(next.mark(), c)
	return next
}

func stage(g *Staging, c pages.Changes) error {
	for _, n := range slices.Sorted(maps.Keys(c.Pages)) {
		if err := g.Write(n, c.Pages[n]); err != nil {
			return err
		}
	}
	return nil
}

func (m model) compare(s *Snapshot) error {
	if got, want := fmt.Sprint(s.Mark(), s.Count()), fmt.Sprint(m.mark(), len(m.pages)); got != want {
		return fmt.Errorf("mark and count are %.80s, want %.80s", got, want)
	}
	var got pages.Page
	for n, want := range m.pages {
		if err := s.Read(uint32(n), &got); err != nil {
			return err
		}
		if got != *want {
			return fmt.Errorf("page %d of state %d has the wrong contents", n, m.index)
		}
	}
	return nil
}

func (m model) compareHead(p *Pages) error {
	head := p.Head()
	defer head.Release()
	return m.compare(head)
}

func checkpoint(t testing.TB, p *Pages) {
	t.Helper()
	_, err := p.Checkpoint()
	ok(t, err)
}

func fileSlots(t testing.TB, p *Pages) int {
	info, err := p.file.folder.fs.Stat(p.file.folder.path(p.file.name))
	ok(t, err)
	return int(info.Size() / pages.Size)
}

func TestSnapshotsHoldStillUnderConcurrentWork(t *testing.T) {
	_, p := openStrand(t, vfs.NewMem())
	var models sync.Map
	models.Store(uint64(0), model{})
	done := make(chan struct{})
	var workers sync.WaitGroup
	repeat := func(work func() error) {
		workers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func() error { _, err := p.Checkpoint(); p.Rest(); return err })
	for range 3 {
		repeat(func() error {
			s := p.Head()
			defer s.Release()
			m, _ := models.Load(s.Mark().Index)
			return m.(model).compare(s)
		})
	}
	rng, m := rand.New(rand.NewPCG(1, 0)), model{}
	for range 2000 {
		next, c := m.change(rng, 250+rng.IntN(20), 8)
		models.Store(next.index, next)
		p.Advance(next.mark(), c)
		m = next
	}
	close(done)
	workers.Wait()
	checkpoint(t, p)
	if ok(t, m.compareHead(p)); p.Dirty() != 0 || len(p.old) != 0 {
		t.Errorf("%d dirty bytes and %d old snapshots remain", p.Dirty(), len(p.old))
	}
}

func TestOldSnapshotsCostBoundedDisk(t *testing.T) {
	_, p := openStrand(t, vfs.NewMem())
	p.limits.disk = 50
	rng := rand.New(rand.NewPCG(2, 0))
	first := model{}.advance(p, rng, 200, 200)
	checkpoint(t, p)
	lone, m := p.Head(), first
	for range 30 {
		m = m.advance(p, rng, 200, 100)
		checkpoint(t, p)
	}
	ok(t, first.compare(lone))

	for range 30 {
		m = m.advance(p, rng, 200, 100)
		checkpoint(t, p)
		p.Head() // never released
	}
	if err := first.compare(lone); !errors.Is(err, ErrSnapshotExpired) {
		t.Errorf("the oldest snapshot gives %v", err)
	}
	lone.Release()
	if slots := fileSlots(t, p); slots > 2*200+50+100+20 {
		t.Errorf("200 pages take %d slots", slots)
	}
	ok(t, m.compareHead(p))
}

func TestOldSnapshotsCostBoundedMemory(t *testing.T) {
	_, p := openStrand(t, vfs.NewMem())
	p.limits.memory = 160
	rng, m := rand.New(rand.NewPCG(3, 0)), model{}
	var held []*Snapshot
	for range 100 {
		m = m.advance(p, rng, 50, 10)
		held = append(held, p.Head())
	}
	alive := len(slices.DeleteFunc(held, (*Snapshot).Expired))
	if alive < 15 || alive > 19 {
		t.Errorf("%d snapshots of 10 pages each are alive under a limit of 160 pages", alive)
	}
}

func TestStaging(t *testing.T) {
	fs := vfs.NewMem()
	s, p := openStrand(t, fs)
	rng := rand.New(rand.NewPCG(4, 0))
	before := model{}.advance(p, rng, 200, 200)
	after, c := before.change(rng, 300, 150)
	g, err := p.Stage()
	ok(t, errors.Join(err, stage(g, c), g.Flush(), g.Write(7, randomPage(rng)), before.compareHead(p), s.Close()))

	_, p = openStrand(t, fs)
	g, err = p.Stage()
	ok(t, errors.Join(err, before.compareHead(p)))
	var got pages.Page
	for n, want := range after.pages {
		if ok(t, g.Read(uint32(n), &got)); got != *want {
			t.Fatalf("staged page %d is wrong after a restart", n)
		}
	}
	if err := g.Install(before.mark(), 300); !errors.Is(err, ErrWrongChecksum) {
		t.Fatalf("installing under the wrong mark: %v", err)
	}
	old := p.Head()
	ok(t, errors.Join(g.Install(after.mark(), 300), after.compareHead(p), before.compare(old)))

	ok(t, errors.Join(g.Write(0, randomPage(rng)), g.Flush(), g.Discard(), g.Read(0, &got)))
	if got != *after.pages[0] {
		t.Error("a discarded page is still staged")
	}
}

func TestACheckpointDoesntShareSlotsWithStaging(t *testing.T) {
	_, p := openStrand(t, vfs.NewMem())
	rng, m := rand.New(rand.NewPCG(7, 0)), model{}
	g, err := p.Stage()
	ok(t, errors.Join(err, g.Write(0, randomPage(rng)), g.Write(0, randomPage(rng))))
	for range 2 {
		m = m.advance(p, rng, 3, 3)
		_, err := p.Stage()
		ok(t, err)
	}
	ok(t, errors.Join(g.Flush(), m.compareHead(p)))
}

// Whichever slot rots, reads give the right bytes or ErrDamaged, and staging the unreadable pages repairs the strand.
func TestEverySlotsDamageIsNoticedAndRepairable(t *testing.T) {
	clean := vfs.NewCrashableMem()
	s, p := openStrand(t, clean)
	m := model{}.advance(p, rand.New(rand.NewPCG(5, 0)), 130, 130)
	checkpoint(t, p)
	ok(t, p.file.sync())
	slots := fileSlots(t, p)
	ok(t, s.Close())

	for slot := range slots {
		fs := clean.CrashClone(vfs.CrashCloneCfg{})
		data, err := fs.UnsafeGetFileDataBuffer("data/pages/" + strand.String())
		ok(t, err)
		data[slot*pages.Size+100] ^= 1
		s, p := openStrand(t, fs)
		err = m.compareHead(p)
		if lost := (model{}).compareHead(p) == nil; (err == nil) != (slot < rootSlots) || err != nil && !lost && !errors.Is(err, ErrDamaged) {
			t.Fatalf("slot %d: %v", slot, err)
		}
		g, err := p.Stage()
		ok(t, err)
		for n, want := range m.pages {
			digest, err := g.Check(uint32(n), new(pages.Page))
			if ok(t, err); digest != pages.DigestOf(want[:]) {
				ok(t, g.Write(uint32(n), want))
			}
		}
		ok(t, errors.Join(g.Install(m.mark(), 130), m.compareHead(p), s.Close()))
	}
}

func TestDropPages(t *testing.T) {
	s, p := openStrand(t, vfs.NewMem())
	m := model{}.advance(p, rand.New(rand.NewPCG(6, 0)), 3, 3)
	checkpoint(t, p)
	if listed, err := s.folder.sub(pagesFolder).list(); err != nil || !slices.Equal(listed, []string{strand.String()}) {
		t.Fatalf("listed %v, error %v", listed, err)
	}
	ok(t, s.DropPages(strand))
	if err := m.compareHead(p); !errors.Is(err, ErrClosed) {
		t.Errorf("dropped pages give %v", err)
	}
	p, err := s.Pages(strand)
	ok(t, errors.Join(err, model{}.compareHead(p)))
	if listed, _ := s.folder.sub(pagesFolder).list(); len(listed) > 0 {
		t.Errorf("still listed: %v", listed)
	}
}

func TestALingeringStrandKeepsNoPageTwice(t *testing.T) {
	_, p := openStrand(t, vfs.NewMem())
	p.Advance(Mark{Index: 1}, pages.Changes{Count: 2, Pages: map[uint32]*pages.Page{0: {1}, 1: {2}}})
	_, err := p.Checkpoint()
	head := p.Head()
	if err := errors.Join(err, head.ReadAndKeep(0, new(pages.Page)), head.ReadAndKeep(1, new(pages.Page))); err != nil {
		t.Fatal(err)
	}
	head.Release()
	p.Advance(Mark{Index: 2}, pages.Changes{Count: 2, Pages: map[uint32]*pages.Page{0: {3}}})
	kept := p.Linger()
	head = p.Head()
	defer head.Release()
	if kept != pages.Size || head.Lend(0)[0] != 3 || head.Lend(1)[0] != 2 {
		t.Errorf("it keeps %d bytes beside the changed page", kept)
	}
}
