package txn

import (
	"context"
	"errors"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
)

// Finish closes the transaction. If commit is set, its writes are committed. Either way, what it saw is validated
// unless its freshness makes that needless. After a conflict, the next attempt can begin at once.
// The receipt's index, unless it is 0, covers every commit acknowledged before the transaction began.
//
// One that has a key fails if it writes nothing and the key has an outcome. It may be a repeat that has declined because
// it saw what its own first attempt wrote.
func (t *Tx) Finish(ctx context.Context, commit bool) (Receipt, error) {
	receipt, err := t.finish(ctx, commit)
	switch err = t.manager.explainClosing(err); {
	case t.sentKey:
		return receipt, err
	case err != nil:
		return receipt, t.unasked(err)
	}
	return receipt, t.CheckKey(ctx)
}

// unasked words an error that came before the key could be asked for its outcome.
func (t *Tx) unasked(err error) error {
	if !t.AsksKey() {
		return err
	}
	return failure.OfOneAttempt(err)
}

// AsksKey reports whether the transaction asks for its key's outcome however it ends. Nobody repeats one under an automatic key.
func (t *Tx) AsksKey() bool {
	o := t.options
	return o.Key != "" && !o.ReadOnly && !strings.HasPrefix(o.Key, wire.AutomaticKey)
}

// CheckKey fails unless the transaction's key is known to have no outcome. It leaves the key as it is.
func (t *Tx) CheckKey(ctx context.Context) error {
	if !t.AsksKey() {
		return nil
	}
	return t.manager.submitter.checkKey(ctx, t.options.Key, 0)
}

// Explain gives the key's outcome in place of a statement's rejection, which in a repeat may be the doing of its own first
// attempt, as when that has spent the balance. A duplicate is left as it is: callers expect those, and go on.
// So is a rejection that the first attempt went on from.
func (t *Tx) Explain(ctx context.Context, err error) error {
	if !errors.Is(err, failure.Rejected) || failure.IsDuplicate(err) || !t.AsksKey() {
		return err
	}
	_, failed := programs.HashesOfFailures(t.record().Program(false), 0)
	switch outcome := t.manager.submitter.checkKey(ctx, t.options.Key, failed); {
	case outcome == nil || errors.Is(outcome, failure.Rejected):
		return err
	case isKeysOutcome(outcome):
		return outcome
	}
	return failure.OfOneAttempt(err)
}

// isKeysOutcome reports whether an answer to a question says that an earlier transaction has, or may have, committed under the key.
func isKeysOutcome(err error) bool {
	return errors.Is(err, failure.Invalid) || errors.Is(err, failure.Spent) || failure.IsUndone(err)
}

// checkKey fails unless a key is known to have no outcome, or a commit that went on from a failed statement with the given
// hash, which may be 0. It leaves the key as it is.
func (s *Submitter) checkKey(ctx context.Context, key string, failed uint64) error {
	question := &wire.Transaction{Question: &wire.Question{Failure: failed}}
	if err := question.SetKey(key); err != nil {
		return err
	}
	ctx, done, err := s.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	if !s.Joined() {
		return failure.OfOneAttempt(member.ErrJoining)
	}
	receipt, err := s.ask(ctx, question)
	switch {
	case errors.Is(err, errKeyIsFree):
		return nil
	case receipt.Index == 0 || errors.Is(err, failure.Removed):
		return failure.OfOneAttempt(err)
	}
	return err
}

var errKeyIsFree = errors.New("the key has no outcome")

// ask returns the verdict that a question's key holds, or errKeyIsFree. Nothing runs.
func (s *Submitter) ask(ctx context.Context, question *wire.Transaction) (Receipt, error) {
	m, err := s.direct.number(question)
	if err != nil {
		return Receipt{}, err
	}
	defer s.direct.release(idIn(m, 0))
	asked := s.Membership()
	answers, err := s.Courier.Deliver(ctx, m)
	v := answers[0].Verdict
	switch {
	case v == nil:
		return Receipt{}, err
	case v.GetKeyIsFree():
		return Receipt{}, errKeyIsFree
	case v.GetResultsLost():
		return Receipt{}, failure.New(failure.UnknownOutcome, "the transaction committed at position %d, but its results can't be given again", v.GetPosition())
	}
	s.HeedRemoval(asked, v.GetFailure().Err())
	return receiptOf(v.GetPosition(), answers[0].Index, v.GetResults(), errorOf(question, v))
}

// answerRemoved ends a transaction of a device that knows of its removal. An earlier attempt may have committed before that.
func (s *Submitter) answerRemoved(ctx context.Context, tx *wire.Transaction) (Receipt, error) {
	if tx.GetKey() != "" && s.Joined() {
		receipt, err := s.ask(ctx, &wire.Transaction{Question: new(wire.Question), Key: tx.GetKey(), Digest: protocol.KeyDigest(tx)})
		if err == nil && !s.own.Acknowledge(ctx, s.indexOfEarlier(receipt.Position, receipt.Index)) { // stale reads must say that they lack it, after a crash too
			return Receipt{}, failure.New(failure.UnknownOutcome, "the transaction committed at position %d, but %v", receipt.Position, errDiskHoldsVerdict)
		}
		if err == nil || errors.Is(err, failure.UnknownOutcome) || isKeysOutcome(err) {
			return receipt, err
		}
	}
	return Receipt{}, s.WhyRemoved()
}
