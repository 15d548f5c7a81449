package outbox

import (
	"slices"

	"github.com/strandline/strandline/internal/wire"
)

// Recheck sends again the writes that committed after a position, because the strand has gone on with a history that may
// lack them. Their ids make that safe: each turns out to be there, commits now, or is rejected with a reason.
//
// They must go before any later write, whose message would tell the leader that their verdicts are known. So nothing
// is sent until resume is called, which the caller does once the new history's voters are the ones to be asked.
func (o *Outbox) Recheck(after uint64) (resume func(), err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.held++
	o.outdated = true
	o.recall()
	resume = func() {
		o.mu.Lock()
		o.held--
		o.mu.Unlock()
		o.sender.Kick()
	}
	batch := o.Disk.NewBatch()
	var again []uint64
	err = o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		v := w.GetVerdict()
		if v != nil && v.GetFailure() == nil && !w.GetRecheck() && (v.GetPosition() > after || v.GetPosition() == 0) {
			w.Recheck = true
			batch.Set(storeKey(o.Strand, byOrdinal, ordinal), wire.Marshal(w))
			again = append(again, ordinal)
		}
	})
	if err != nil || len(again) == 0 {
		return resume, err
	}
	if err := batch.Commit(true); err != nil {
		return resume, err
	}
	o.committed = slices.DeleteFunc(o.committed, func(ordinal uint64) bool {
		_, found := slices.BinarySearch(again, ordinal)
		return found
	})
	o.waiting = slices.Concat(o.waiting, again)
	slices.Sort(o.waiting)
	return resume, nil
}

// awaitsVerdict reports whether a write has yet to be sent. One that is being rechecked shows its old verdict meanwhile.
func awaitsVerdict(w *wire.QueuedWrite) bool { return w.GetVerdict() == nil || w.GetRecheck() }

// setVerdict keeps the position of a write that the leader knows to have committed, but no longer where.
func setVerdict(w *wire.QueuedWrite, v *wire.Verdict) {
	if w.GetVerdict() == nil || v.GetFailure() != nil || v.GetPosition() != 0 {
		w.Verdict = &wire.Verdict{Position: v.GetPosition(), Failure: v.GetFailure()}
	}
	w.Recheck = false
}
