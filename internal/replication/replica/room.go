package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/sql/engine"
)

// room is what a replica knows of the disk that it takes and needs.
type room struct {
	freePages atomic.Uint32
	// savedBytes is how many were in use at the last checkpoint.
	savedBytes atomic.Int64
	// unsavedBytes is what the disk has been told to expect of the next.
	unsavedBytes atomic.Int64
	// transientBytes is what the disk has been told of the log and the dirty pages, and dirtyBytes of those pages alone.
	transientBytes, dirtyBytes atomic.Int64
	// refusal is the last of entries for which the disk had no room.
	refusal atomic.Pointer[refusal]
	// backlogBytes counts the entries that the replica has taken since it was last level with its source.
	backlogBytes atomic.Int64
}

type refusal struct {
	growth int64
	at     time.Time
}

// UsedBytes is the size of the pages that are not free, which alone take disk.
func (r *Replica) UsedBytes() int64 {
	count := r.pages.Count()
	return int64(count-min(r.freePages.Load(), count)) * pages.Size
}

// noteUnsaved tells the disk about how much the next checkpoint will take for good. The log may hold those pages in far less.
func (r *Replica) noteUnsaved() {
	dirty := int64(r.pages.Dirty())
	r.setUnsaved(min(max(r.UsedBytes()-r.savedBytes.Load(), 0), dirty))
	r.setTransient(dirty, int64(r.log.State().GetBytes()))
}

func (r *Replica) setTransient(dirty, log int64) {
	r.Disk.AddTransient(dirty + log - r.transientBytes.Swap(dirty+log))
	r.Disk.AddDirty(dirty - r.dirtyBytes.Swap(dirty))
}

// pressed reports whether the strands in use hold more log and dirty pages than the disk can spare.
func (r *Replica) pressed() bool { return r.Disk.Pressed(r.UsedBytes()) }

func (r *Replica) setUnsaved(bytes int64) { r.Disk.AddUnsaved(bytes - r.unsavedBytes.Swap(bytes)) }

func (r *Replica) noteFreePages(src pages.Source) { r.freePages.Store(engine.FreePages(src)) }

// Full reports whether the replica must take no more entries for now, for want of disk or of a host's quota.
func (r *Replica) Full() bool { return r.DiskFull() || r.Quota.Over(r.Strand) }

// DiskFull is [Replica.Full] for the disk alone. A refusal lapses, since a copy of a later state may need less.
func (r *Replica) DiskFull() bool {
	last := r.refusal.Load()
	return r.Disk.FullFor(r.UsedBytes()) || last != nil && time.Since(last.at) < timing.OutageRetry && !r.Disk.Holds(last.growth)
}

// Takes reports whether there is room for what entries would make of the replica. If not, it is Full.
func (r *Replica) Takes(entries []*raftpb.Entry) bool {
	if r.Disk.FullFor(r.UsedBytes()) {
		return false
	}
	size := int64(r.pages.Count()) * pages.Size
	next := size
	if most := int64(len(entries)) * pages.MaxChanged * pages.Size; !r.Disk.Holds(most) || r.Quota.Room(r.Strand)-size < most {
		count, _ := measure(entries)
		next = max(size, int64(count)*pages.Size)
	}
	if !r.Disk.Holds(next - size) {
		r.refusal.Store(&refusal{next - size, time.Now()})
		return false
	}
	r.refusal.Store(nil)
	return r.Quota.Takes(r.Strand, next)
}

// HasTurn reports whether the replica may take entries. If it is behind, and a short disk is lent
// to other strands that are catching up, it must wait its turn as a copy does. No commit waits for such entries.
func (r *Replica) HasTurn(entries []*raftpb.Entry, behind bool) bool {
	if !behind {
		if r.backlogBytes.Swap(0) > minLogBytes {
			r.pages.Repay()
		}
		return true
	}
	taken := r.backlogBytes.Load()
	for _, e := range entries {
		taken += int64(store.EntrySize(e))
	}
	// Nothing says how much is to come, so it allows for a rewrite of the strand.
	used := r.UsedBytes()
	has := taken <= minLogBytes || r.pages.Borrow(used, store.LogCost(min(used+taken, pages.MaxDelta)))
	if !has {
		taken = 0
	}
	r.backlogBytes.Store(taken)
	return has
}

// maxLightPages bounds the pages that one entry may change in memory.
const maxLightPages = 64 << 20 / pages.Size

// isHeavy reports whether an entry's pages may take more memory than a phone has.
func isHeavy(e *raftpb.Entry) bool {
	_, changed := measure([]*raftpb.Entry{e})
	return changed > maxLightPages
}

// measure returns the most pages that any of the entries leaves, and that any changes. It leaves damage to whoever applies them.
func measure(entries []*raftpb.Entry) (count uint32, changed int) {
	for _, e := range entries {
		if batch, err := batchOf(e); batch != nil && err == nil {
			leaves, changes := pages.Measure(batch.GetDelta())
			count, changed = max(count, leaves), max(changed, changes)
		}
	}
	return count, changed
}
