package store

import (
	"errors"
	"fmt"

	"github.com/strandline/strandline/internal/disk/pages"
)

// ErrWrongChecksum means that a staged state is not the one that its mark names.
var ErrWrongChecksum = errors.New("the staged pages don't have the expected checksum")

// Staging builds a whole replacement for a strand's state, beside the current one, which stays readable.
// Pages that weren't written are the head's, or zero beyond it. It is safe for concurrent use.
// After a failed write, whatever was written since the last Flush is gone.
type Staging struct{ p *Pages }

// Stage returns the strand's staging area, holding whatever was written and flushed before, even by an earlier run.
func (p *Pages) Stage() (*Staging, error) {
	// After a restart, what was staged must still lie on top of this head.
	if err := p.writing("stage", func() error { return p.checkpoint(p.saved.staged) }); err != nil {
		return nil, err
	}
	return &Staging{p}, nil
}

// Write stages a copy of page n. It refuses with [ErrFull] to use the last of the disk.
func (g *Staging) Write(n uint32, page *pages.Page) error {
	p, digest := g.p, pages.DigestOf(page[:])
	p.store.willGrow(pages.Size)
	if p.store.lacks(reserveFor(int64(min(n, p.slotsTaken())) * pages.Size)) {
		return ErrFull
	}
	return p.writing("stage a page", func() error {
		if err := p.findFreeSlots(); err != nil {
			return err
		}
		if p.stage == nil {
			p.stage = p.saved.staged.draft()
		}
		p.stage.write(n, page, digest)
		return p.stage.err
	})
}

// slotsTaken is at most how many the file has in use. A strand with many free pages has far fewer than its page numbers say.
func (p *Pages) slotsTaken() uint32 {
	p.writer.Lock()
	defer p.writer.Unlock()
	return p.file.cursor
}

// Extent returns a page number from which on neither the head nor the flushed pages hold anything.
func (p *Pages) Extent() uint32 {
	p.writer.Lock()
	defer p.writer.Unlock()
	return max(p.saved.head.count, p.saved.staged.count)
}

// Extent is [Pages.Extent].
func (g *Staging) Extent() uint32 { return g.p.Extent() }

// Read copies page n of the staged state into dst.
func (g *Staging) Read(n uint32, dst *pages.Page) error {
	_, err := g.read(n, dst)
	return err
}

// Check reads page n into dst and returns its digest, which is zero if the page is absent or damaged.
func (g *Staging) Check(n uint32, dst *pages.Page) (pages.Digest, error) {
	digest, err := g.read(n, dst)
	if errors.Is(err, ErrDamaged) {
		return pages.Digest{}, nil
	}
	return digest, err
}

func (g *Staging) read(n uint32, dst *pages.Page) (pages.Digest, error) {
	if e, err := g.readStaged(n, dst); err != nil || e.slot != 0 {
		return e.digest, err
	}
	head := g.p.Head()
	defer head.Release()
	if n >= head.Count() {
		*dst = pages.Page{}
		return pages.Digest{}, nil
	}
	if err := head.Read(n, dst); err != nil {
		return pages.Digest{}, err
	}
	return head.Digest(n)
}

// readStaged returns the zero entry if page n wasn't written.
func (g *Staging) readStaged(n uint32, dst *pages.Page) (e entry, err error) {
	p := g.p
	p.writer.Lock()
	defer p.writer.Unlock()
	if p.stage == nil {
		e, err = p.saved.staged.entry(n)
	} else if e, err = p.stage.entry(n); e.slot != 0 {
		err = p.stage.drain()
	}
	if err != nil || e.slot == 0 {
		return entry{}, err
	}
	return e, p.file.read(e.pointer, dst)
}

// Flush makes what has been written durable.
func (g *Staging) Flush() error {
	p := g.p
	return p.writing("flush staged pages", func() error {
		if p.stage == nil {
			return nil
		}
		staged, err := p.finishStage()
		if err != nil {
			return err
		}
		staged.forget() // a transfer seldom returns to a leaf
		return p.commit(state{p.saved.mark, p.saved.head, staged}, func() {})
	})
}

// finishStage returns a table of everything staged.
func (p *Pages) finishStage() (*table, error) {
	if err := p.findFreeSlots(); err != nil || p.stage == nil {
		return p.saved.staged, err
	}
	d, count := p.stage, p.saved.staged.count
	for i := range d.edited {
		count = max(count, i*leafEntries+leafEntries)
	}
	p.stage = nil
	return d.finish(count)
}

// Discard forgets everything staged.
func (g *Staging) Discard() error {
	p := g.p
	return p.writing("discard staged pages", func() error {
		if p.stage, p.file.busy = nil, nil; p.saved.staged.count == 0 {
			return nil
		}
		if err := p.findFreeSlots(); err != nil {
			return err
		}
		return p.commit(state{p.saved.mark, p.saved.head, p.emptyTable()}, func() {})
	})
}

// GiveBackStaged forgets everything staged, and returns the disk that this has freed.
func (p *Pages) GiveBackStaged() int64 {
	before := p.Allocated()
	_ = (&Staging{p}).Discard() // if it fails, the pages stay
	p.Shrink()
	return before - p.Allocated()
}

// GiveBackHead empties the head, durably, and frees its disk. Its snapshots expire, and what is staged stays.
func (p *Pages) GiveBackHead() error {
	defer p.Shrink()
	return p.writing("empty the pages", func() error {
		staged, err := p.finishStage()
		if err != nil {
			return err
		}
		next := state{head: p.emptyTable(), staged: staged}
		return p.commit(next, func() {
			p.install(next)
			p.expireThrough(len(p.old) - 1)
		})
	})
}

// RoomToStage returns how many more bytes may be staged for a strand of a size.
func (p *Pages) RoomToStage(strandBytes int64) int64 { return p.store.beyond(reserveFor(strandBytes)) }

// Install makes the first count staged pages the head, atomically and durably, and empties the staging area.
// It fails with [ErrWrongChecksum] unless the hashes that the pages were written with sum to m.Checksum.
// It syncs the key-value space first.
func (g *Staging) Install(m Mark, count uint32) error {
	p := g.p
	return p.writing("install staged pages", func() error {
		if err := errors.Join(p.store.Sync(), p.checkpoint(p.saved.staged)); err != nil {
			return err
		}
		staged, err := p.finishStage()
		if err != nil {
			return err
		}
		head, err := merge(p.saved.head, staged, count)
		if err != nil {
			return err
		}
		if err := head.check(m.Checksum); err != nil {
			return err
		}
		next := state{m, head, p.emptyTable()}
		return p.commit(next, func() { p.install(next) })
	})
}

// merge returns base cut or padded to count pages, with staged on top. No staged page is copied.
func merge(base, staged *table, count uint32) (*table, error) {
	d := base.draft()
	err := staged.each(func(n uint32, e entry) {
		if n < count {
			d.set(n, e)
		}
	})
	if err != nil {
		return nil, err
	}
	for n := base.count; n < count && d.err == nil; n++ {
		if e, _ := d.entry(n); e.slot == 0 {
			d.write(n, &zeroPage, pages.DigestOf(zeroPage[:]))
		}
	}
	return d.finish(count)
}

func (t *table) check(want pages.Checksum) error {
	var sum pages.Checksum
	err := t.each(func(n uint32, e entry) { sum += pages.Term(n, e.hash) })
	if err == nil && sum != want {
		return fmt.Errorf("%w: %016x, not %016x", ErrWrongChecksum, sum, want)
	}
	return err
}
