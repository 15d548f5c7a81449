package store

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
)

// limits bound what a strand's old snapshots may keep alive, in pages. The oldest expire first.
type limits struct {
	memory int
	// disk is on top of one whole copy of the strand, so a lone reader never expires for it.
	disk int
	// spare free slots, and a quarter of the strand, stay in the file for reuse.
	spare int
}

var defaultLimits = limits{memory: 256 << 20 / pages.Size, disk: 64 << 20 / pages.Size, spare: 4 << 20 / pages.Size}

// Pages is one strand's pages: the head, which changes in memory, over a checkpoint in a copy-on-write file.
type Pages struct {
	// count is the head's. Every message between voters asks for it.
	count  atomic.Uint32
	store  *Store
	file   slotFile
	limits limits

	// writer is held for every write to the file, and taken before mu. Advance and readers never wait for it.
	writer sync.Mutex
	root   root
	saved  state  // what a restart would find
	stage  *draft // the next version of saved.staged, if it has been written to

	mu       sync.Mutex
	head     *Snapshot
	unsaved  bool        // head is not saved.head
	old      []*Snapshot // earlier heads still in use, oldest first
	measured int64       // head.written when old snapshots were last checked against the limit
	// expired counts the snapshots that have left old and are still held.
	expired    int
	superseded []supersededPage // in the order of their deaths
	// listed says that it is among the store's expanded.
	listed atomic.Bool
}

func openPages(s *Store, strand ids.Strand) (*Pages, error) {
	p := &Pages{store: s, limits: defaultLimits, file: slotFile{folder: s.folder.sub(pagesFolder), name: strand.String(), unreadable: &s.unreadable, reads: &s.reads, share: &s.files}}
	p.root.file = &p.file
	p.saved = state{head: p.emptyTable(), staged: p.emptyTable()}
	if there, err := p.file.folder.has(p.file.name); err != nil {
		return nil, err
	} else if there {
		saved, err := p.root.load()
		switch err = errors.Join(err, p.file.release(false)); {
		case errors.Is(err, ErrDamaged):
			s.log.Warn("a strand has no usable checkpoint, so its pages start empty", "strand", strand, "error", err)
		case err != nil:
			return nil, err
		default:
			p.saved = saved
		}
	}
	p.head = &Snapshot{owner: p, mark: p.saved.mark, count: p.saved.head.count}
	p.head.view.Store(&view{table: p.saved.head})
	p.count.Store(p.head.count)
	return p, nil
}

func (p *Pages) emptyTable() *table { return &table{file: &p.file, used: bitmap{}} }

// Head returns the latest state. Release it.
func (p *Pages) Head() *Snapshot {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.head.hold()
}

// Count returns the number of pages in the latest state.
func (p *Pages) Count() uint32 { return p.count.Load() }

// Holders counts the references to all the snapshots.
func (p *Pages) Holders() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	holders := p.head.refs + p.expired
	for _, s := range p.old {
		holders += s.refs
	}
	return holders
}

// Saved returns the mark of the state that a restart would find. The head may be ahead of it.
func (p *Pages) Saved() Mark {
	p.writer.Lock()
	defer p.writer.Unlock()
	return p.saved.mark
}

// Advance applies changes in memory, and takes their pages, which are recycled in time. Each must be a page of its own,
// or [pages.Blank]. Added pages that weren't written are zero.
func (p *Pages) Advance(m Mark, c pages.Changes) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(m, c)
}

// AdvanceFrom is Advance if a snapshot is still the head, and reports whether it was.
func (p *Pages) AdvanceFrom(s *Snapshot, m Mark, c pages.Changes) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.head != s {
		return false
	}
	p.advance(m, c)
	return true
}

func (p *Pages) advance(m Mark, c pages.Changes) {
	v, written, number := *p.head.view.Load(), p.head.written, p.head.number+1
	if v.compact.pages > 0 {
		v = view{table: v.table, recent: v.compact.expand(number)}
	}
	for n, page := range c.Pages {
		p.supersede(v.recent.find(n))
		v.recent = v.recent.with(n, page, number)
	}
	for n := p.head.count; n < c.Count; n++ {
		if c.Pages[n] == nil {
			v.recent = v.recent.with(n, pages.Blank, number)
		}
	}
	p.replaceHead(&Snapshot{mark: m, count: c.Count, written: written + int64(len(c.Pages))}, &v)
	p.unsaved = true
	if p.head.written-p.measured > int64(p.limits.memory/16) {
		p.limitMemory()
	}
	p.noteUse()
}

