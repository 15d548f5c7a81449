package outbox

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
)

// Recheck withdraws the verdicts that may not hold on the history with which the strand goes on, and asks for them again.
// A write that committed after a position is sent again, which its id makes safe: it turns out to be there, commits now,
// or is rejected with a reason. A rejected or undone one may have been made good by other means, so it is sent as a
// cancellation: it turns out to have committed on that history, or else never will.
//
// They must go before any later write, whose message would tell the leader that their verdicts are known. So nothing
// is sent until resume is called, which the caller does once the new history's voters are the ones to be asked.
func (o *Outbox) Recheck(after uint64) (resume func(), err error) {
	o.writing.Lock()
	defer o.writing.Unlock()
	o.held++
	o.forgetHeard(after)
	o.outdated = true
	o.recall()
	resume = func() {
		o.writing.Lock()
		o.held--
		o.writing.Unlock()
		o.sender.Kick()
	}
	batch := o.Disk.NewBatch()
	var again []uint64
	var anyChanged bool
	var entries []*wire.QueuedWrite
	err = o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		v, changed := w.GetVerdict(), o.noteLeaving(w, after)
		if !awaitsVerdict(w) && (v.GetFailure() != nil || max(v.GetPosition(), v.GetUndoneBy()) > after || v.GetPosition() == 0) {
			w.Recheck, changed = true, true
			again, entries = append(again, ordinal), append(entries, w)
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
		if !goesAsCancellation(w) && !v.GetOfKey() && !w.GetRecheck() && v.GetPosition() > position {
			count++
		}
	})
	return count, err
}

// awaitsVerdict reports whether a write has yet to be sent. One that is being rechecked shows as queued meanwhile.
func awaitsVerdict(w *wire.QueuedWrite) bool { return w.GetVerdict() == nil || w.GetRecheck() }

// goesAsCancellation reports whether a write that awaits its verdict must not run.
func goesAsCancellation(w *wire.QueuedWrite) bool {
	return w.GetTransaction().GetCancel() || w.GetVerdict().GetFailure() != nil || w.GetUndoneBy() != 0
}

// errLeftBehind replaces the reason for a rejection on another history, which needn't be true of this one.
var errLeftBehind = failure.New(failure.Rejected, "it was rejected on a history that the strand has left, and so was cancelled on this one")

var errUndoneBehind = failure.New(failure.Rejected, "a restore had undone it, or may have, and the strand has since lost both: it was not run again, "+
	"since it may have been made anew")

// setVerdict keeps an earlier verdict that the leader upholds, since the leader may remember less of it.
func setVerdict(w *wire.QueuedWrite, v *wire.Verdict) {
	w.FirstCommit = firstCommit(w)
	unrun := !w.GetTransaction().GetCancel() && v.GetFailure().GetMessage() == "cancelled"
	switch earlier := w.GetVerdict(); {
	case earlier != nil && protocol.Upholds(v, earlier):
	case earlier.GetFailure() != nil && w.GetFirstCommit() == 0 && v.GetFailure().Is(failure.MaybeUndone): // no file holds what was rejected
	case w.GetUndoneBy() != 0 && unrun:
		w.Verdict = &wire.Verdict{Failure: wire.FailureOf(errUndoneBehind)}
	case earlier.GetFailure() != nil && unrun:
		w.Verdict = &wire.Verdict{Failure: wire.FailureOf(errLeftBehind)}
	default:
		w.Verdict = &wire.Verdict{Position: v.GetPosition(), Failure: v.GetFailure(), OfKey: v.GetOfKey(), UndoneBy: v.GetUndoneBy(), MaybeUndone: v.GetMaybeUndone()}
		w.Verdict.FailedPart = v.GetFailedPart()
	}
	w.Recheck, w.UndoneBy = false, v.GetUndoneBy()
}
