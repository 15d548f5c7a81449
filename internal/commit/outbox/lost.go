package outbox

import (
	"errors"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
)

// Voters that were rolled back unnoticed may have lost writes that the outbox shows as committed, and a replica that
// never had those can't tell. So each message names the latest of them, and a leader that lacks it refuses the message.

// isCommittedInOrder leaves out a former membership's writes. They can't be sent again, and the leader keeps no verdict for
// one that had committed only under its key.
func isCommittedInOrder(w *wire.QueuedWrite) bool {
	return w.GetOrdered() && !w.GetFormer() && w.GetVerdict() != nil && w.GetVerdict().GetFailure() == nil
}

// committedBefore names the last write that committed before an entry, or a later one that has been dismissed. It may be nil.
// The caller holds o.writing.
func (o *Outbox) committedBefore(ordinal uint64) (_ *wire.TransactionId, err error) {
	var last *wire.QueuedWrite
	if i, _ := slices.BinarySearch(o.committed, ordinal); i > 0 {
		last, err = o.load(o.committed[i-1])
	}
	for _, d := range o.dismissals().traces {
		if o.canBeAskedFor(d) && positionOf(d) > last.GetVerdict().GetPosition() && (last == nil || last.GetVerdict().GetPosition() != 0) {
			last = d.GetWrite()
		}
	}
	if last == nil {
		return nil, err
	}
	return idOf(last).onWire(), err
}

// canBeAskedFor reports whether a strand that has a trace's commit has its verdict too.
func (o *Outbox) canBeAskedFor(d *wire.DismissedWrite) bool {
	return stands(d) && d.GetWrite().GetOrdered() && (o.JoinedAt == nil || positionOf(d) > o.JoinedAt())
}

// Confirm has the leader asked whether the strand still has the writes that committed.
func (o *Outbox) Confirm() {
	o.unconfirmed.Store(true)
	o.Kick()
}

// confirm sends the id of the last write that committed, as following itself. That can't run: it has a verdict
// already, or is refused. There is no need if another write is about to name it.
func (o *Outbox) confirm() (err error) {
	defer func() {
		if err != nil {
			o.unconfirmed.Store(true)
		}
	}()
	var last *wire.TransactionId
	task.Locked(o.writing, func() {
		if o.held == 0 && o.unconfirmed.Swap(false) && len(o.waiting) == 0 {
			last, err = o.committedBefore(o.ordinal + 1)
		}
	})
	if last == nil || err != nil {
		return err
	}
	_, err = o.Courier.Deliver(o.ctx, &wire.Submit{
		Incarnation: last.GetIncarnation(), Floor: last.GetSequence(), Ordered: true,
		Transactions: []*wire.Transaction{{Sequence: last.GetSequence(), After: last}},
	})
	return err
}

func (o *Outbox) sendLostAgain() error {
	if err := o.relistLost(); err != nil {
		return err
	}
	o.Logger.Warn("the strand has lost queued writes that had committed; they are being sent again, but for those that were dismissed")
	resume, err := o.recheck(0, true)
	resume()
	return err
}

// rolledBack stands for the history that a rollback has ended, which has no name and which no other holds.
const rolledBack = math.MaxUint64

// relistLost finds the dismissed writes that a rollback has taken. Those are the latest, so it asks until one is there.
func (o *Outbox) relistLost() error {
	m := Move{Left: rolledBack, Shared: math.MaxUint64, Holds: func(uint64) uint64 { return 0 }}
	task.Locked(o.writing, func() { o.outdated = o.held > 0 })
	for _, d := range slices.Backward(o.dismissals().where(o.canBeAskedFor)) {
		verdict, err := o.lookUpID(o.ctx, idOf(d.GetWrite()))
		if err != nil && !errors.Is(err, failure.Conflict) {
			return err
		}
		if err == nil && !verdict.GetFailure().Is(failure.Rejected) { // which it is if later writes have passed it over
			break
		}
		m.Shared = positionOf(d) - 1
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	if o.outdated { // the answers may be another history's
		return nil
	}
	batch := o.Disk.NewBatch()
	traces := o.revise(batch)
	traces.move(m)
	if err := batch.Commit(true); err != nil {
		return err
	}
	traces.show()
	o.changed.Broadcast()
	return nil
}
