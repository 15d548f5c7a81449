package sequencer

import (
	"cmp"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/trust/roster"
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
	if err := cmp.Or(h.sweepKeys(), h.clearParked()); err != nil {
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

func (h *head) hasUpkeep() bool {
	return h.unswept || !h.memory.scrub.resting() || !h.memory.keySweep.resting() || h.mayClearParked()
}

// resumeSweep takes an unfinished sweep a step further between batches, and reports whether there was one.
func (h *head) resumeSweep() (bool, error) {
	if !h.hasUpkeep() || h.open != nil {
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
	maxPages := joinSweepPages
	if h.open.recorded { // whose record holds all that is deleted
		maxPages = 4 * sweepPages
	}
	h.large.endedBy = h.open.now.Add(-awaitedFor)
	if err := h.sweep(j, maxPages); err != nil {
		return err
	}
	return h.scrub(maxPages)
}

// errSweepFirst undoes a join that would succeed, since nobody else may set a sweep off.
var errSweepFirst = errors.New("the join must wait for a sweep")

// hasMuchToSweepFor reports whether a job is a join whose sweep might not fit in one batch, or in its record.
func (h *head) hasMuchToSweepFor(j *job) (bool, error) {
	if isJoin := roster.IsRedeem(j.tx.GetOp()); !isJoin || !h.open.recorded || h.hasParked() {
		return isJoin && h.hasParked(), nil
	}
	err := h.countResults()
	return h.large.bytes > sweepPages*pages.Size && !h.large.oldestAt.After(h.open.now.Add(-awaitedFor)), err
}

// sweepBeforeJoiner takes a step of that sweep, and holds the join until the step has committed.
func (h *head) sweepBeforeJoiner(j *job) error {
	h.large.endedBy = h.open.now.Add(-awaitedFor)
	if err := h.sweep(j, sweepPages); err != nil {
		return err
	}
	landed := h.open.whenLanded()
	h.holdDuring(j, func() {
		select {
		case <-landed:
		case <-h.ctx.Done():
		}
	})
	return nil
}
