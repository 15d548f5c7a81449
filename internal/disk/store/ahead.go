package store

import (
	"cmp"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Ahead is a next head that is being built in the file. It is a [pages.Source] that starts as the present one.
type Ahead struct {
	draft *draft
	count uint32
}

// Write sets page n, which must be below Count, to a copy of page.
func (a *Ahead) Write(n uint32, page *pages.Page) error {
	a.draft.write(n, page, pages.DigestOf(page[:]))
	return a.draft.err
}

// Count implements [pages.Source].
func (a *Ahead) Count() uint32 { return a.count }

// Read implements [pages.Source].
func (a *Ahead) Read(n uint32, dst *pages.Page) error {
	e, err := a.draft.entry(n)
	if err = cmp.Or(err, a.draft.drain()); err != nil {
		return err
	}
	return a.draft.file.read(e.pointer, dst)
}

// Scratch returns free slots of the file, which are free again once the head is built.
func (a *Ahead) Scratch() pages.Scratch { return &scratch{slots: &a.draft.slotWriter} }

type scratch struct {
	slots *slotWriter
	held  []pointer
}

// Append implements [pages.Scratch].
func (s *scratch) Append(page *pages.Page) error {
	s.held = append(s.held, s.slots.put(page))
	return s.slots.err
}

// Count implements [pages.Source].
func (s *scratch) Count() uint32 { return uint32(len(s.held)) }

// Read implements [pages.Source].
func (s *scratch) Read(n uint32, dst *pages.Page) error {
	if int(n)+longestRun >= len(s.held) { // only those can still be held back
		if err := s.slots.drain(); err != nil {
			return err
		}
	}
	return s.slots.file.read(s.held[n], dst)
}

// AdvanceSaved is [Pages.Advance] and [Pages.Checkpoint] in one, for changes that memory might not hold. build must
// write every added page. Once the pages are durable and have m's checksum, publish must call advance, which can't fail.
// After an error the head is as it was. Neither function may write to p by any other way.
func (p *Pages) AdvanceSaved(m Mark, count uint32, build func(*Ahead) error, publish func(advance func())) error {
	return p.writing("save a large change", func() error {
		if err := p.store.Sync(); err != nil {
			return err
		}
		if err := p.checkpoint(p.emptyTable()); err != nil {
			return err
		}
		if err := p.findFreeSlots(); err != nil {
			return err
		}
		defer p.store.measureAgain()
		next := &Ahead{p.saved.head.draft(), count}
		if err := build(next); err != nil {
			return err
		}
		head, err := next.draft.finish(count)
		if err != nil {
			return err
		}
		if err := head.check(m.Checksum); err != nil {
			return err
		}
		saved := state{m, head, p.emptyTable()}
		if err := p.root.commit(saved); err != nil {
			return err
		}
		p.stage = nil
		publish(func() { p.adopt(saved, func() { p.install(saved) }) })
		return nil
	})
}

// install makes a saved state the head, whatever that was. The caller holds p.mu.
func (p *Pages) install(s state) {
	p.replaceHead(&Snapshot{mark: s.mark, count: s.head.count, written: p.head.written}, &view{table: s.head})
	p.unsaved = false
}
