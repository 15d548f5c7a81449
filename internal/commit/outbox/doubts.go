package outbox

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// Settle takes over a transaction whose outcome is unknown. The leader will say that it committed, or see to it that
// it never does. If it has a key, an earlier attempt's outcome is its own.
// It returns the transaction's ticket, also if it fails because the disk can't take the entry now. The outbox then records
// that later, unless it is closed first, and the ticket works either way.
func (o *Outbox) Settle(ctx context.Context, id ID, tx *wire.Transaction) (string, error) {
	doubt := doubtOf(id, tx)
	doubt.ChangesMembers = tx.GetOp() != nil
	doubt.TicketTail = o.tailFor(doubt)
	o.noteOrigin(doubt.GetTransaction())
	if err := o.takeOver(ctx, doubt); err != nil {
		return ticketOf(doubt) + unrecordedMark, err
	}
	return ticketOf(doubt), nil
}

func (o *Outbox) takeOver(ctx context.Context, doubt *wire.QueuedWrite) error {
	o.repeats.follow(doubt)
	o.mu.Lock()
	o.incarnations[doubt.GetIncarnation()] = true
	o.unrecorded = append(o.unrecorded, doubt) // the device bounds its transactions that have no verdict
	o.mu.Unlock()
	err := o.change(ctx, func(begin func() error) error {
		// The caller's giving up is the usual cause of a doubt, and no reason to leave it unrecorded.
		if err := begin(); err != nil && err != context.Cause(ctx) { //nolint:errorlint // any failure with its code would match
			return err
		}
		return o.recordDoubts()
	})
	if errors.Is(err, kv.ErrClosed) { // the write must not outlast the call now, since another may open the same records
		return o.recordLastDoubts()
	} else if err != nil {
		o.sender.Kick()
	}
	return err
}

func doubtOf(id ID, tx *wire.Transaction) *wire.QueuedWrite {
	doubt := &wire.QueuedWrite{Incarnation: id.Incarnation, Transaction: cancellationOf(&wire.QueuedWrite{Transaction: tx})}
	doubt.Transaction.Sequence = id.Sequence
	return doubt
}

// settleUnrecorded is Settle for a transaction that the outbox may have after all.
func (o *Outbox) settleUnrecorded(ctx context.Context, doubt *wire.QueuedWrite) error {
	id := idOf(doubt)
	if _, known, err := o.withID(id); known != nil || err != nil {
		return err
	}
	return o.change(ctx, func(begin func() error) error {
		if err := begin(); err != nil {
			return err
		}
		if err := o.recordDoubts(); err != nil {
			return err
		}
		if _, known, err := o.withID(id); known != nil || err != nil {
			return err
		}
		o.repeats.follow(doubt)
		return o.insert(doubt)
	})
}

func (o *Outbox) unrecordedDoubts() []*wire.QueuedWrite {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.unrecorded)
}

// recordDoubts reads nothing, so that only a disk that takes no writes can fail it. The caller holds o.writing.
func (o *Outbox) recordDoubts() error {
	for _, doubt := range o.unrecordedDoubts() {
		if err := o.insert(doubt); err != nil {
			return err
		}
		o.mu.Lock()
		o.unrecorded = slices.Delete(o.unrecorded, 0, 1)
		o.mu.Unlock()
	}
	return nil
}

// recordLastDoubts waits for a disk that hangs, but not for one that is full.
func (o *Outbox) recordLastDoubts() error {
	o.writing.Lock()
	defer o.writing.Unlock()
	if len(o.unrecordedDoubts()) > 0 {
		if err := o.Disk.Writable(); err != nil {
			return err
		}
	}
	if err := o.recordDoubts(); err != nil {
		return err
	}
	return o.announce()
}

// recordLateDoubts waits for the disk to take those that it couldn't at first.
func (o *Outbox) recordLateDoubts() error {
	if len(o.unrecordedDoubts()) == 0 {
		return nil
	}
	if err := o.Disk.AwaitRoom(o.ctx); err != nil {
		return err
	}
	return o.recordLastDoubts()
}