func (p *Pages) replaceHead(next *Snapshot, v *view) {
	if p.head.refs > 0 {
		p.old = append(p.old, p.head)
	} else {
		p.head.view.Store(nil)
	}
	next.owner, next.number = p, p.head.number+1
	next.view.Store(v)
	p.head = next
	p.count.Store(next.count)
}

// limitMemory expires the snapshots that keep too many superseded pages in memory.
func (p *Pages) limitMemory() {
	p.measured = p.head.written
	newer, kept := p.head, int64(0)
	for i, s := range slices.Backward(p.old) {
		// What s holds beyond the next newer snapshot: at most all its recent pages, and between two checkpoints
		// at most what was written in between.
		v := s.view.Load()
		own := int64(v.recent.size)
		if v.table == newer.view.Load().table {
			own = min(own, newer.written-s.written)
		}
		// The newest is spared, so that one huge transaction doesn't expire the readers that began just after it.
		if kept += own; kept > int64(p.limits.memory) && newer != p.head {
			p.expireThrough(i)
			return
		}
		newer = s
	}
}

// expireThrough expires p.old[i] and all that are older.
func (p *Pages) expireThrough(i int) {
	for _, s := range p.old[:i+1] {
		s.view.Store(nil)
	}
	p.old, p.expired = slices.Delete(p.old, 0, i+1), p.expired+i+1
}

// Dirty returns how many bytes a checkpoint would save from memory.
func (p *Pages) Dirty() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.head.view.Load()
	return (v.recent.size + v.compact.pages) * pages.Size
}

// Rest releases the descriptor, the caches and the spare disk of an idle strand. Any use wakes it.
func (p *Pages) Rest() {
	if !p.writer.TryLock() {
		return
	}
	defer p.writer.Unlock()
	p.mu.Lock()
	p.superseded = nil
	p.mu.Unlock()
	p.saved.head.forget()
	p.saved.staged.forget()
	if p.stage == nil {
		if p.file.written {
			p.reclaim(true)
		}
		// Nothing unsynced is at stake.
		_ = p.file.release(false)
	}
}

// Linger is Rest, except that the pages from [Snapshot.ReadAndKeep] stay, unless they have been changed since. It returns their size.
func (p *Pages) Linger() (bytes int) {
	p.mu.Lock()
	v := p.head.view.Load()
	p.mu.Unlock()
	kept := v.table.kept.Load()
	p.Rest()
	return v.forgetChanged(kept)
}

// forgetChanged has the table keep those of some pages that the view has not changed, and returns their size.
func (v *view) forgetChanged(kept *recent) (bytes int) {
	if kept == nil {
		return 0
	}
	var current recent
	kept.root.each(func(n uint32, page *pages.Page) {
		if v.recent.get(n) == nil {
			current = current.with(n, page, math.MaxUint64) // a version that no later page is added with
		}
	})
	v.table.kept.Store(&current)
	return current.size * pages.Size
}

// Shrink releases the spare disk of a strand that may be in use, since the disk is short of space or much has been deleted.
func (p *Pages) Shrink() {
	p.writer.Lock()
	defer p.writer.Unlock()
	if p.stage == nil {
		p.reclaim(false)
		p.store.measureAgain()
	}
}

// Allocated returns the disk that the file takes, or 0 if none could be given back.
func (p *Pages) Allocated() int64 {
	info, err := p.file.stat()
	if err != nil {
		return 0
	}
	return allocated(info)
}

// reclaim gives free slots back to the file system, unless the disk is roomy and the strand may need them soon.
func (p *Pages) reclaim(roomy bool) {
	if p.root.inDoubt {
		return
	}
	// Snapshots may have been released since the free slots were worked out.
	if p.file.busy = nil; p.findFreeSlots() == nil {
		keep := 0
		if roomy {
			keep = p.limits.spare + p.file.busy.count()/4
		}
		_ = p.file.punchFree(keep) // the file is merely larger than it need be if this fails
	}
}

func (p *Pages) close() error {
	p.writer.Lock()
	defer p.writer.Unlock()
	return p.file.release(true)
}
