package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// HTTP reaches a strand over Hrana.
type HTTP struct{ *client.DB }

func forHrana(statements ...Statement) []client.Stmt {
	converted := make([]client.Stmt, len(statements))
	for i, s := range statements {
		converted[i] = client.SQL(s.SQL, s.Args...)
	}
	return converted
}

// Batch implements DB.
func (h HTTP) Batch(ctx context.Context, statements []Statement) error {
	return h.BatchOnce(ctx, "", statements)
}

// BatchOnce implements KeyedDB.
func (h HTTP) BatchOnce(ctx context.Context, key string, statements []Statement) error {
	_, err := h.DB.Batch(ctx, key, forHrana(statements...)...)
	return err
}

// Update implements DB. It retries at once, since a conflict is reported only when the next attempt can succeed.
// fn must not fail after writing.
func (h HTTP) Update(ctx context.Context, fn func(Tx) error) error {
	for {
		if err := h.attempt(ctx, fn); !failure.BeginAgain(err) || ctx.Err() != nil {
			return err
		}
	}
}

func (h HTTP) attempt(ctx context.Context, fn func(Tx) error) error {
	tx := &httpTx{ctx: ctx, Tx: h.BeginImmediate()}
	verdict := fn(tx)
	if verdict != nil && !errors.Is(verdict, errNoCredit) {
		cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = tx.Rollback(cleanup) // the node drops an abandoned transaction in any case
		return verdict
	}
	// A decline commits too: that validates the read that it rests on.
	if _, err := tx.Commit(ctx, forHrana(tx.last...)...); err != nil {
		return err
	}
	return verdict
}

// Query implements DB.
func (h HTTP) Query(ctx context.Context, query Statement) ([][]any, error) {
	reply, err := h.Exec(ctx, query.SQL, query.Args...)
	return reply.Rows(), err
}

type httpTx struct {
	*client.Tx
	ctx  context.Context
	last []Statement
}

func (t *httpTx) Read(query Statement) (int64, error) {
	reply, err := t.Exec(t.ctx, query.SQL, query.Args...)
	if err != nil {
		return 0, err
	}
	return Scalar(reply.Rows())
}

func (t *httpTx) Insert(insert Statement) (int64, error) {
	reply, err := t.Exec(t.ctx, insert.SQL, insert.Args...)
	if err != nil {
		return 0, err
	}
	return reply.Results[0].LastInsertID, nil
}

func (t *httpTx) Finish(statements []Statement) error {
	t.last = statements
	return nil
}

// Scalar returns the integer that is a query's whole result.
func Scalar(rows [][]any) (int64, error) {
	if len(rows) == 1 && len(rows[0]) == 1 {
		if n, ok := rows[0][0].(int64); ok {
			return n, nil
		}
	}
	return 0, fmt.Errorf("expected one integer, got %v", rows)
}
