package ledger

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Fate is how the transaction ended that took a key. A higher one says more.
type Fate int

// The fates.
const (
	Withdrawn Fate = iota + 1
	Rejected
	// Doubtful is that of a transaction whose commit a restored file may have brought back.
	Doubtful
	Committed
)

// Row is an outcome of a key.
type Row struct {
	Fate Fate
	// Position is that of the commit, or of the state on which the transaction failed.
	Position uint64
	// Digest is the [Write.Digest] of the transaction.
	Digest uint64
	// Expiry is when the key is spent, in Unix seconds.
	Expiry int64
	// Reused says that the key had an outcome before, which was forgotten.
	Reused bool
	// OfPart says that it is the outcome of only one part of a request, as the first releases stored them.
	OfPart bool
	// Outcome is nil once it has been erased.
	Outcome *wire.KeyOutcome
}

// Entry is all that is kept of one key.
type Entry struct {
	// Rows has at most one, unless the first releases stored them.
	Rows []Row
	// A commit of theirs may have been missed until UnprovedUntil, if that is set. TooLongToSearch says that none was looked for.
	UnprovedUntil   time.Time
	TooLongToSearch bool
}

// rowFor returns the row that speaks to a write, of those that a forgetting has left: its own, or else the one that says most.
func (e Entry) rowFor(w Write, forgetting roster.Forgetting) (best Row, found bool) {
	for _, r := range e.Rows {
		switch {
		case r.Expiry <= forgetting.SpentBy:
		case r.isOf(w):
			return r, true
		case !found || cmp.Or(cmp.Compare(r.Fate, best.Fate), cmp.Compare(r.Position, best.Position)) > 0:
			best, found = r, true
		}
	}
	return best, found
}

// ResultsOf returns those of a write's verdict, if its key is live and has them.
func (e Entry) ResultsOf(w Write, v *wire.Verdict, now time.Time) []byte {
	r, found := e.rowFor(w, roster.Forgetting{SpentBy: now.Unix()})
	if !found || !r.isOf(w) || r.Position != v.GetPosition() || r.Outcome.GetFailure().GetCode() != v.GetFailure().GetCode() {
		return nil
	}
	return r.Outcome.GetResults()
}

// isOf reports whether the outcome is that of an attempt at the same write. Level 2 kept only the low half of a digest.
func (r Row) isOf(w Write) bool {
	return w.Digest != 0 && !r.OfPart && (r.Digest == w.Digest || r.Digest == uint64(uint32(w.Digest)))
}

// IsCommitOf reports whether an attempt at the same write has committed.
func (r Row) IsCommitOf(w Write) bool { return r.Fate == Committed && r.isOf(w) }

func (r Row) verdict() *wire.Verdict {
	o := r.Outcome
	return &wire.Verdict{
		Position: r.Position, Failure: o.GetFailure(), Results: o.GetResults(), ResultsLost: o.GetResultsLost(), OfKey: r.Fate == Committed,
		FailedPart: o.GetFailedPart(),
	}
}

// verdictForAnother is what a live key tells a write that is not the one which took it.
func (r Row) verdictForAnother(w Write) *wire.Verdict {
	if w.Digest != 0 && (r.Fate == Committed || r.Fate == Rejected) {
		return &wire.Verdict{Failure: wire.FailureOf(failure.KeyUsed(r.Fate == Committed, r.Position))}
	}
	verdict := r.verdict()
	verdict.Results, verdict.ResultsLost = nil, false
	return verdict
}

// spentReason is all that a fate leaves once its key is spent.
func (f Fate) spentReason() wire.Reason {
	switch f {
	case Committed:
		return wire.Reason_REASON_KEY_COMMITTED
	case Doubtful:
		return wire.Reason_REASON_KEY_FORGOTTEN
	default:
		return wire.Reason_REASON_KEY_UNCOMMITTED
	}
}

// decodeRow reads a stored [wire.KeyOutcome].
func decodeRow(stored []byte, digest uint64, expiry time.Time) (Row, error) {
	o := new(wire.KeyOutcome)
	err := wire.Unmarshal(stored, o)
	r := Row{Fate: Rejected, Position: o.GetPosition(), Digest: digest, Expiry: expiry.Unix(), Reused: o.GetReused()}
	isErased := o.GetSpent() != wire.Reason_REASON_UNSTATED
	switch {
	case o.GetSpent() == Committed.spentReason(), !isErased && o.GetFailure() == nil:
		r.Fate = Committed
	case o.GetSpent() == Doubtful.spentReason(), o.GetFailure().Is(failure.MaybeUndone):
		r.Fate = Doubtful
	case digest == 0:
		r.Fate = Withdrawn
	}
	if !isErased {
		r.Outcome = o
	}
	return r, err
}

// erase returns what is left of a stored outcome once its key is spent.
func erase(stored []byte) ([]byte, error) {
	r, err := decodeRow(stored, 0, time.Time{})
	return wire.Marshal(&wire.KeyOutcome{Position: r.Position, Spent: r.Fate.spentReason(), Reused: r.Reused}), err
}
