package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
)

// Checkpoint makes the present head the state that a restart finds, atomically, without blocking Advance or readers.
// It syncs the key-value space first. If it fails, nothing is lost and it can be called again.
//
// A head that has advanced needs no replacement, so its checkpoint also discards anything staged.
func (p *Pages) Checkpoint() (m Mark, err error) {
	err = p.writing("checkpoint", func() error {
		err := p.checkpoint(p.emptyTable())
		m = p.saved.mark
		return err
	})
	return m, err
}

// ConfirmSaved fails for as long as a power cut might undo the checkpoint that an earlier run left.
func (p *Pages) ConfirmSaved() error {
	return p.writing("confirm the checkpoint", func() error { return nil })
}

// writing runs an operation as the strand's one writer. If it fails, the slots that it took are free again.
func (p *Pages) writing(name string, operation func() error) error {
	p.writer.Lock()
	defer p.writer.Unlock()
	err := p.root.settle()
	if err == nil {
		err = task.Guard(operation) // these pages outlast their strand's reopening
	}
	if err == nil {
		return nil
	}
	p.stage, p.file.busy = nil, nil
	task.Repanic(err)
	return fmt.Errorf("%s: %w", name, p.store.note(err))
}

// checkpoint saves the head, with the given staged table, unless it is saved already.
func (p *Pages) checkpoint(staged *table) error {
	p.mu.Lock()
	s, unsaved := p.head.hold(), p.unsaved
	v := s.view.Load()
	p.mu.Unlock()
	defer s.Release()
	if !unsaved {
		return nil
	}
	if err := p.store.Sync(); err != nil {
		return err
	}
	if staged != p.saved.staged {
		p.stage = nil
	}
	defer p.store.measureAgain() // these pages are about to stop counting as unsaved
	head, err := p.writeRecent(v.recent, s.count)
	if err != nil {
		return err
	}
	return p.commit(state{s.mark, head, staged}, func() { p.rebase(s, v.recent, head) })
}

// writeRecent returns the saved table with changes applied. Pages go out in order, which keeps scans sequential.
func (p *Pages) writeRecent(changes recent, count uint32) (*table, error) {
	if err := p.findFreeSlots(); err != nil {
		return nil, err
	}
	numbers := make([]uint32, 0, changes.size)
	changes.root.each(func(n uint32, _ *pages.Page) {
		if n < count {
			numbers = append(numbers, n)
		}
	})
	if !p.fits(changes, numbers) {
		return nil, ErrFull
	}
	slices.Sort(numbers)
	d := p.saved.head.draft()
	for _, n := range numbers {
		page := changes.get(n)
		d.write(n, page, pages.DigestOf(page[:]))
	}
	return d.finish(count)
}

// fits reports whether the disk can take some changed pages beside their old versions. A checkpoint that ran out of
// room would take every strand's space, each time that it was tried. A small one may be what frees the disk.
func (p *Pages) fits(changes recent, numbers []uint32) bool {
	needed := int64(len(numbers))
	if needed <= int64(p.limits.spare) || p.store.Holds(needed*pages.Size) {
		return true
	}
	for _, n := range numbers {
		if *changes.get(n) == zeroPage {
			needed--
		}
	}
	info, err := p.file.stat()
	if err == nil {
		needed -= max(cmp.Or(allocated(info), info.Size())/pages.Size-int64(p.file.busy.count()), 0)
	}
	p.store.measureAgain()
	return needed <= int64(p.limits.spare) || p.store.Holds(needed*pages.Size)
}

// rebase moves the head onto the table that s was saved as, so that the saved pages can leave memory.
func (p *Pages) rebase(s *Snapshot, saved recent, t *table) {
	p.unsaved = p.head != s
	next := &view{table: t}
	p.head.view.Load().recent.root.each(func(n uint32, page *pages.Page) {
		if n < p.head.count && (n >= s.count || saved.get(n) != page) {
			next.recent = next.recent.with(n, page, 0) // as if every snapshot had it
		}
	})
	p.head.view.Store(next)
	if p.unsaved && !s.Expired() {
		s.view.Store(&view{table: t})
	}
}

// commit makes next durable, then shows it to readers by calling publish with p.mu held.
func (p *Pages) commit(next state, publish func()) error {
	if err := p.root.commit(next); err != nil {
		return err
	}
	p.adopt(next, publish)
	return nil
}

// adopt is the second half of commit.
func (p *Pages) adopt(next state, publish func()) {
	p.saved, p.file.busy = next, nil
	p.mu.Lock()
	defer p.mu.Unlock()
	publish()
	p.limitMemory()
}

// findFreeSlots works out which slots are busy, if a commit or a failure has changed that.
// It expires the snapshots that keep too many.
func (p *Pages) findFreeSlots() error {
	if p.file.busy != nil {
		return nil
	}
	busy := append(bitmap{}, p.root.held...)
	for _, t := range []*table{p.saved.head, p.saved.staged} {
		if err := t.survey(); err != nil {
			return err
		}
		busy.addAll(t.used)
	}
	if p.stage != nil {
		// A write that it holds back may be to a slot that it has since given up.
		if err := p.stage.drain(); err != nil {
			return err
		}
		busy.addAll(p.stage.used)
	}
	limit := busy.count() + p.saved.head.used.count() + p.limits.disk

	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.saved.head
	for i, s := range slices.Backward(p.old) {
		if t := s.view.Load().table; t != last {
			with := slices.Clone(busy)
			if with.addAll(t.used); with.count() > limit {
				p.expireThrough(i)
				break
			}
			busy, last = with, t
		}
	}
	p.file.busy, p.file.cursor = busy, 0
	return nil
}
