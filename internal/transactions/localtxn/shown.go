package localtxn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A rejection, and a transaction that writes nothing, are reads of the state that they name. The leader's is usually ahead of
// the replica, and the device's next stale read must not go back behind it.

// PlaceFailure leaves a failure its position only if the replica has that state, or gets it in a moment, or has just woken.
// The verdict stands either way.
func (m *Manager) PlaceFailure(ctx context.Context, r txn.Receipt, err error) txn.Receipt {
	// A position isn't worth slowing a device that sends one write after another.
	now := time.Now()
	last := m.placed.Swap(&now)
	busy := last != nil && now.Sub(*last) < waitingSpell
	if r.FailedAt == 0 || m.strand.KeepsNoCopy() {
		if m.kept.Any() && m.kept.live().Kept().Position < r.FailedAt {
			r.FailedAt = 0
		}
		return r
	}
	isConflict, isWoken := errors.Is(err, failure.Conflict), m.feed.JustWoken()
	// After a conflict it is the next attempt that waits. A phone that woke only to pay would fetch all that it has slept through.
	if m.replica.State().Position < r.FailedAt && !busy && !isConflict && !m.behind() && !isWoken {
		m.feed.Need(r.Index)
		m.reader.WaitBriefly(ctx, OwnWritesWait, r.Index)
	}
	if m.shows(ctx, r.FailedAt) {
		return r
	}
	// As after a commit, the next stale read waits for that state, or says that it lacks it.
	if isOwn := !isConflict && m.strand.Own.Acknowledge(ctx, r.Index); !isOwn || !isWoken {
		r.FailedAt = 0
	}
	return r
}

// AwaitShown returns once the replica has the state on which a transaction with no writes was found to hold.
func (m *Manager) AwaitShown(ctx context.Context, began time.Time, r txn.Receipt) error {
	if m.strand.KeepsNoCopy() {
		return m.kept.Reach(ctx, r.Position)
	} else if m.shows(ctx, r.Position) {
		return nil
	}
	reading, err := m.reader.freshAt(ctx, began, r.Index)
	if err == nil {
		reading.Release()
	}
	return err
}

// shows reports whether no later read of the replica can be below a position, even after a crash.
func (m *Manager) shows(ctx context.Context, position uint64) bool {
	if m.replica.State().Position < position {
		return false
	}
	snapshot, err := m.reader.Show(ctx, txn.Stale)
	if err != nil {
		return false
	}
	defer snapshot.Release()
	return snapshot.Position >= position
}
