package faults

import (
	"cmp"
	"context"
	"database/sql"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/check"
)

// Phones also go through database/sql, which takes row counts on demand, and ends a transaction from another goroutine
// when its context does.

func (u *user) viaDriver(t check.Transfer, send func(context.Context, *sql.DB, *check.Op) error, options ...strandline.Option) check.Op {
	db := u.node.embedded.DB(options...)
	defer db.Close()
	return u.withPatience(oneOf(u.random, u.briefly(), 2*check.RefusalLimit), t, func(ctx context.Context, op *check.Op) error {
		op.Unstamped = true
		err := send(ctx, db, op)
		if errors.Is(err, sql.ErrTxDone) {
			return cmp.Or(ctx.Err(), err)
		}
		return err
	})
}

func (u *user) driverExec() check.Op {
	t := u.transfer()
	return u.viaDriver(t, func(ctx context.Context, db *sql.DB, _ *check.Op) error {
		insert := t.Triggered()[0]
		_, err := db.ExecContext(ctx, insert.SQL, insert.Args...)
		return err
	})
}

// driverTransaction is counted, begun in each way that the manual offers.
func (u *user) driverTransaction() check.Op {
	t := u.transfer()
	debit, rest := t.Counted()
	options := oneOf(u.random, nil, []strandline.Option{strandline.Optimistic()}, []strandline.Option{strandline.Chained()})
	return u.viaDriver(t, func(ctx context.Context, db *sql.DB, op *check.Op) error {
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }() // nothing is concluded from it
		result, err := tx.ExecContext(ctx, debit.SQL, debit.Args...)
		if err != nil {
			return err
		}
		debited, err := result.RowsAffected()
		if op.Saw = []check.Balance{covers(t.Payer, t.Amount, debited == 1)}; debited == 0 {
			op.Kind, rest = check.Decline, nil
		}
		for i := 0; err == nil && i < len(rest); i++ {
			_, err = tx.ExecContext(ctx, rest[i].SQL, rest[i].Args...)
		}
		if err != nil {
			return err
		}
		return tx.Commit()
	}, options...)
}

// driverRead has SQL give the stamp, as database/sql has no place for one.
func (u *user) driverRead() check.Op {
	level, options := check.Fresh, []strandline.Option(nil)
	if u.random.IntN(3) == 0 {
		level, options = check.Remote, []strandline.Option{strandline.Remote()}
	}
	db := u.node.embedded.DB(options...)
	defer db.Close()
	return u.request(u.node, check.Op{Kind: check.Read, Level: level}, func(ctx context.Context, op *check.Op) error {
		return scanStamped(db.QueryRowContext(ctx, selectStamped), op)
	})
}

// driverPeek is peekCarelessly through database/sql, whose callers defer a rollback and never look at its error.
func (u *user) driverPeek() check.Op {
	db := u.node.embedded.DB()
	defer db.Close()
	return u.request(u.node, check.Op{Kind: check.Look, Level: check.Fresh}, func(ctx context.Context, op *check.Op) error {
		tx, err := db.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		return scanStamped(tx.QueryRowContext(ctx, selectStamped), op)
	})
}

const selectStamped = `SELECT *, strand_position(), strand_stale() FROM (` + check.SelectState + `)`

func scanStamped(row *sql.Row, op *check.Op) error {
	var seq, chain int64
	var balances string
	err := row.Scan(&seq, &chain, &balances, &op.Position, &op.LabelledStale)
	op.State = check.NewState(seq, chain, balances)
	return err
}
