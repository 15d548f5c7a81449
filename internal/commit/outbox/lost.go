package outbox

import (
	"slices"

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

// committedBefore names the last write that committed before an entry, or is nil. The caller holds o.writing.
func (o *Outbox) committedBefore(ordinal uint64) (*wire.TransactionId, error) {
	i, _ := slices.BinarySearch(o.committed, ordinal)
	if i == 0 {
		return nil, nil //nolint:nilnil // the first write follows none
	}
	w, err := o.load(o.committed[i-1])
	return &wire.TransactionId{Incarnation: w.GetIncarnation(), Sequence: w.GetTransaction().GetSequence()}, err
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
		if o.unconfirmed.Swap(false) && len(o.waiting) == 0 && o.held == 0 {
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
	o.Logger.Warn("the strand has lost queued writes that had committed; they are being sent again")
	resume, err := o.Recheck(0)
	resume()
	return err
}
