package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/sql/engine"
)

// saveHeavy applies an entry of very many pages by writing them straight to the disk. A voter can't refuse a committed
// entry, so one that its memory didn't hold would kill it at each start. s is empty, and next has the entry's index.
// If this fails, nothing has changed, and applying the entry in memory either works or finds the cause.
func (r *Replica) saveHeavy(s *step, next effect, e *raftpb.Entry) bool {
	batch, _ := batchOf(e) // it has just been read
	delta, err := pages.Open(s, batch.GetDelta())
	if err != nil || !r.Disk.Holds(delta.MostBytes()) {
		return false
	}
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
	err = r.pages.AdvanceSaved(next.state.Mark, delta.Count, build, func(advance func()) {
		r.freePages.Store(free)
		r.Quota.Grew(r.Strand, int64(delta.Count)*pages.Size)
		s.add(next)
		s.saved = delta.Numbers
		divergence = r.publish(s, advance)
	})
	if err != nil {
		r.Logger.Warn("a large write could not go straight to the disk, so it is applied in memory if it fits there", "error", err)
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
