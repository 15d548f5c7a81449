package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/sql/engine"
)

// Follow stores and applies the next committed entries, on a device that could copy the pages instead.
// It fails with [pages.ErrHeavy] at an entry that neither its memory nor its disk is sure to hold, and keeps those before.
func (r *Replica) Follow(entries []*raftpb.Entry) error {
	for len(entries) > 0 {
		light := slices.IndexFunc(entries, isHeavy)
		if light < 0 {
			light = len(entries)
		}
		var err error
		if light == 0 {
			err = r.followHeavy(entries[0])
		} else if err = r.log.AppendCommitted(entries[:light]); err == nil { // so that whatever a reader has seen is replayed after a crash
			err = r.Apply(entries[:light])
		} else {
			r.Logger.Warn("the feed could not be stored", "error", err)
		}
		if err != nil {
			return err
		}
		entries = entries[max(light, 1):]
	}
	return nil
}

// followHeavy stores an entry as not yet committed, so that no start must apply it. Its saved pages then say that it is.
func (r *Replica) followHeavy(e *raftpb.Entry) error {
	if err := r.readyToApply(); err != nil {
		return err
	}
	r.touch()
	defer r.advanced.Broadcast()
	head := r.pages.Head()
	defer head.Release()
	s := new(r.stepFrom(r.State(), head))
	next, err := r.effectOf(s, e, maxLightPages)
	if !errors.Is(err, pages.ErrHeavy) {
		return cmp.Or(r.Damage(err), pages.ErrHeavy) // it is skipped, and a copy gets past it too
	}
	if _, fits := r.openHeavy(s, e); !fits {
		return pages.ErrHeavy
	}
	r.Waiting()
	if err := r.log.appendNew([]*raftpb.Entry{e}, &raftpb.HardState{Commit: new(s.state.Index)}); err != nil {
		return err
	}
	if !r.saveHeavy(s, next, e) {
		return pages.ErrHeavy
	}
	r.noteApplied()
	return nil
}

// openHeavy also reports whether the disk has room for the entry's pages.
func (r *Replica) openHeavy(s *step, e *raftpb.Entry) (_ pages.Decoder, fits bool) {
	batch, _ := batchOf(e) // it has just been read
	delta, err := pages.Open(s, batch.GetDelta())
	return delta, err == nil && r.Disk.Holds(delta.MostBytes())
}

// saveHeavy applies an entry of very many pages by writing them straight to the disk. A voter can't refuse a committed
// entry, so one that its memory didn't hold would kill it at each start. s is empty, and next has the entry's index.
// If this fails, nothing has changed, and applying the entry in memory either works or finds the cause.
func (r *Replica) saveHeavy(s *step, next effect, e *raftpb.Entry) bool {
	delta, fits := r.openHeavy(s, e)
	if !fits {
		return false
	}
	batch, _ := batchOf(e) // it has just been read
	r.countBatch(&next, batch)
	var free uint32
	var divergence error
	build := func(ahead *store.Ahead) error {
		sum, err := delta.Stream(s.state.Checksum, ahead.Scratch(), ahead.Write)
		if err = judgeDecoding(batch, sum, err); err != nil {
			return err
		}
		if free = engine.FreePages(ahead); batch.GetRosterChanged() {
			return r.loadRoster(&next.state, ahead, batch.GetRosterIds())
		}
		return nil
	}
	err := r.pages.AdvanceSaved(next.state.Mark, delta.Count, build, func(advance func()) {
		r.log.AssumeCommitted(next.state.Index)
		r.freePages.Store(free)
		r.Quota.Grew(r.Strand, int64(delta.Count)*pages.Size)
		s.add(next)
		s.saved = delta.Numbers
		divergence = r.publish(s, advance)
	})
	if err != nil {
		r.Logger.Warn("a large write could not go straight to the disk, so it is copied, or applied in memory if it fits there", "error", err)
		return false
	}
	r.heavy.Store(true) // so that the upkeep trims the log, and gives the scratch space back
	if r.announceDivergence(divergence); batch.GetRosterChanged() {
		r.Changed()
	}
	return true
}

// errTooHeavy leaves a committed entry unapplied. That stops its strand on this device, where applying it would stop them all.
var errTooHeavy = fmt.Errorf("a large write fits neither on this device's disk nor in its memory: %w", store.ErrFull)

// leastHeavyBytes is taken for granted. A limit of memory that leaves less is more likely a wish than a cap.
const leastHeavyBytes = 2 * maxLightPages * pages.Size

// checkMemory fails unless half of the process's memory can hold a heavy entry's pages. The blank pages of a deletion
// take none, and that is how a short disk is freed, so a doubtful entry is decoded once just to count the others.
func (r *Replica) checkMemory(s *step, e *raftpb.Entry) error {
	batch, _ := batchOf(e) // it has just been read
	budget := max(r.Memory/2, leastHeavyBytes)
	delta, err := pages.Open(s, batch.GetDelta())
	if err != nil || r.Memory == 0 || delta.MostBytes() <= budget {
		return nil // applying it judges any error
	}
	held := &countedPages{left: budget / pages.Size}
	_, err = delta.Stream(s.state.Checksum, held, func(_ uint32, page *pages.Page) error {
		if *page == *pages.Blank {
			return nil
		}
		return held.take()
	})
	if errors.Is(err, errTooHeavy) {
		return err
	}
	return nil
}

// countedPages is a [pages.Scratch] in memory that fails once its allowance has run out.
type countedPages struct {
	pages []*pages.Page
	left  int64
}

func (c *countedPages) take() error {
	if c.left == 0 {
		return errTooHeavy
	}
	c.left--
	return nil
}

func (c *countedPages) Append(page *pages.Page) error {
	c.pages = append(c.pages, new(*page))
	return c.take()
}

func (c *countedPages) Count() uint32 { return uint32(len(c.pages)) }

func (c *countedPages) Read(n uint32, dst *pages.Page) error {
	*dst = *c.pages[n]
	return nil
}
