package strand

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/txn"
	"github.com/strandline/strandline/internal/wire"
)

// Request is one transaction: a program from package engine, or an Op from package roster.
type Request struct {
	Program, Op []byte
	// Key, if set, makes every request of this member with the same key one transaction.
	Key string
	// Harmless says that it needn't be known whether it ran, so a doubt is no_quorum and stays out of the outbox.
	Harmless bool
}

// Receipt says where a verdict stands in the order.
type Receipt = txn.Receipt

// Submit sends a transaction to the leader and waits for its verdict.
// Any error but unknown_outcome means that it has not committed and never will.
func (s *Strand) Submit(ctx context.Context, r Request) (Receipt, error) {
	return s.request(ctx, r, func(ctx context.Context) (Receipt, error) { return s.submit(ctx, r.transaction(), !r.Harmless) })
}

func (r Request) transaction() *wire.Transaction {
	return &wire.Transaction{Program: r.Program, Op: r.Op, Key: wire.Text(r.Key)}
}

func (s *Strand) request(ctx context.Context, r Request, deliver func(context.Context) (Receipt, error)) (Receipt, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return Receipt{}, err
	}
	defer done()
	if !s.Joined() && !s.Removed() {
		return Receipt{}, errJoining
	}
	began := time.Now()
	receipt, err := deliver(ctx)
	if r.Harmless && errors.Is(err, failure.UnknownOutcome) {
		err = cmp.Or[error](context.Cause(ctx), failure.New(failure.NoQuorum, "the leader did not answer"))
	}
	if r.Key != "" && errors.Is(err, failure.NoQuorum) {
		err = failure.New(failure.NoQuorum, "%v; an earlier attempt under this key, if there was one, may still have committed", err)
	}
	s.device.Metrics.Observe(err, time.Since(began))
	return receipt, err
}

// submit hands a transaction in doubt to the outbox if settle is set. Otherwise it must be harmless to repeat.
func (s *Strand) submit(ctx context.Context, tx *wire.Transaction, settle bool) (Receipt, error) {
	if s.Removed() {
		return Receipt{}, errRemoved
	}
	return s.deliver(ctx, tx, settle)
}

func (s *Strand) deliver(ctx context.Context, tx *wire.Transaction, settle bool) (Receipt, error) {
	if ctx.Err() != nil {
		return Receipt{}, context.Cause(ctx)
	}
	m, err := s.direct.number(tx)
	if err != nil {
		return Receipt{}, err
	}
	settlePending, committedAt := s.transactions.Sending(tx.GetProgram()), uint64(0)
	answers, err := s.courier.Deliver(ctx, m)
	receipt, err := s.conclude(idIn(m, 0), answers[0], err, settle)
	if err == nil {
		committedAt = receipt.Index
	}
	settlePending(committedAt)
	return receipt, err
}

// maySend reports whether queued writes can leave the device.
func (s *Strand) maySend() bool { return s.Joined() && !s.device.Suspended.Load() }

func idIn(m *wire.Submit, i int) outbox.ID {
	return outbox.ID{Incarnation: m.GetIncarnation(), Sequence: m.GetTransactions()[i].GetSequence()}
}

// conclude turns what became of a transaction into what its caller is told.
func (s *Strand) conclude(id outbox.ID, answer courier.Answer, undelivered error, settle bool) (Receipt, error) {
	verdict := answer.Verdict
	if answer.InDoubt || verdict.GetResultsLost() {
		return Receipt{}, s.doubt(id, undelivered, settle)
	}
	s.settled(id, answer)
	if verdict == nil {
		return Receipt{}, undelivered
	}
	return receiptOf(verdict.GetPosition(), answer.Index, verdict.GetResults(), verdict.GetFailure().Err())
}

func receiptOf(position, index uint64, results []byte, err error) (Receipt, error) {
	if err != nil {
		return Receipt{FailedAt: position, Index: index}, err
	}
	return Receipt{Position: position, Index: index, Results: results}, nil
}

func (s *Strand) doubt(id outbox.ID, cause error, settle bool) error {
	e := failure.New(failure.UnknownOutcome, "the transaction committed, but its results were lost with the leader (id %s)", id)
	if cause != nil {
		e = failure.New(failure.UnknownOutcome, "no verdict came: %v. The outbox will show whether %s committed", cause, id)
	}
	e.ID = id.String()
	if !settle {
		s.direct.release(id)
	} else if err := s.outbox.Settle(id); err != nil {
		s.log.Error("a transaction in doubt could not be put in the outbox", "id", id, "error", err)
		e.Message = "the transaction may have committed, and the outbox can't record it: " + err.Error()
	}
	return e
}

// settled notes a transaction's end, whether it was direct or queued.
func (s *Strand) settled(id outbox.ID, answer courier.Answer) {
	s.direct.release(id)
	switch why := answer.Verdict.GetFailure(); {
	case why.Is(failure.Removed):
		s.NoteRemoval()
	case answer.Verdict != nil:
		if f := s.follower.Load(); f != nil {
			f.Wrote(answer.Index)
		}
		if why == nil {
			s.local.Own.Note(answer.Index)
		}
	}
}
