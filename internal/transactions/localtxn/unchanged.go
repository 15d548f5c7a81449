package localtxn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A fresh read whose answers are all shown at its end needn't wait for a replica that is behind a large write. It runs on
// the state that the replica has, and a voter says whether it would get the same. Only digests travel, since the link is
// what holds the replica up, and an answer that has changed may well hold that very write.

// readPatience is for how long the replica may lack a commit before reads stop waiting for it. It is longer than a
// transaction's, because the voters would otherwise run every reader's query whenever their feeds fall a little behind.
const readPatience = 400 * time.Millisecond

// oldRead is the state of such a read.
type oldRead struct {
	// needs is its read index, which it asked for at began.
	needs     uint64
	began     time.Time
	confirmed bool
	// explains says that it has run an EXPLAIN, whose bytecode a voter doesn't compare.
	explains bool
}

// beginOldRead gives the read the replica's state if that stays short of a read index, and reports whether it did.
func (t *transaction) beginOldRead(ctx context.Context, began time.Time, needs uint64) bool {
	m := t.manager
	if m.holds(needs) || !m.strand.Verified() || m.reachesForRead(ctx, needs) {
		return false
	}
	if t.reading = m.oldReading(ctx); t.reading == nil {
		return false
	}
	t.reading.Env.Stale, t.reading.LacksOwnWrites = false, false
	t.old = &oldRead{needs: needs, began: began}
	return true
}

// reachesForRead waits for the replica to hold an index, unless it still lacks one that an earlier read has waited for.
func (m *Manager) reachesForRead(ctx context.Context, index uint64) bool {
	m.feed.Need(index)
	if missed := m.readMissed.Load(); missed != nil && !m.holds(missed.index) && time.Since(missed.at) < longestRequest {
		return false
	}
	wait, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	if m.Reaches(wait, index) {
		return true
	}
	if ctx.Err() == nil {
		m.readMissed.Store(&miss{index, time.Now()})
	}
	return false
}

var errReadAgain = failure.New(failure.SnapshotExpired, "the replica has caught up since the read began: begin again")

// finishOldRead succeeds once a voter has confirmed the read. Beside that it waits for the replica as any fresh read
// would, so it fails no later than one, and the next attempt finds the replica current.
func (t *transaction) finishOldRead(ctx context.Context, succeeded bool) (txn.Receipt, error) {
	m, old := t.manager, t.old
	// A read of no table can only be meant to wait for the replica.
	checkable := succeeded && !old.explains && !t.local.Wrote() && !t.local.UsedPosition() && len(t.local.Tables()) > 0
	t.Handle.Release() // or its snapshot would keep all the pages that the wait replaces
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	confirmed := make(chan struct{})
	if checkable {
		record := t.local.Program(false)
		m.strand.Go(func() {
			if _, err := m.reader.remote.Run(waiting, record); err == nil {
				close(confirmed)
				stop()
			}
		})
	}
	current, err := m.reader.freshAt(waiting, old.began, old.needs)
	if err == nil {
		current.Release()
		err = errReadAgain
	}
	select {
	case <-confirmed:
		old.confirmed = true
		return txn.Receipt{Position: t.reading.Env.Position}, nil
	default:
		return txn.Receipt{Index: old.needs}, err
	}
}

// stamp names no state until the read is confirmed, since nothing of it is shown until then.
func (o *oldRead) stamp(r *Reading) txn.Stamp {
	if !o.confirmed {
		return txn.Stamp{}
	}
	return txn.Stamp{Position: r.Env.Position, Behind: true}
}
