package store

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Mark names a state of a strand's pages.
type Mark struct {
	Index, Term, Position uint64
	Checksum              pages.Checksum
	// Meta is the caller's. It should be small, and must not be changed.
	Meta []byte
}

// Snapshot is a [pages.Source] that never changes. It is safe for concurrent use.
type Snapshot struct {
	owner *Pages
	mark  Mark
	count uint32
	// written counts the page versions made up to this snapshot, since the store was opened.
	written int64
	// view is nil once the snapshot has expired or been released. A checkpoint may swap it for an equal one.
	view atomic.Pointer[view]
	// number counts the heads before this one.
	number uint64
	// refs counts the references, parked ones included. owner.mu guards both.
	refs, parked int
}

// view is a checkpoint and the changes made since.
type view struct {
	table   *table
	recent  recent
	compact compact
}

// Mark names the snapshot's state.
func (s *Snapshot) Mark() Mark { return s.mark }

// Count implements [pages.Source].
func (s *Snapshot) Count() uint32 { return s.count }

// Read implements [pages.Source]. It returns [ErrDamaged] or [ErrSnapshotExpired] rather than wrong bytes.
func (s *Snapshot) Read(n uint32, dst *pages.Page) error {
	return s.look(n, func(v *view) error {
		if page := v.recent.get(n); page != nil {
			*dst = *page
			return nil
		}
		e, err := v.table.entry(n)
		if err != nil {
			return err
		}
		return v.table.file.read(e.pointer, dst)
	})
}

// Lend implements [pages.Lender]. The page is valid for as long as the caller holds the snapshot.
func (s *Snapshot) Lend(n uint32) *pages.Page {
	v := s.readable()
	if v == nil || n >= s.count {
		return nil
	}
	if page := v.recent.get(n); page != nil {
		return page
	}
	if kept := v.table.kept.Load(); kept != nil {
		return kept.get(n)
	}
	return nil
}

// maxKept bounds the unchanged pages that a strand keeps in memory until it rests. The first that are read are those
// which every transaction needs: the schema, the members and the tables' roots.
const maxKept = 16

// ReadAndKeep is Read for a page that may soon be needed again, and can then perhaps be lent.
func (s *Snapshot) ReadAndKeep(n uint32, dst *pages.Page) error {
	v := s.view.Load()
	if err := s.Read(n, dst); err != nil || v.recent.get(n) != nil {
		return err
	}
	// All of a snapshot's views have the same pages, so this is the table's even if another view was read.
	old, kept := v.table.kept.Load(), recent{}
	if old != nil {
		kept = *old
	}
	if kept.size < maxKept && kept.get(n) == nil {
		v.table.kept.CompareAndSwap(old, new(kept.with(n, new(*dst), uint64(kept.size))))
	}
	return nil
}

// Digest returns the digest that page n was written with, without reading the page.
func (s *Snapshot) Digest(n uint32) (digest pages.Digest, err error) {
	err = s.look(n, func(v *view) error {
		if page := v.recent.get(n); page != nil {
			digest = pages.DigestOf(page[:])
			return nil
		}
		e, err := v.table.entry(n)
		if digest = e.digest; err == nil && e.slot == 0 {
			return errLost
		}
		return err
	})
	return digest, err
}

// look runs a read of page n. Readers take no lock, so the slots of a view that was swapped meanwhile may have been
// reused. That shows as damage, and is told from real damage by looking at the view again.
func (s *Snapshot) look(n uint32, read func(*view) error) error {
	if n >= s.count {
		return fmt.Errorf("page %d is beyond the last of %d", n, s.count)
	}
	for v := s.readable(); v != nil; v = s.readable() {
		if err := read(v); err == nil {
			return nil
		} else if s.view.Load() == v {
			return fmt.Errorf("page %d: %w", n, err)
		}
	}
	return ErrSnapshotExpired
}

// Expired reports whether reads now fail with [ErrSnapshotExpired].
func (s *Snapshot) Expired() bool { return s.view.Load() == nil }

// Retain adds a reference, which needs its own Release.
func (s *Snapshot) Retain() *Snapshot {
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	return s.hold()
}

// Release drops a reference.
func (s *Snapshot) Release() {
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	s.release()
}

func (s *Snapshot) release() {
	p := s.owner
	if s.refs--; s.refs < 0 {
		panic("store: a snapshot was released twice")
	}
	if s.refs == 0 && s != p.head {
		s.view.Store(nil)
		if i := slices.Index(p.old, s); i >= 0 {
			p.old = slices.Delete(p.old, i, i+1)
		} else {
			p.expired--
		}
	}
	p.recycle()
	p.noteUse()
}
