package sequencer

import (
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/replica"
)

// A program's trial builds its indexes while others go on writing, and its second run takes them over: see [engine.IndexBuild].

func (h *head) beginIndexBuild(j *job) (err error) {
	j.tried.indexes, err = h.writer.BeginIndexBuild(j.program())
	if j.tried.indexes != nil {
		h.building = append(h.building, j)
	}
	return err
}

// keepIndexes follows a trial that has written.
func (t *trial) keepIndexes(committed replica.Snapshot, changes pages.Changes) {
	if t.indexes != nil {
		t.snapshot, changes.Pages = committed.Retain(), maps.Clone(changes.Pages)
		t.indexes.Keep(pages.Overlay{Base: committed, Changes: changes})
	}
}

// catchUpIndexes takes a step, and reports whether the job may go on. If not, others have a turn first.
func (h *head) catchUpIndexes(j *job) (ready bool, err error) {
	if j.tried.indexes == nil {
		return true, nil
	}
	if ready, err = j.tried.indexes.CatchUp(); !ready && err == nil {
		h.holdDuring(j, func() {})
	}
	return ready, err
}

// isGone reports whether a job that isn't running has been judged or refused.
func (h *head) isGone(j *job) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.queue.queued[j.id()] != j
}

func (h *head) closeIndexBuilds(ended func(*job) bool) {
	h.building = slices.DeleteFunc(h.building, func(j *job) bool {
		if !ended(j) {
			return false
		}
		j.tried.indexes.Close()
		if j.tried.snapshot != nil {
			j.tried.snapshot.Release()
		}
		return true
	})
}
