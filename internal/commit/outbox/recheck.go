package outbox

import (
	"slices"

	"github.com/strandline/strandline/internal/network/wire"
)

// Recheck withdraws the verdicts that may not hold on the history with which the strand goes on, and asks for them again.
// A write that committed after a position is sent again, which its id makes safe: it turns out to be there, commits now,
// or is rejected with a reason. A rejected or undone one may have been made good by other means, so it is sent as a
// cancellation: it turns out to have committed on that history, or else never will.
//
// They must go before any later write, whose message would tell the leader that their verdicts are known. So nothing
// is sent until resume is called, which the caller does once the new history's voters are the ones to be asked.
func (o *Outbox) Recheck(after uint64) (resume func(), err error) { return o.recheck(after, false) }

// RollBack is [Outbox.Recheck] for a history that has lost some commits, and may give their positions to others.
func (o *Outbox) RollBack() (resume func(), err error) {
	o.unconfirmed.Store(true) // it may have taken only dismissed writes
	return o.recheck(0, true)
}

func (o *Outbox) recheck(after uint64, reused bool) (resume func(), err error) {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.held++
	if reused {
		o.forgetHeard(after)
	}
	o.repeats.forgetOutcomes()
	o.outdated = true
	o.recall()
	resume = func() {
		o.writing.Lock()
		if o.held--; o.held == 0 {
			o.moving = nil
		}
		o.writing.Unlock()
		o.sender.Kick()
	}
	batch := o.Disk.NewBatch()
	var again []uint64
	var anyChanged bool
	var entries []*wire.QueuedWrite
	err = o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		v, changed := w.GetVerdict(), o.noteLeaving(w, after)
		if reused && o.madeAfter(w).GetPosition() > after {
			w.Transaction.MadeAfter, changed = lowered(o.madeAfter(w), o.history(), after), true
		}
		if !awaitsVerdict(w) && (v.GetFailure() != nil || max(v.GetPosition(), v.GetUndoneBy()) > after || v.GetPosition() == 0) {
			advance(w, event{cause: historyLeft})
			again, entries, changed = append(again, ordinal), append(entries, w), true
		}
		if changed {
			batch.Set(storeKey(o.Strand, byOrdinal, ordinal), wire.Marshal(w))
			anyChanged = true
		}
	})
	if err != nil || !anyChanged {
		return resume, err
	}
	if err := batch.Commit(true); err != nil {
		return resume, err
	}
	o.committed = slices.DeleteFunc(o.committed, func(ordinal uint64) bool {
		_, found := slices.BinarySearch(again, ordinal)
		return found
	})
	for i, w := range entries {
		o.line(w, again[i])
	}
	o.changed.Broadcast()
	return resume, nil
}

// CommitsAfter counts the positions after one at which a queued write has committed, which [Outbox.Recheck] would send again.
func (o *Outbox) CommitsAfter(position uint64) (count uint64, err error) {
	err = o.eachWhole(func(w *wire.QueuedWrite) {
		v := w.GetVerdict()
		isWhole := len(w.GetTransaction().GetProgram()) >= int(w.GetProgramBytes())
		if stageOf(w) == committed && isWhole && !goesAsCancellation(w) && !v.GetOfKey() && v.GetPosition() > position {
			count++
		}
	})
	return count, err
}
