package contention_test

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
)

// stepwise makes transactions as a libSQL client does: BEGIN IMMEDIATE goes with the first query,
// and the retry after a conflict is a new transaction.
type stepwise struct{ load.Embedded }

// onDefaultURL is stepwise with fresh, committed reads, as under /strands/.
type onDefaultURL struct{ load.Embedded }

func (db onDefaultURL) Update(ctx context.Context, fn func(load.Tx) error) error {
	for {
		tx, err := db.Begin(ctx)
		if err != nil {
			return err
		}
		if verdict := fn(&steps{Tx: tx, ctx: ctx}); verdict != nil {
			tx.Discard()
			return verdict
		}
		if _, err := tx.Commit(ctx); !errors.Is(err, strandline.ErrConflict) {
			return err
		}
	}
}

func (db stepwise) Update(ctx context.Context, fn func(load.Tx) error) error {
	for {
		tx := &steps{ctx: ctx, strand: db.Strand}
		verdict := fn(tx)
		if tx.Tx == nil {
			return verdict
		}
		if _, err := tx.Commit(ctx); err == nil {
			return verdict
		} else if !errors.Is(err, strandline.ErrConflict) {
			return err
		}
	}
}

type steps struct {
	*strandline.Tx
	ctx    context.Context
	strand *strandline.Strand
}

func (s *steps) Read(query load.Statement) (n int64, err error) {
	if s.Tx == nil {
		if s.Tx, err = s.strand.Begin(s.ctx, strandline.Chained(), strandline.StartsWith(query)); err != nil {
			return 0, err
		}
	}
	result, err := s.Run(s.ctx, query)
	if err == nil {
		err = result.Scan(&n)
	}
	return n, err
}

func (s *steps) Insert(insert load.Statement) (int64, error) {
	result, err := s.Run(s.ctx, insert)
	if err != nil {
		return 0, err
	}
	id, _ := result.LastInsertID()
	return id, nil
}

func (s *steps) Finish(statements []load.Statement) error {
	for _, statement := range statements {
		if _, err := s.Run(s.ctx, statement); err != nil {
			return err
		}
	}
	return nil
}
