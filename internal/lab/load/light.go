package load

import (
	"cmp"
	"context"
	"fmt"

	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Light reaches a strand through a device that keeps no replica.
type Light struct{ Device *light.Device }

func forLight(statements []Statement) []programs.Statement {
	converted := make([]programs.Statement, len(statements))
	for i, s := range statements {
		converted[i] = programs.Statement(s)
	}
	return converted
}

// Batch implements DB.
func (l Light) Batch(ctx context.Context, statements []Statement) error {
	return l.BatchOnce(ctx, "", statements)
}

// BatchOnce implements KeyedDB.
func (l Light) BatchOnce(ctx context.Context, key string, statements []Statement) error {
	_, err := l.Device.Commit(ctx, key, forLight(statements)...)
	return err
}

// Update implements DB, on a storage device.
func (l Light) Update(ctx context.Context, fn func(Tx) error) error {
	var refusal error
	_, err := l.Device.Transactions().Retry(ctx, txn.Options{Declared: true}, func(tx *txn.Tx) (txn.Receipt, error) {
		refusal = fn(lightTx{ctx, tx})
		return tx.Finish(ctx, refusal == nil)
	})
	return cmp.Or(err, refusal)
}

// Query implements DB with a remote read.
func (l Light) Query(ctx context.Context, query Statement) ([][]any, error) {
	reply, err := l.Device.Read(ctx, programs.Statement(query))
	if err != nil {
		return nil, err
	}
	return reply.Results[0].Rows, nil
}

type lightTx struct {
	ctx context.Context //nolint:containedctx // a Tx's methods take none
	tx  *txn.Tx
}

func (t lightTx) Read(query Statement) (int64, error) {
	result, err := t.tx.Run(t.ctx, programs.Statement(query))
	if err != nil {
		return 0, err
	}
	if len(result.Rows) == 1 {
		if n, ok := result.Rows[0][0].(int64); ok {
			return n, nil
		}
	}
	return 0, fmt.Errorf("%s gave %v, and not one integer", query.SQL, result.Rows)
}

func (t lightTx) Insert(insert Statement) (int64, error) {
	result, err := t.tx.Run(t.ctx, programs.Statement(insert))
	if err != nil {
		return 0, err
	}
	id, _, err := t.tx.LastInsertID(t.ctx, result)
	return id, err
}

func (t lightTx) Finish(statements []Statement) error {
	for _, s := range statements { // one at a time, so that each can wait to travel with the commit
		if _, err := t.tx.Run(t.ctx, programs.Statement(s)); err != nil {
			return err
		}
	}
	return nil
}
