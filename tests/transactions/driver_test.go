package transactions_test

import (
	"context"
	"errors"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestARowCountThatItsContextCutShortGivesTheContextsError(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "CREATE TABLE orders(id INTEGER PRIMARY KEY)"))
	db := n.Root.DB(strandline.Optimistic())
	ctx, cancel := context.WithCancel(n.Ctx)
	order := must(must(db.BeginTx(ctx, nil)).Exec("INSERT INTO orders VALUES (NULL)"))
	cancel()
	n.Eventually("database/sql rolls back", func() bool { return db.Stats().InUse == 0 })
	n.Is(errOf(order.RowsAffected()), context.Canceled)
	n.Is(errOf(order.LastInsertId()), context.Canceled)

	// The context's error says that nothing committed, so it is not given for a context that ends later.
	ctx, cancel = context.WithCancel(n.Ctx)
	tx := must(db.BeginTx(ctx, nil))
	order = must(tx.Exec("INSERT INTO orders VALUES (NULL)"))
	n.Is(tx.Rollback(), nil)
	cancel()
	n.Is(errOf(order.RowsAffected()), strandline.ErrInvalid)
}

const debitReturning = "UPDATE accounts SET balance = 99 WHERE id = 1 RETURNING balance"

// endsWithDebit ends once the debit has committed, but too late to wake whoever waits for the verdict.
type endsWithDebit struct {
	context.Context //nolint:containedctx // it is one
	n               *testkit.Network
}

func (c endsWithDebit) Err() error {
	if must(c.n.Root.Query(c.n.Ctx, strandline.SQL(testkit.FirstBalance))).Rows[0][0] == int64(99) {
		return context.DeadlineExceeded
	}
	return nil
}

func TestAQueryThatCommitsAsItsContextEndsDoesNotFailForGood(t *testing.T) {
	n := testkit.NewNetwork(t)
	db, ctx := n.Join("ada", "write").DB(), endsWithDebit{context.WithoutCancel(n.Ctx), n}
	var balance int
	n.Is(db.QueryRowContext(ctx, debitReturning).Scan(&balance), strandline.ErrUnknownOutcome)
	n.Shows(n.Root, testkit.FirstBalance, "[[99]]")
}

// database/sql gives a context's error by itself, for every driver. So that error must never pass for a refusal.
func TestAContextThatEndsOverTheRowsOfACommittedWriteGivesNoRefusal(t *testing.T) {
	n := testkit.NewNetwork(t)
	ctx, cancel := context.WithCancel(n.Ctx)
	rows, err := n.Root.DB().QueryContext(ctx, debitReturning)
	n.Is(err, nil)
	defer rows.Close()
	cancel()
	n.Eventually("the rows fail", func() bool { return rows.Err() != nil })
	n.Shows(n.Root, testkit.FirstBalance, "[[99]]")
	n.Is(rows.Err(), context.Canceled)
	if code, ok := errors.AsType[strandline.Code](rows.Err()); ok {
		t.Error("the error has the code", code)
	}
}

func TestAScriptsSettingsDoNotReachThePoolsNextUser(t *testing.T) {
	n := testkit.NewNetwork(t)
	db := n.Root.DB()
	defer db.Close()
	db.SetMaxOpenConns(1)
	keysAre := func(want bool) {
		t.Helper()
		var on bool
		if n.Is(db.QueryRow("PRAGMA foreign_keys").Scan(&on), nil); on != want {
			t.Errorf("foreign keys are on: %t", on)
		}
	}
	must(db.Exec("CREATE TABLE people(id INTEGER PRIMARY KEY); CREATE TABLE pets(owner REFERENCES people)"))
	must(db.Exec("PRAGMA foreign_keys = OFF; CREATE TABLE new_people(id INTEGER PRIMARY KEY); DROP TABLE people; ALTER TABLE new_people RENAME TO people"))
	keysAre(true)
	must(db.Exec("PRAGMA foreign_keys = OFF")) // as migration tools send it
	must(db.Exec("DELETE FROM people"))
	keysAre(false)
	must(db.Exec("DELETE FROM people; PRAGMA foreign_keys = ON"))
	keysAre(true)
}

// This is expected to fail.
func TestAQueryOfTheSettingsSeesThatItsConnectionHasForeignKeysOff(t *testing.T) {
	db := testkit.NewNetwork(t).Root.DB()
	defer db.Close()
	db.SetMaxOpenConns(1)
	must(db.Exec("PRAGMA foreign_keys = OFF"))
	var on bool
	if must(0, db.QueryRow("SELECT * FROM pragma_foreign_keys").Scan(&on)); !on {
		t.Error(testkit.FaultIsGone)
	}
}
