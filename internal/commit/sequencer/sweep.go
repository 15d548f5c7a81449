package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
)

// The leader deletes its own rows, of large results and of staged chunks, in steps. Any number of them may be waiting,
// and a batch that changed more pages than a delta can hold would never commit.

const (
	// sweepPages is how many pages a batch may have changed for a sweep to go on. The largest write still fits beside that.
	sweepPages = 8 << 20 / pages.Size
	// joinSweepPages lets a join's batch delete all the results that are kept.
	joinSweepPages = 2 * maxLargeResultBytes / pages.Size
)

// sweep deletes what is no longer needed, until the open batch has changed so many pages. A job may be running.
func (h *head) sweep(running *job, maxPages int) error {
	if err := h.findLeftovers(running); err != nil {
		return err
	}
	if err := h.scrub(0); err != nil {
		return err
	}
	for h.unswept = true; h.unswept && h.writer.Dirty() < maxPages; {
		deleted, err := h.sweepResult(0)
		if err == nil && !deleted {
			deleted, err = h.sweepChunk()
		}
		if err != nil {
			return err
		}
		h.unswept = deleted
	}
	return nil
}

// resumeSweep takes an unfinished sweep a step further between batches, and reports whether there was one.
func (h *head) resumeSweep() (bool, error) {
	if !h.unswept && h.memory.scrub.resting() || h.open != nil {
		return false, nil
	}
	if err := h.openBatch(time.Now()); err != nil {
		return false, err
	}
	return true, h.sweep(nil, sweepPages)
}

// sweepForJoiner keeps a new device from copying the results of calls that have ended, which may hold deleted rows,
// the bytes of writes that will never run, and what an earlier release has left of deleted rows.
func (h *head) sweepForJoiner(j *job) error {
	h.large.endedBy = h.open.now.Add(-awaitedFor)
	if err := h.sweep(j, joinSweepPages); err != nil {
		return err
	}
	return h.scrub(joinSweepPages)
}
