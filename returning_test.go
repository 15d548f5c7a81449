package strandline_test

import (
	"context"
	"errors"
	"testing"

	"github.com/strandline/strandline"
)

const debitReturning = "UPDATE accounts SET balance = 99 WHERE id = 1 RETURNING balance"

// endsWithDebit ends once the debit has committed, but too late to wake whoever waits for the verdict.
type endsWithDebit struct {
	context.Context //nolint:containedctx // it is one
	n               *network
}

func (c endsWithDebit) Err() error {
	if must(c.n.root.Query(c.n.ctx, strandline.SQL(firstBalance))).Rows[0][0] == int64(99) {
		return context.DeadlineExceeded
	}
	return nil
}

func TestAQueryThatCommitsAsItsContextEndsDoesNotFailForGood(t *testing.T) {
	n := newNetwork(t)
	db, ctx := n.join("ada", "write").DB(), endsWithDebit{context.WithoutCancel(n.ctx), n}
	var balance int
	n.is(db.QueryRowContext(ctx, debitReturning).Scan(&balance), strandline.ErrUnknownOutcome)
	n.shows(n.root, firstBalance, "[[99]]")
}

// database/sql gives a context's error by itself, for every driver. So that error must never pass for a refusal.
func TestAContextThatEndsOverTheRowsOfACommittedWriteGivesNoRefusal(t *testing.T) {
	n := newNetwork(t)
	ctx, cancel := context.WithCancel(n.ctx)
	rows, err := n.root.DB().QueryContext(ctx, debitReturning)
	n.is(err, nil)
	defer rows.Close()
	cancel()
	n.eventually("the rows fail", func() bool { return rows.Err() != nil })
	n.shows(n.root, firstBalance, "[[99]]")
	n.is(rows.Err(), context.Canceled)
	if code, ok := errors.AsType[strandline.Code](rows.Err()); ok {
		t.Error("the error has the code", code)
	}
}
