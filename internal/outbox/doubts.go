package outbox

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

// Settle takes over a transaction whose outcome is unknown. The leader will say that it committed, or see to it that
// it never does. If it has a key, an earlier attempt's outcome is its own.
// If the disk can't take it now, Settle fails, and the outbox records it later unless it is closed first.
func (o *Outbox) Settle(ctx context.Context, id ID, tx *wire.Transaction) error {
	doubt := doubtOf(id, tx)
	o.mu.Lock()
	o.unrecorded = append(o.unrecorded, doubt) // the device bounds its transactions that have no verdict
	o.mu.Unlock()
	err := o.change(ctx, func(begin func() error) error {
		if err := begin(); err != nil {
			return err
		}
		return o.recordDoubts()
	})
	if errors.Is(err, store.ErrClosed) { // the write must not outlast the call now, since another may open the same records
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

// unrecordedMark ends the id of a transaction in doubt that [Outbox.Settle] could not record.
const unrecordedMark = "-unrecorded"

// Unrecorded is the form of the id for which [Outbox.Await] asks the leader, though the outbox lacks it. Only such
// a transaction may be asked after so: the leader has forgotten the commits that their device has heard of.
// The id carries any key, since nothing else will after a restart, and an earlier attempt may have committed under that.
func (id ID) Unrecorded(tx *wire.Transaction) string {
	if tx.GetKey() == "" {
		return id.String() + unrecordedMark
	}
	key := &wire.Transaction{Key: tx.GetKey(), Part: tx.GetPart(), Digest: doubtOf(id, tx).GetTransaction().GetDigest()}
	return id.String() + "." + base64.RawURLEncoding.EncodeToString(wire.Marshal(key)) + unrecordedMark
}

// parseUnrecorded returns the entry that settles an id from [ID.Unrecorded], or nil for any other text.
func parseUnrecorded(text string) *wire.QueuedWrite {
	text = strings.TrimSpace(text)
	id, ok := ParseID(text)
	_, packed, _ := strings.Cut(strings.TrimSuffix(text, unrecordedMark), ".")
	key, err := base64.RawURLEncoding.DecodeString(packed)
	tx := new(wire.Transaction)
	if err == nil && len(key) > 0 {
		err = wire.Unmarshal(key, tx)
	}
	if !ok || err != nil || wire.CheckKey(wire.RequestKey(tx.GetKey())) != nil || id.Unrecorded(tx) != text {
		return nil
	}
	return doubtOf(id, tx)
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
