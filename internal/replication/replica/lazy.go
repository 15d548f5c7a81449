package replica

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
)

// Nobody reads most of the replicas that a host holds as a follower. For an ordinary small entry it advances only the
// state, by what the batch says of itself, and decodes the pages later: when a snapshot is wanted, or when enough have
// gathered. It then reads each page once for all of them, and meanwhile holds none in memory.
//
// Every snapshot is taken after catching up, so nothing that is shown or saved has gone unchecked against the leader's
// checksum. The entries stay in the log, which is trimmed only up to a checkpoint.

const (
	maxPostponed = 64
	// A postponed entry changes at most lazyPages, so that catching up is short.
	lazyPages = 32
)

type laziness struct {
	// postponed counts the entries by which the pages are behind the state. It changes under the replica's lock.
	postponed atomic.Int32
	// wanting counts those who wait for the pages. No more entries are postponed meanwhile.
	wanting  atomic.Int32
	decoding task.LongLock
}

// ApplyLazily is Apply for a device whose pages may not be needed for a long time.
func (r *Replica) ApplyLazily(entries []*raftpb.Entry) error {
	rest, wasLevel := entries, r.postponed.Load() == 0
	for len(rest) > 0 && r.postpone(rest[0]) {
		rest = rest[1:]
	}
	if len(rest) < len(entries) {
		r.touch()
		r.advanced.Broadcast()
	}
	if len(rest) > 0 {
		return r.Apply(rest)
	}
	if wasLevel { // readers may catch the pages up so often that Apply is never reached
		r.noteApplied()
	}
	return nil
}

// mayPostpone is false for a leader, which has the pages already, and for one that makes leaps. The caller holds r.mu.
func (r *Replica) mayPostpone() bool {
	return len(r.prepared) == 0 && len(r.trails) == 0 && r.wanting.Load() == 0 && r.postponed.Load() < maxPostponed && r.State().Usable()
}

// postpone advances the state alone, unless an entry does more than change a few of the pages that there are.
func (r *Replica) postpone(e *raftpb.Entry) bool {
	var divergence error
	defer func() { r.announceDivergence(divergence) }()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.mayPostpone() || len(e.GetData()) > pages.Size {
		return false
	}
	next := effect{state: *r.State()}
	batch, err := batchOf(e)
	if err != nil || batch == nil || batch.GetRosterChanged() || !follows(e, batch, next.state.Index) || batch.GetBefore() != uint64(next.state.Checksum) {
		return false
	}
	if count, changed := pages.Measure(batch.GetDelta()); count != r.pages.Count() || changed > lazyPages {
		return false
	}
	next.state.Index, next.state.Term = e.GetIndex(), e.GetTerm()
	r.countBatch(&next, batch)
	s := step{state: next.state, points: []point{{next.state.Index, next.state.Checksum}}, tables: next.tables}
	divergence = r.lockedPublish(&s, func() { r.postponed.Add(1) })
	return true
}

// lockCaughtUp takes r.mu once the pages are level with the state, unless it fails.
func (r *Replica) lockCaughtUp() error {
	r.wanting.Add(1)
	defer r.wanting.Add(-1)
	for {
		r.mu.Lock()
		if r.postponed.Load() == 0 || r.State().Damaged {
			return nil
		}
		r.mu.Unlock()
		if err := r.CatchUp(); err != nil && !r.State().Damaged {
			return err
		}
	}
}

// CatchUp decodes the entries that were postponed. Only a caller that uses [Replica.Pages] needs to ask for that.
func (r *Replica) CatchUp() error {
	if r.postponed.Load() == 0 {
		return nil
	}
	if !r.decoding.TryLock() {
		r.Waiting()
		r.decoding.Lock()
	}
	defer r.decoding.Unlock()
	r.mu.Lock()
	goal, count, head := r.State(), r.postponed.Load(), r.pages.Head()
	r.mu.Unlock()
	defer head.Release()
	if count == 0 || goal.Damaged {
		return nil
	} else if head.Mark().Index+uint64(count) != goal.Index {
		return ErrCopying // pages have just been installed
	}
	changes, err := r.decodeUpTo(Snapshot{goal, head, r})
	if err != nil {
		return r.Damage(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.State().lineage != goal.lineage || !r.pages.AdvanceFrom(head, goal.Mark, changes.Changes) {
		return ErrCopying
	}
	if r.postponed.Add(-count); changes.Changes.Pages[0] != nil {
		r.noteFreePages(changes)
	}
	return nil
}

// decodeUpTo returns the pages of a snapshot whose state is ahead of them.
func (r *Replica) decodeUpTo(s Snapshot) (*pages.Overlay, error) {
	next := &pages.Overlay{Base: beforeChange{s}, Changes: pages.Changes{Count: s.Count(), Pages: map[uint32]*pages.Page{}}}
	for index := s.Snapshot.Mark().Index; index < s.Index; {
		entries, err := r.log.toApply(index, s.Index)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			batch, err := batchOf(e)
			if err != nil || batch == nil || !follows(e, batch, index) {
				return nil, damage(fmt.Errorf("the entry after %d is not the one that was applied", index))
			}
			changes, err := decodeBatch(next, batch, lazyPages)
			if err != nil {
				return nil, fmt.Errorf("apply entry %d: %w", e.GetIndex(), err)
			}
			next.Changes.Absorb(changes)
			index = e.GetIndex()
		}
	}
	return next, nil
}
