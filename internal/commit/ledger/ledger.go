// Package ledger answers one question for a strand: has this write already happened?
//
// [Decide] is the whole answer. It is a pure function of [Facts], most of which come from a [Book] of idempotency keys.
//
// A key is live for its life, and gives its first outcome again. It is then spent: its results are erased, and nothing runs under it.
// Only an admin's forgetting makes it free, and only for writes that are made afterwards. So a clock can at worst choose
// between two answers that both run nothing. docs/formats/keys.md has the rules in full.
package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Present is [Facts.MadeAfter] for a write that is made as it arrives.
const Present = math.MaxUint64

// Facts are all that decides whether a write runs.
type Facts struct {
	Write
	// MadeAfter is a position of this history that had committed before the write was made, or 0 if none is known.
	MadeAfter uint64
	// Earlier is the verdict that this very attempt has had, if any.
	Earlier *wire.Verdict
	// Denial says why its device may no longer write, if it may not.
	Denial *Denial
	// Key is what is kept of the write's idempotency key.
	Key         Entry
	Forgettings roster.Forgettings
	// BroughtBackBy is the position of a restore whose file may hold a commit of the write that this history lacks, or 0.
	BroughtBackBy uint64
	// OfAnotherMember says that the device was another member's when it queued the write, and so that its key is too.
	OfAnotherMember bool
	// Expired says that its own time limit has passed, and OutOfTurn that its device may have committed writes which it queued later.
	Expired, OutOfTurn bool
	// MayPrecedeLeap says that its device is below level 4, and may have queued it before hearing of the leap after the rise.
	// Its commit would pass for proof that the writes behind it came after that.
	MayPrecedeLeap bool
	// Now is the strand's time.
	Now time.Time
}

// Denial is why a device may not write.
type Denial struct {
	Cause error
	// RemovedAt is the position of its removal. It is 0 if the write is of a former membership.
	RemovedAt uint64
	// ByOwnWord says that only the device's word names the member whose key it asks about.
	ByOwnWord bool
}

// Action is what the leader does with a write.
type Action int

// The actions.
const (
	// Run it. Its verdict becomes its key's outcome.
	Run Action = iota
	// Recall gives it a verdict that follows from what has happened before.
	Recall
	// Refuse ends it without running it. Nothing has committed in its name.
	Refuse
)

// Decision is the answer to [Facts].
type Decision struct {
	Action Action
	// Verdict is nil only with [Run].
	Verdict *wire.Verdict
	// Takes, unless nil, becomes the outcome of the key, so that no other attempt runs either.
	Takes *wire.Failure
}

// Decide says what becomes of a write.
func Decide(f Facts) Decision {
	d := f.decide()
	f.check(d)
	return d
}

func (f Facts) decide() Decision {
	switch {
	case f.Earlier != nil:
		return Decision{Action: Recall, Verdict: cmp.Or(f.revised(), f.Earlier)}
	case f.Denial != nil:
		return Decision{Action: Recall, Verdict: cmp.Or(f.toldToRemoved(), f.broughtBack(), &wire.Verdict{Failure: wire.FailureOf(f.Denial.Cause)})}
	case f.OfAnotherMember:
		return Decision{Action: Refuse, Verdict: cmp.Or(f.broughtBack(), rejected(textOfAnotherMember))}
	}
	switch known := f.recall(); {
	case known != nil:
		return Decision{Action: Recall, Verdict: known}
	case f.Kind == Question:
		return Decision{Action: Recall, Verdict: &wire.Verdict{KeyIsFree: true}}
	case f.BroughtBackBy != 0:
		return f.refuseForGood(f.broughtBack())
	case f.Kind == Inquiry: // nobody has given the write up, so it may be made again under its key
		return Decision{Action: Refuse, Verdict: unrun(f.Cause)}
	case f.Kind == Cancellation:
		return f.refuseForGood(cancelled())
	case f.Expired:
		return f.refuseForGood(rejected(textExpired))
	case f.MayPrecedeLeap && f.Kind == Attempt:
		return f.refuseForGood(rejected(textBeforeLeap))
	case f.OutOfTurn:
		return f.refuseForGood(rejected(textOutOfTurn))
	case f.Kind == Withdrawal:
		d := f.refuseForGood(withdrawn(f.Forgettings.Latest()))
		d.Verdict = cmp.Or(f.Key.doubt(), d.Verdict)
		return d
	}
	return Decision{Action: Run}
}

func (f Facts) refuseForGood(v *wire.Verdict) Decision {
	d := Decision{Action: Refuse, Verdict: v}
	if f.Keyed {
		d.Takes = v.GetFailure()
	}
	return d
}

