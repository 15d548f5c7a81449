package outbox

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A keyed write must not run once the strand may have forgotten its key. A clock that was fast when it was queued, and has
// been put right, leaves no trace. So the device's own clock may lengthen the wait, but is never what shows it to be short.

// stamp notes the strand's time in a keyed write that is being queued. If the device doesn't know that, it notes
// the earliest that it can be.
func (o *Outbox) stamp(w *wire.QueuedWrite) {
	tx := w.GetTransaction()
	if tx.GetKey() == "" {
		return
	}
	if now, known := o.readStrandTime(); known {
		tx.QueuedMs = now.UnixMilli()
		return
	}
	now := o.readUptime()
	var mayBeLater bool
	// Dating it by its wait is the lesser choice, since a paused virtual machine counts none.
	if tx.QueuedMs, mayBeLater = o.earliestMs(now); mayBeLater {
		w.Boot, w.UptimeMs = now.Boot, now.Elapsed.Milliseconds()
	}
}

// dated returns a queued write's transaction, with what [protocol.HasOutwaitedKeys] needs. The device's clock may
// have been put right since, so it counts only if the strand's time had never been known.
func (o *Outbox) dated(w *wire.QueuedWrite) *wire.Transaction {
	tx := w.GetTransaction()
	if tx.GetKey() == "" {
		tx.QueuedMs = 0
	} else if tx.GetQueuedMs() == 0 || tx.GetWaitedMs() != 0 {
		tx.QueuedMs, tx.WaitedMs = max(cmp.Or(tx.GetQueuedMs(), w.GetQueuedMs()), 1), max(o.Now().UnixMilli()-w.GetQueuedMs(), 1)
	}
	if tx.GetExpiresMs() != 0 {
		tx.Clock = o.Now().Unix()
	}
	if up := o.readUptime(); w.GetBoot() != 0 && w.GetBoot() == up.Boot {
		// The uptime may have stood still, in a browser or a paused virtual machine.
		tx.WaitedAtMostMs = max(up.Elapsed.Milliseconds()-w.GetUptimeMs(), o.Now().UnixMilli()-w.GetQueuedMs(), 1)
		if tx.GetWaitedMs() != 0 {
			tx.WaitedMs = tx.GetWaitedAtMostMs()
		}
	} else {
		tx.WaitedAtMostMs = 0 // an earlier boot's may have been stored with the entry
	}
	if now, known := o.readStrandTime(); known && tx.GetWaitedAtMostMs() != 0 { // a date stays true however long it is on its way
		date := now.UnixMilli() - tx.GetWaitedAtMostMs()
		if tx.GetWaitedMs() == 0 {
			date = max(date, tx.GetQueuedMs())
		}
		tx.QueuedMs, tx.WaitedMs, tx.WaitedAtMostMs = max(date, 1), 0, 0
	}
	return tx
}

// lacksDate reports whether a transaction says only how long it has waited. If the machine slept with that on its way, it would pass for younger.
func lacksDate(tx *wire.Transaction) bool { return tx.GetWaitedAtMostMs() != 0 }

// noteOwnCommit precedes a move from a history, and reports whether it has changed the entry. A keyed write's wait may count
// from a recovery only if that went on from the very history in which it had its one commit.
func noteOwnCommit(w *wire.QueuedWrite, left uint64) bool {
	tx := w.GetTransaction()
	if tx.GetKey() == "" || tx.CommittedIn != nil || w.GetFirstCommit() != 0 || ownCommit(w) == 0 {
		return false
	}
	tx.CommittedIn = &left
	return true
}

// hasOutwaitedKeys foresees the leader's judgement, at the given time of the strand.
func (o *Outbox) hasOutwaitedKeys(w *wire.QueuedWrite, at time.Time) bool {
	if o.Roster == nil {
		return false
	}
	r, tx := o.Roster(), o.dated(w)
	return r != nil && protocol.HasOutwaitedKeys(tx, at, r.KeyPatienceSince(protocol.QueuedAt(tx, at), at))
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
