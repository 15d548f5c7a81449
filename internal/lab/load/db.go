package load

import (
	"context"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// Statement is SQL with ? for its arguments.
type Statement = strandline.Statement

// DB is one way to reach a database. Its errors carry Strandline's codes, whatever the database is.
type DB interface {
	// Batch commits statements in one request.
	Batch(ctx context.Context, statements []Statement) error
	// Update commits an interactive transaction, calling fn again after each conflict.
	// If fn fails, nothing is written and its error is returned.
	Update(ctx context.Context, fn func(Tx) error) error
	// Query reads the replica at hand. Integers come as int64.
	Query(ctx context.Context, query Statement) ([][]any, error)
}

// KeyedDB is a DB that commits at most one batch under each key.
type KeyedDB interface {
	BatchOnce(ctx context.Context, key string, statements []Statement) error
}

// Tx is an interactive transaction.
type Tx interface {
	// Read returns the one integer that a query gives.
	Read(query Statement) (int64, error)
	// Insert runs an INSERT and returns the new row's id.
	Insert(insert Statement) (int64, error)
	// Finish runs the last statements. They may travel with the commit, so their errors may come from Update.
	Finish(statements []Statement) error
}

// Embedded reaches a strand through the Go API.
type Embedded struct{ *strandline.Strand }

// Batch implements DB.
func (e Embedded) Batch(ctx context.Context, statements []Statement) error {
	_, err := e.Strand.Batch(ctx, statements)
	return err
}

// BatchOnce implements KeyedDB.
func (e Embedded) BatchOnce(ctx context.Context, key string, statements []Statement) error {
	_, err := e.Strand.Batch(ctx, statements, strandline.Key(key))
	return err
}

// Queued is Embedded, but its batches go through the outbox.
type Queued struct{ Embedded }

// Batch implements DB. It waits for the write's verdict.
func (q Queued) Batch(ctx context.Context, statements []Statement) error {
	id, err := q.Queue(ctx, statements)
	if err != nil {
		return err
	}
	w, err := q.Await(ctx, id)
	switch {
	case err != nil:
		return failure.New(failure.UnknownOutcome, "the queued write has no verdict: %v", err)
	case w.State != strandline.Committed:
		return failure.New(failure.Rejected, "the queued write is %s", w.State)
	default:
		return nil
	}
}

// Update implements DB.
func (e Embedded) Update(ctx context.Context, fn func(Tx) error) error {
	_, err := e.Strand.Update(ctx, func(tx *strandline.Tx) error { return fn(embeddedTx{tx}) })
	return err
}

// Query implements DB with a fresh read.
func (e Embedded) Query(ctx context.Context, query Statement) ([][]any, error) {
	result, err := e.Strand.Query(ctx, query)
	if err != nil {
		return nil, err
	}
	return result.Rows, nil
}

// Remote is Embedded, but its interactive transactions run on a storage device.
type Remote struct{ Embedded }

// Update implements DB.
func (r Remote) Update(ctx context.Context, fn func(Tx) error) error {
	_, err := r.Strand.Update(ctx, func(tx *strandline.Tx) error { return fn(embeddedTx{tx}) }, strandline.Remote())
	return err
}

type embeddedTx struct{ *strandline.Tx }

func (t embeddedTx) Read(query Statement) (n int64, err error) {
	err = t.QueryRow(query.SQL, query.Args...).Scan(&n)
	return n, err
}

func (t embeddedTx) Insert(insert Statement) (int64, error) {
	result, err := t.Exec(insert.SQL, insert.Args...)
	if err != nil {
		return 0, err
	}
	id, _ := result.LastInsertID()
	return id, nil
}

func (t embeddedTx) Finish(statements []Statement) error {
	for _, s := range statements {
		if _, err := t.Exec(s.SQL, s.Args...); err != nil {
			return err
		}
	}
	return nil
}