// check holds a decision to the promises, by other means than made it.
func (f Facts) check(d Decision) {
	changesKey := f.Keyed && (d.Action == Run || d.Takes != nil)
	freedBy := f.Forgettings.Latest().SpentBy
	switch {
	case (d.Action == Run) != (d.Verdict == nil), d.Action == Refuse && d.Verdict.GetFailure() == nil:
		panic("ledger: a write must either run or have a verdict")
	case d.Action == Run && (f.Kind != Attempt || f.Earlier != nil || f.Denial != nil || f.BroughtBackBy != 0 || f.MayPrecedeLeap):
		panic("ledger: a write would run that may not")
	case changesKey && slices.ContainsFunc(f.Key.Rows, func(r Row) bool { return r.Expiry > freedBy }):
		panic("ledger: a key would get a second outcome")
	case changesKey && !f.IsOnlyAttempt && f.MadeAfter < f.Forgettings.Horizon().Position:
		panic("ledger: a write would be taken for new, though its key may have been dropped since it was made")
	}
}

// IsSettled reports whether an attempt's earlier verdict stands whatever the other facts are, so that they needn't be gathered.
func IsSettled(tx *wire.Transaction, earlier *wire.Verdict) bool {
	f := earlier.GetFailure()
	return f.Why() != wire.Reason_REASON_PASSED_OVER && (!f.Is(failure.NoQuorum) || !tx.GetCancel() || tx.GetKey() == "")
}

// revised returns what has more to say than an earlier verdict that spoke only of its own attempt, or nil.
func (f Facts) revised() *wire.Verdict {
	var known *wire.Verdict
	if f.Denial == nil {
		known = f.recall()
	}
	switch why := f.Earlier.GetFailure(); {
	case why.Why() == wire.Reason_REASON_PASSED_OVER:
		return cmp.Or(known, f.broughtBack())
	case why.Is(failure.NoQuorum) && f.Kind == Inquiry && (known.GetOfKey() || known.GetFailure().Why() == wire.Reason_REASON_KEY_COMMITTED):
		return known // a repeat has committed since
	}
	return nil
}

// toldToRemoved returns what a removed device must know of its key, or nil. Its write may have committed, and it would pay
// again if it weren't told. Nothing else that happened after its removal is its business.
func (f Facts) toldToRemoved() *wire.Verdict {
	if f.Denial.ByOwnWord { // so it must know the whole write as well as the key
		f.Key = Entry{Rows: slices.DeleteFunc(slices.Clone(f.Key.Rows), func(r Row) bool { return !r.IsCommitOf(f.Write) })}
	}
	known := f.recall()
	switch why := known.GetFailure(); {
	case why.GetCommittedAt() != 0, why.Why() == wire.Reason_REASON_KEY_FORGOTTEN:
		return known
	case known == nil, why != nil:
		return nil
	case known.GetPosition() >= f.Denial.RemovedAt:
		known.Results, known.ResultsLost = nil, known.GetResultsLost() || known.GetResults() != nil
	}
	return known
}

func (f Facts) broughtBack() *wire.Verdict {
	if f.BroughtBackBy == 0 {
		return nil
	}
	return &wire.Verdict{Failure: wire.FailureOf(failure.MayBeBack(f.BroughtBackBy))}
}

// recall returns the verdict that the write's key gives it, or nil if the key is free for it.
func (f Facts) recall() *wire.Verdict {
	if !f.Keyed {
		return nil
	}
	forgetting, isPlaced := f.Forgettings.At(f.MadeAfter)
	row, found := f.Key.rowFor(f.Write, forgetting)
	// What the key holds now may have replaced the outcome that it had when the write was made.
	mayBeReplaced := !isPlaced || row.Reused && forgetting != f.Forgettings.Latest()
	isSpent := row.Outcome == nil || row.Expiry <= f.Now.Unix()
	switch {
	case found && isSpent && row.Fate == Committed:
		return spent(row)
	case mayBeReplaced && !f.IsOnlyAttempt && !row.IsCommitOf(f.Write):
		return forgotten()
	case f.Kind == Question && slices.Contains(row.Outcome.GetSurvived(), f.Failed):
		return nil // so the repeat goes on too, and gets the outcome at its end
	case found && !isSpent && row.isOf(f.Write):
		return row.verdict()
	case f.Key.TooLongToSearch:
		return &wire.Verdict{Failure: wire.FailureOf(errTooLongToSearch)}
	case row.Fate != Committed && (found || f.Kind != Withdrawal) && f.Key.doubt() != nil: // a withdrawal first takes its key
		return f.Key.doubt()
	case !found:
		return nil
	case isSpent:
		return spent(row)
	}
	return row.verdictForAnother(f.Write)
}
