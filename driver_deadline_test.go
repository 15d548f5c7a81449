package strandline_test

import (
	"context"
	"testing"

	"github.com/strandline/strandline"
)

func TestARowCountThatItsContextCutShortGivesTheContextsError(t *testing.T) {
	n := newNetwork(t)
	must(n.root.Exec(n.ctx, "CREATE TABLE orders(id INTEGER PRIMARY KEY)"))
	db := n.root.DB(strandline.Optimistic())
	ctx, cancel := context.WithCancel(n.ctx)
	order := must(must(db.BeginTx(ctx, nil)).Exec("INSERT INTO orders VALUES (NULL)"))
	cancel()
	n.eventually("database/sql rolls back", func() bool { return db.Stats().InUse == 0 })
	n.is(errOf(order.RowsAffected()), context.Canceled)
	n.is(errOf(order.LastInsertId()), context.Canceled)

	// The context's error says that nothing committed, so it is not given for a context that ends later.
	ctx, cancel = context.WithCancel(n.ctx)
	tx := must(db.BeginTx(ctx, nil))
	order = must(tx.Exec("INSERT INTO orders VALUES (NULL)"))
	n.is(tx.Rollback(), nil)
	cancel()
	n.is(errOf(order.RowsAffected()), strandline.ErrInvalid)
}
