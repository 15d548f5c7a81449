package ledger

import (
	"slices"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Line is a history as far as it has got.
type Line struct {
	History, Position uint64
	Forgettings       roster.Forgettings
	// Joined is as in [Queue], for the device that asks. Only an inherited horizon needs it.
	Joined uint64
}

// Place returns [Facts.MadeAfter] for a transaction. It returns false for a queued write from below level 4, which needs [Queue.Place].
func (l Line) Place(tx *wire.Transaction, queued bool) (madeAfter uint64, ok bool) {
	m := tx.GetMadeAfter()
	if m == nil {
		return Present, !queued
	}
	if m.GetHistory() == l.History && m.GetPosition() <= l.Position { // a higher one is of commits that a rollback has lost
		madeAfter = m.GetPosition()
	}
	// A rollback that the device hasn't noticed may have given a forgetting a position that it had heard of before. So only a mark
	// shows that a write follows one. Nobody had the mark of an inherited one at its position, so there other proof will do.
	for _, f := range slices.Backward(l.Forgettings) {
		switch {
		case f.Position == 0 || slices.Contains(m.GetForgettings(), f.Mark()):
			return max(madeAfter, f.Position), true
		case !f.Inherited || !f.IsShownBy(madeAfter) && l.Joined < f.Position && !isDatedSince(tx, f):
			madeAfter = min(madeAfter, f.Position-1)
		}
	}
	return madeAfter, true
}

// isDatedSince goes by a time of the strand's that a device of level 4 had heard before it queued the write.
// With a wait, the date is by the device's own clock, which shows nothing.
func isDatedSince(tx *wire.Transaction, f roster.Forgetting) bool {
	return tx.GetWaitedMs() == 0 && tx.GetQueuedMs()/1000 >= f.SpentBy
}

// Queue is what the leader remembers of the outbox of a device below level 4.
//
// Such a device gives one position with each write: the later of the last that it knew when it queued the write, and that of its
// own last queued commit. Where the second may hide the first, the write is known only to be no older than the one before it.
type Queue struct {
	LatestCommit uint64
	// NextMadeAfter is a position that had committed before its next write was queued, or [Present] if none has been judged at this level.
	NextMadeAfter uint64
	// Joined is the position of the device's admission, which none of its writes came before.
	Joined uint64
	// Forked is the highest position that a device can have kept from another history, where it may have made commits that this one lacks.
	// Position is the strand's. A higher one is of commits that a rollback has lost.
	Forked, Position uint64
}

// Place is [Line.Place] for that device's next write. isLast says that it had no other when it sent this one, and next is the new NextMadeAfter.
//
// A rollback may have given a forgetting a position that the device had heard of before, and it sends no mark. Its date is no
// better, since level 3 moves that on in a machine that has been paused. So it follows none since its admission, except by a leap.
func (q Queue) Place(tx *wire.Transaction, isLast bool, forgettings roster.Forgettings) (madeAfter, next uint64) {
	madeAfter, next = q.byPosition(tx, isLast && !q.MayPrecedeLeap(tx, forgettings.Horizon()))
	for _, f := range forgettings {
		if madeAfter != Present && f.Position > q.Joined && !f.IsShownBy(madeAfter) {
			madeAfter = min(madeAfter, f.Position-1)
		}
	}
	return madeAfter, next
}

// MayPrecedeLeap returns [Facts.MayPrecedeLeap] for that device's next write.
//
// The row tells the device's own commit from a position that it has heard of, but a rollback loses the row with the commit. So the
// device gets no commit beyond the leap until it shows that it had heard of that. Its writes go in order, so none from before is then left.
func (q Queue) MayPrecedeLeap(tx *wire.Transaction, horizon roster.Forgetting) bool {
	madeAfter, _ := q.byPosition(tx, false)
	return madeAfter < horizon.LeaptTo && q.Joined < min(horizon.Position, horizon.LeaptTo)
}

func (q Queue) byPosition(tx *wire.Transaction, isLast bool) (madeAfter, next uint64) {
	if tx.GetUnknownFrom() == 0 { // a cancellation gives no position
		return q.NextMadeAfter, q.NextMadeAfter
	}
	known := tx.GetUnknownFrom() - 1
	switch {
	case known > max(q.LatestCommit, q.Forked) && known <= q.Position:
		madeAfter = known
	case q.NextMadeAfter != Present:
		madeAfter = min(known, q.NextMadeAfter)
	case known > q.Forked && known <= q.Position: // a leader of level 3 may have begun this backlog, and noted nothing of it
		madeAfter = min(known, q.Joined)
	}
	if isLast {
		return madeAfter, min(known, q.Position)
	}
	return madeAfter, madeAfter
}

// ForeignFile is a restored file that may hold commits which the strand lacks.
type ForeignFile struct {
	// Restore is the position of its restore.
	Restore uint64
	// Reach is the last position of another history that it may hold, or [Present] if it doesn't say.
	Reach uint64
}

// MayHold reports whether the file may have a commit of a transaction that has no verdict in this history.
// One that doesn't say what it holds counts only against a write that is known to have committed somewhere.
func (file ForeignFile) MayHold(tx *wire.Transaction, madeAfter uint64) bool {
	if madeAfter != Present && madeAfter >= file.Restore || tx.GetAfterRestore() >= file.Restore {
		return false
	}
	hasCommitted := tx.GetCommittedAt() != 0 && tx.GetCommittedAt() <= file.Reach
	return hasCommitted || file.Reach != Present && madeAfter < file.Reach
}
