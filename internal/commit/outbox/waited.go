package outbox

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// stamp notes the strand's time in a keyed write that is being queued, if the device knows that. Otherwise it allows for
// a clock that was fast, and starts the count of WaitedMs, since the date is then only an estimate.
func (o *Outbox) stamp(tx *wire.Transaction) {
	if tx.GetKey() == "" {
		return
	}
	if now, known := o.readStrandTime(); known {
		tx.QueuedMs = now.UnixMilli()
	} else {
		tx.QueuedMs, tx.WaitedMs = max(o.Now().Add(-o.skew()).UnixMilli(), 1), 1
	}
}

// dated returns a queued write's transaction, with what [protocol.HasOutwaitedKeys] needs. The device's clock may
// have been put right since, so it counts only if the strand's time was not known.
// One that has committed, and is sent again after a recovery, has shown that its key was free.
func (o *Outbox) dated(w *wire.QueuedWrite) *wire.Transaction {
	tx := w.GetTransaction()
	if tx.GetKey() == "" || ownCommit(w) != 0 {
		tx.QueuedMs = 0
	} else if tx.GetQueuedMs() == 0 || tx.GetWaitedMs() != 0 {
		tx.QueuedMs, tx.WaitedMs = max(cmp.Or(tx.GetQueuedMs(), w.GetQueuedMs()), 1), max(o.Now().UnixMilli()-w.GetQueuedMs(), 1)
	}
	return tx
}

// hasOutwaitedKeys foresees the leader's judgement, at the given time of the strand.
func (o *Outbox) hasOutwaitedKeys(w *wire.QueuedWrite, at time.Time) bool {
	if o.Roster == nil {
		return false
	}
	r, tx := o.Roster(), o.dated(w)
	return r != nil && protocol.HasOutwaitedKeys(tx, at, r.KeyLifetimeSince(time.UnixMilli(tx.GetQueuedMs())))
}

// mayHaveOutlivedKey reports whether a settled entry is so old that only the leader can say if its key is still taken.
// A clock that is ahead does no harm here, so the older of its two ages counts.
func (o *Outbox) mayHaveOutlivedKey(w *wire.QueuedWrite) bool {
	if w.GetVerdict() == nil {
		return false
	}
	queued := time.UnixMilli(w.GetQueuedMs())
	age, life := o.Now().Sub(queued), roster.DefaultKeyLifetime
	if ms := w.GetTransaction().GetQueuedMs(); ms != 0 {
		queued = time.UnixMilli(ms)
	}
	if now, known := o.readStrandTime(); known {
		age = max(age, now.Sub(queued))
	}
	if o.Roster != nil {
		if r := o.Roster(); r != nil {
			life = r.KeyLifetimeSince(queued)
		}
	}
	return age >= life
}
