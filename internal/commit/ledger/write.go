package ledger

import (
	"strings"

	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
)

// Kind is what a transaction asks of the ledger.
type Kind int

// The kinds.
const (
	// Attempt asks to run.
	Attempt Kind = iota
	// Withdrawal is a key and nothing else. It asks for the key's outcome, and makes that a rejection if there is none.
	Withdrawal
	// Cancellation gives up a queued write, and its key with it.
	Cancellation
	// Inquiry ends one attempt whose outcome its device doesn't know, and leaves the key as it is.
	Inquiry
	// Question asks for a key's outcome, and leaves no trace.
	Question
)

// Write is what the ledger needs to know of a transaction.
type Write struct {
	Kind  Kind
	Keyed bool
	// Digest tells it from other transactions under its key. One that is about another has that one's. A withdrawal's is 0.
	Digest uint64
	// IsOnlyAttempt says that its key was made up for it as it was queued, so that no other can have had that key.
	IsOnlyAttempt bool
	// Cause is why an inquiry is sent.
	Cause wire.Cause
	// Failed is a question's [wire.Question.Failure].
	Failed uint64
}

// WriteOf describes a transaction, which may come from an outbox's queue.
func WriteOf(tx *wire.Transaction, queued bool) Write {
	key := tx.GetKey()
	w := Write{Keyed: key != "", Cause: tx.GetCause(), Failed: tx.GetQuestion().GetFailure()}
	switch {
	case tx.GetQuestion() != nil:
		w.Kind = Question
	case tx.GetCancel() && queued && w.Cause == wire.Cause_CAUSE_UNWANTED:
		w.Kind = Cancellation
	case tx.GetCancel():
		w.Kind = Inquiry
	case isWithdrawal(tx):
		w.Kind = Withdrawal
	}
	if w.Keyed {
		w.Digest, w.IsOnlyAttempt = digestOf(tx), strings.HasPrefix(key, wire.AutomaticKey) && !strings.HasPrefix(key, wire.DirectKey)
	}
	return w
}

func isWithdrawal(tx *wire.Transaction) bool {
	return tx.GetKey() != "" && !tx.RunsNothing() && len(tx.GetProgram()) == 0 && tx.GetOp() == nil
}

// digestOfNothing is the key digest of a withdrawal.
var digestOfNothing = protocol.KeyDigest(nil)

func digestOf(tx *wire.Transaction) uint64 {
	if tx.RunsNothing() {
		return keptDigest(tx.GetDigest())
	}
	return keptDigest(protocol.KeyDigest(tx))
}

// keptDigest is what is kept of a key digest. Only a withdrawal's has a low half of 0.
func keptDigest(digest uint64) uint64 {
	switch {
	case digest == digestOfNothing:
		return 0
	case uint32(digest) == 0:
		return digest + 1
	}
	return digest
}
