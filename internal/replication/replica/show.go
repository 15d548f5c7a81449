package replica

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
)

var errUnsynced = failure.New(failure.CatchingUp, "this device's disk has failed to sync the strand's last commit, and an older state could "+
	"take back what was shown. Check the disk, or read remotely")

// Show returns the newest snapshot that a restart is sure to reach, so that positions never move backwards.
// It waits for the disk to make index safe, but if ctx ends first it returns what is safe already.
// The caller must Release it.
func (r *Replica) Show(ctx context.Context, index uint64) (Snapshot, error) {
	r.touch()
	reached := func() bool { return r.SafeIndex() >= index || !r.State().Usable() }
	if !reached() {
		// Syncing only when a state is about to be seen keeps the disk off the path of commits that nobody reads.
		r.securing.Kick()
		_ = r.secured.Until(ctx, reached) // a full or hung disk must not stop stale reads
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.safe.Snapshot == nil && r.log.Showable() < r.State().Index {
		return Snapshot{}, errUnsynced
	}
	if r.safe.Snapshot == nil || !r.State().Usable() || r.safe.Abandoned() {
		return Snapshot{}, ErrCopying
	}
	r.safe.Retain()
	return r.safe, nil
}

// SafeIndex is that of the newest snapshot that can have been shown.
func (r *Replica) SafeIndex() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.safe.State == nil {
		return 0
	}
	return r.safe.Index
}

func (r *Replica) secureHead() {
	defer r.secured.Broadcast()
	head, err := r.head()
	if err != nil {
		return
	}
	if err := r.sync(head.Index); err != nil {
		r.Logger.Warn("new commits can't be shown", "error", err)
		head.Release()
		return
	}
	r.setSafe(head)
}

// setSafe takes over a snapshot, unless a newer one is safe already.
func (r *Replica) setSafe(s Snapshot) {
	if s.Snapshot != nil {
		s.Park()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.State == nil || s.lineage == r.State().lineage && (r.safe.State == nil || r.safe.lineage != s.lineage || s.Index >= r.safe.Index) {
		r.safe, s = s, r.safe
	}
	if s.Snapshot != nil {
		s.ReleaseParked()
	}
}

// sync makes sure that a restart will replay the log up to index.
func (r *Replica) sync(index uint64) error {
	if index <= r.checkpointed.Load() {
		return nil
	}
	return r.log.Secure(index)
}
