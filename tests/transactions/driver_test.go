package transactions_test

import (
	"context"
	"database/sql"
	"errors"
	"math"
	"testing"
	"time"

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

func TestAQueryOfTheSettingsSeesThatItsConnectionHasForeignKeysOff(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "CREATE VIEW settings AS SELECT * FROM pragma_foreign_keys"))
	must(n.Root.Exec(n.Ctx, "CREATE TABLE seen(v)"))
	for level, opts := range [][]strandline.Option{nil, {strandline.Stale()}, {strandline.WithQueued()}, {strandline.Remote()}, {strandline.Optimistic()}} {
		db := n.Root.DB(opts...)
		defer db.Close()
		db.SetMaxOpenConns(1)
		must(db.Exec("PRAGMA foreign_keys = OFF; PRAGMA legacy_alter_table = ON"))
		for _, query := range []string{
			"SELECT * FROM pragma_foreign_keys", "SELECT * FROM main.PRAGMA_foreign_keys()", "SELECT * FROM settings", "SELECT NOT legacy_alter_table FROM pragma_legacy_alter_table",
			"SELECT count(*) FROM (SELECT 1 AS foreign_keys) JOIN pragma_foreign_keys USING (foreign_keys)",
		} {
			exactOrRefused := func(row *sql.Row) {
				var on bool
				if err := row.Scan(&on); on || err != nil && !errors.Is(err, strandline.ErrInvalid) {
					t.Errorf("at level %d, %s gave %t, %v", level, query, on, err)
				}
			}
			for _, readOnly := range []bool{false, true} {
				exactOrRefused(db.QueryRow(query))
				tx := must(db.BeginTx(n.Ctx, &sql.TxOptions{ReadOnly: readOnly}))
				exactOrRefused(tx.QueryRow(query))
				n.Is(tx.Rollback(), nil)
			}
		}
		must(db.Exec("INSERT INTO seen SELECT * FROM pragma_foreign_keys"))
	}
	n.Shows(n.Root, "SELECT DISTINCT v FROM seen", "[[0]]")
	n.Is(errOf(n.Root.Query(n.Ctx, strandline.SQL("SELECT * FROM pragma_journal_mode"))), strandline.ErrInvalid)
}

func TestAnArgumentThatWouldBeAlteredIsRefused(t *testing.T) {
	n := testkit.NewNetwork(t)
	db, newYork := n.Root.DB(), time.FixedZone("EST", -5*3600)
	defer db.Close()
	first, last := time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 31, 23, 59, 59, 999999999, time.UTC)
	for _, arg := range []any{time.Date(9999, 12, 31, 23, 0, 0, 0, newYork), first.Add(-1), new(last.Add(1)), math.NaN(), float32(math.NaN())} {
		n.Is(errOf(n.Root.Query(n.Ctx, strandline.SQL("SELECT ?", arg))), strandline.ErrInvalid)
		n.Is(errOf(n.Root.Queue(n.Ctx, []strandline.Statement{strandline.SQL("DELETE FROM accounts WHERE :v", sql.Named("v", arg))})), strandline.ErrInvalid)
		n.Is(errOf(db.Exec("SELECT ?", arg)), strandline.ErrInvalid)
	}
	var ordered bool
	if n.Is(db.QueryRow("SELECT ?1 < ?2 AND ?2 < ?3 AND ?4 > 1e308", first, time.Now(), last, math.Inf(1)).Scan(&ordered), nil); !ordered {
		t.Error("the first and last times don't enclose today")
	}
	n.Is(errOf(db.Exec("SELECT 1\x00; DELETE FROM accounts")), strandline.ErrSQL)
}

func TestATransactionThatAStatementsContextEndedSaysSo(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "CREATE TABLE orders(id)"))
	for _, opts := range [][]strandline.Option{nil, {strandline.Remote()}} {
		db := n.Root.DB(opts...)
		defer db.Close()
		tx := must(db.Begin())
		must(tx.Exec("INSERT INTO orders VALUES (1)"))
		ctx, cancel := context.WithTimeout(n.Ctx, 200*time.Millisecond)
		defer cancel()
		n.Is(errOf(tx.ExecContext(ctx, "SELECT count(*) FROM generate_series(1, 1e12)")), context.DeadlineExceeded)
		n.Is(errOf(tx.Exec("INSERT INTO orders VALUES (2)")), strandline.ErrInvalid)
		n.Is(tx.Commit(), strandline.ErrInvalid)
	}
	n.Shows(n.Root, "SELECT count(*) FROM orders", "[[0]]")
}
