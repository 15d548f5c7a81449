package outbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
)

// stage is where an entry stands. It follows from the fields that every release has stored, and only [advance] changes it.
type stage string

const (
	// These have no verdict yet. One that is to be cancelled may have committed already, but must not run now. Every doubt begins so.
	toRun    stage = "to run"
	toCancel stage = "to cancel"

	// These are settled.
	committed stage = "committed"
	// undone has committed, and a restore has been seen to take that back, or maybe to.
	undone   stage = "undone"
	rejected stage = "rejected"
	spent    stage = "spent"
	// keyFree is a doubt that did not commit, and has left its key free for a repeat.
	keyFree stage = "rejected with its key free"

	// These have a verdict from a history that the strand has left. A commit is sent again, which its id makes safe.
	// Any other write may have been made anew since, so the new history is only asked about it.
	toRunAgain stage = "to run again"
	toAskAgain stage = "to ask again"
)

func stageOf(w *wire.QueuedWrite) stage {
	v, why := w.GetVerdict(), w.GetVerdict().GetFailure()
	mayRun := !w.GetTransaction().GetCancel() && why == nil && w.GetUndoneBy() == 0
	switch {
	case v == nil && mayRun:
		return toRun
	case v == nil:
		return toCancel
	case w.GetRecheck() && mayRun:
		return toRunAgain
	case w.GetRecheck():
		return toAskAgain
	case why == nil && w.GetUndoneBy() == 0:
		return committed
	case why == nil:
		return undone
	case why.Is(failure.Spent):
		return spent
	case why.Is(failure.NoQuorum) && isKeyedDoubt(w):
		return keyFree
	}
	return rejected
}

func isKeyedDoubt(w *wire.QueuedWrite) bool {
	return !w.GetOrdered() && !w.GetFormer() && w.GetTransaction().GetKey() != ""
}

func isIn(w *wire.QueuedWrite, stages ...stage) bool { return slices.Contains(stages, stageOf(w)) }

// awaitsVerdict reports whether a write has yet to be sent, and so shows as queued.
func awaitsVerdict(w *wire.QueuedWrite) bool { return isIn(w, toRun, toCancel, toRunAgain, toAskAgain) }

// goesAsCancellation reports whether a write must not run.
func goesAsCancellation(w *wire.QueuedWrite) bool {
	return w.GetTransaction().GetCancel() || isIn(w, undone, rejected, spent, keyFree, toAskAgain)
}

// cause is why an entry moves.
type cause string

const (
	// stopped is the user's cancellation, damage to the program, or the end of the membership.
	stopped cause = "stopped"
	// answered is the leader's verdict.
	answered cause = "answered"

	// Only these three move an entry that is settled.
	// historyLeft is a recovery, a choice or a rollback.
	historyLeft cause = "history left"
	// restored is the news of an admin's restore or undo.
	restored cause = "restored"
	// repeated is the outcome of another attempt under the key.
	repeated cause = "repeated"
)

// event is a cause with its details.
type event struct {
	cause   cause
	verdict *wire.Verdict // if answered or repeated
	why     wire.Cause    // if stopped
	restore uint64        // if restored: the one that has undone the commit, or 0 if none has
}

type transition struct {
	from  stage
	cause cause
}

var settledStages = []stage{committed, undone, rejected, spent, keyFree}

// transitions has every move that an entry may make.
var transitions = map[transition][]stage{
	{toRun, stopped}:      {toCancel},
	{toCancel, stopped}:   {toCancel},
	{toRunAgain, stopped}: {toAskAgain},
	{toAskAgain, stopped}: {toAskAgain},

	{toRun, answered}:      settledStages,
	{toCancel, answered}:   settledStages,
	{toRunAgain, answered}: settledStages,
	{toAskAgain, answered}: settledStages,

	{committed, historyLeft}: {toRunAgain, toAskAgain},
	{undone, historyLeft}:    {toAskAgain},
	{rejected, historyLeft}:  {toAskAgain},
	{spent, historyLeft}:     {toAskAgain},
	{keyFree, historyLeft}:   {toAskAgain},

	{committed, restored}: {undone},
	{undone, restored}:    {undone, committed},

	{keyFree, repeated}: {committed, rejected, spent},
}

// advance moves an entry. It panics if that is no move of [transitions], before anything has been stored.
func advance(w *wire.QueuedWrite, e event) {
	from := stageOf(w)
	switch e.cause {
	case stopped:
		w.Transaction.Cancel, w.Transaction.Cause = true, cmp.Or(e.why, w.GetTransaction().GetCause())
	case answered:
		w.FirstCommit, w.Verdict = firstCommit(w), verdictToKeep(w, e.verdict)
		w.Recheck, w.UndoneBy = false, e.verdict.GetUndoneBy()
	case historyLeft:
		w.Recheck = true
	case restored:
		w.UndoneBy = e.restore
	case repeated:
		w.Verdict = e.verdict
	}
	if to := stageOf(w); !slices.Contains(transitions[transition{from, e.cause}], to) {
		panic(fmt.Sprintf("outbox: write %s went from %q to %q when it was %s", idOf(w), from, to, e.cause))
	}
}

// errLeftBehind replaces the reason for a rejection on another history, which needn't be true of this one.
var errLeftBehind = failure.New(failure.Rejected, "it was not run on a history that the strand has left, and so was cancelled on this one")

var errUndoneBehind = failure.New(failure.Rejected, "a restore had undone it, or may have, and the strand has since lost both: it was not run again, "+
	"since it may have been made anew")

// verdictToKeep keeps an earlier verdict that the leader upholds, since the leader may remember less of it.
func verdictToKeep(w *wire.QueuedWrite, v *wire.Verdict) *wire.Verdict {
	unrun := !w.GetTransaction().GetCancel() && v.GetFailure().Why() == wire.Reason_REASON_CANCELLED
	switch earlier := w.GetVerdict(); {
	case earlier != nil && protocol.Upholds(v, earlier) && !v.GetFailure().Is(failure.Spent): // which may name another history's restore
		return earlier
	case earlier.GetFailure() != nil && firstCommit(w) == 0 && v.GetFailure().Is(failure.MaybeUndone): // no file holds what never ran
		return earlier
	case w.GetUndoneBy() != 0 && unrun:
		return &wire.Verdict{Failure: wire.FailureOf(errUndoneBehind)}
	case earlier.GetFailure() != nil && unrun:
		return &wire.Verdict{Failure: wire.FailureOf(errLeftBehind)}
	}
	return &wire.Verdict{
		Position: v.GetPosition(), Failure: v.GetFailure(), OfKey: v.GetOfKey(), UndoneBy: v.GetUndoneBy(), MaybeUndone: v.GetMaybeUndone(), FailedPart: v.GetFailedPart(),
	}
}

// firstCommit returns the lowest position at which an entry has been said to have committed, or 0.
func firstCommit(w *wire.QueuedWrite) uint64 {
	v := w.GetVerdict()
	if v == nil || v.GetFailure() != nil || w.GetChangesMembers() {
		return w.GetFirstCommit()
	}
	return min(max(v.GetPosition(), 1), cmp.Or(w.GetFirstCommit(), math.MaxUint64))
}
