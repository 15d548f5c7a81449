package transactions_test

import (
	"context"
	"database/sql"
	"errors"
	"iter"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestOneShotWrites(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "")
	r := must(ada.Exec(n.Ctx, "INSERT INTO notes(body) VALUES (:body) RETURNING body", sql.Named("body", "hello")))
	if id, ok := r.LastInsertID(); id != 1 || !ok || r.RowsAffected() != 1 || r.Rows[0][0] != "hello" {
		t.Errorf("the insert gave %+v", r)
	}
	if read := n.Shows(n.Root, "SELECT body FROM notes", "[[hello]]"); read.Position != r.Position || read.Stale {
		t.Errorf("a fresh read after position %d is stamped %+v", r.Position, read.Stamp)
	}

	n.Is(errOf(ada.Batch(n.Ctx, testkit.Statements("DELETE FROM notes", "SELECT require(0, 'no')"))), strandline.ErrRejected)
	n.Is(errOf(ada.Exec(n.Ctx, "UPDATE accounts SET balance = -1")), strandline.ErrRejected)
	n.Is(errOf(ada.Exec(n.Ctx, "DROP TABLE notes")), strandline.ErrForbidden)
	n.Is(errOf(ada.Exec(n.Ctx, "SELEKT")), strandline.ErrSQL)
	n.Is(errOf(ada.Exec(n.Ctx, "SELECT ?", struct{}{})), strandline.ErrInvalid)

	deposit := testkit.Statements("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
	first, again := must(ada.Batch(n.Ctx, deposit, strandline.Key("k"))), must(ada.Batch(n.Ctx, deposit, strandline.Key("k")))
	if first.Position != again.Position {
		t.Errorf("one key gave positions %d and %d", first.Position, again.Position)
	}
	n.Shows(ada, "SELECT balance, (SELECT count(*) FROM notes) FROM accounts WHERE id = 1", "[[101 1]]")
}

func TestReadsAtEachLevel(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "read")
	for name, level := range map[string][]strandline.Option{"fresh": nil, "stale": {strandline.Stale()}, "remote": {strandline.Remote()}} {
		var sum, count int
		stamp, err := ada.View(n.Ctx, func(tx *strandline.Tx) error {
			return errors.Join(tx.QueryRow("SELECT sum(balance) FROM accounts").Scan(&sum), tx.QueryRow("SELECT count(*) FROM accounts").Scan(&count))
		}, level...)
		if err != nil || sum != 300 || count != 3 || stamp.Position == 0 || stamp.Stale != (name == "stale") {
			t.Errorf("%s: %d in %d accounts at %+v: %v", name, sum, count, stamp, err)
		}
		if errOf(n.Root.Query(n.Ctx, strandline.SQL("DELETE FROM accounts"), level...)) == nil {
			t.Errorf("a %s query was allowed to write", name)
		}
	}
	n.Shows(ada, "SELECT count(*) FROM accounts", "[[3]]")
}

func TestOnlyWhatWasSeenConflicts(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "")
	for name, c := range map[string]struct {
		see  func(*strandline.Tx)
		want error
	}{
		"a guard":          {func(tx *strandline.Tx) { must(tx.Query("SELECT balance >= 5 FROM accounts WHERE id = 1")) }, nil},
		"a value":          {func(tx *strandline.Tx) { must(tx.Query("SELECT balance FROM accounts WHERE id = 1")) }, strandline.ErrConflict},
		"an unread row id": {func(tx *strandline.Tx) { must(tx.Exec("INSERT INTO notes DEFAULT VALUES")) }, nil},
		"a row id":         {func(tx *strandline.Tx) { must(tx.Exec("INSERT INTO notes DEFAULT VALUES")).LastInsertID() }, strandline.ErrConflict},
		"an unread count":  {func(tx *strandline.Tx) { must(tx.Exec("UPDATE notes SET body = ''")) }, nil},
		"a count":          {func(tx *strandline.Tx) { must(tx.Exec("UPDATE notes SET body = ''")).RowsAffected() }, strandline.ErrConflict},
	} {
		tx := must(ada.Begin(n.Ctx))
		c.see(tx)
		must(tx.Exec("UPDATE accounts SET balance = balance + 1 WHERE id = 2"))
		must(n.Root.Batch(n.Ctx, testkit.Statements("UPDATE accounts SET balance = balance + 1", "INSERT INTO notes DEFAULT VALUES")))
		if _, err := tx.Commit(n.Ctx); !errors.Is(err, c.want) {
			t.Errorf("having seen %s: got %v, want %v", name, err, c.want)
		}
		n.Is(errOf(tx.Commit(n.Ctx)), strandline.ErrInvalid)
	}
}

func TestUpdateValidatesItsCallbacksError(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "")
	errPoor, calls := errors.New("insufficient funds"), 0
	spend := func(tx *strandline.Tx) error {
		var balance int
		n.Is(tx.QueryRow("SELECT balance FROM accounts WHERE id = 1").Scan(&balance), nil)
		must(tx.Exec("INSERT INTO notes(body) VALUES ('spent')"))
		if calls++; calls == 1 {
			must(n.Root.Exec(n.Ctx, "UPDATE accounts SET balance = 150 WHERE id = 1"))
		}
		if balance < 150 {
			return errPoor
		}
		return errOf(tx.Exec("UPDATE accounts SET balance = ? WHERE id = 1", balance-150))
	}
	n.Is(errOf(ada.Update(n.Ctx, spend)), nil)
	n.Is(errOf(ada.Update(n.Ctx, spend)), errPoor)
	n.Shows(ada, "SELECT balance, (SELECT count(*) FROM notes) FROM accounts WHERE id = 1", "[[0 1]]")
}

func TestUpdateDoesNotCommitAfterASwallowedRollback(t *testing.T) {
	n := testkit.NewNetwork(t)
	_, err := n.Root.Update(n.Ctx, func(tx *strandline.Tx) error {
		if _, err := tx.Exec("INSERT INTO notes DEFAULT VALUES"); err != nil {
			return err // the first attempt may start before the schema has reached the replica
		}
		n.Is(errOf(tx.Exec("UPDATE OR ROLLBACK accounts SET balance = -1")), strandline.ErrRejected)
		return nil
	})
	n.Is(err, strandline.ErrRejected)
	n.Shows(n.Root, "SELECT count(*) FROM notes", "[[0]]")
}

func TestWithoutAQuorum(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "")
	n.Root.Node.Close()
	ada.Restart()

	n.Is(errOf(ada.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('refused')")), strandline.ErrNoQuorum)
	if r := n.Shows(ada, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale()); !r.Stale {
		t.Error("a stale read isn't labelled")
	}
	if findings := ada.Node.Doctor(n.Ctx); findings[0].Severity != strandline.Problem || !strings.Contains(findings[0].Summary, "0 of 1") {
		t.Errorf("the doctor finds %+v", findings)
	}
	note := testkit.Statements("INSERT INTO notes(body) VALUES ('queued')")
	overdraft := must(ada.Queue(n.Ctx, testkit.Statements("UPDATE accounts SET balance = -1")))
	expired := must(ada.Queue(n.Ctx, note, strandline.Expires(time.Now().Add(-time.Minute))))
	good := must(ada.Queue(n.Ctx, note, strandline.Key("k")))
	if again := must(ada.Queue(n.Ctx, note, strandline.Key("k"))); again != good {
		t.Errorf("one key queued %s and %s", good, again)
	}
	n.Is(ada.Dismiss(good), strandline.ErrInvalid)

	ada.Restart()
	n.Root.Restart()
	for id, want := range map[string]strandline.WriteState{overdraft: strandline.Rejected, expired: strandline.Rejected, good: strandline.Committed} {
		if w := must(ada.Await(n.Ctx, id)); w.State != want || len(w.Statements) != 1 || (w.Reason == "") != (want == strandline.Committed) {
			t.Errorf("got %+v, want it %s", w, want)
		}
		n.Is(ada.Dismiss(id), nil)
	}
	n.Shows(ada, "SELECT body FROM notes", "[[queued]]")
	if left := must(ada.Outbox()); len(left) != 0 {
		t.Errorf("the outbox still has %+v", left)
	}
}

func TestSyncOnceWhileSuspended(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "")
	ada.Node.Suspend()
	must(ada.Queue(n.Ctx, testkit.Statements("INSERT INTO notes(body) VALUES ('from ada')")))
	must(n.Root.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('from root')"))
	n.Is(ada.Node.SyncOnce(n.Ctx), nil)
	n.Shows(ada, "SELECT body FROM notes", "[[from root] [from ada]]", strandline.Stale())
}

func TestWatchYieldsOnlyChanges(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "read")
	ctx, cancel := context.WithCancel(n.Ctx)
	defer cancel()
	next, stop := iter.Pull2(ada.Watch(ctx, strandline.SQL("SELECT balance FROM accounts WHERE id = 1")))
	defer stop()
	for _, want := range []int64{100, 101, 102, 103} {
		if r, err, _ := next(); err != nil || r.Rows[0][0] != want {
			t.Fatalf("got %+v, %v; want %d", r, err, want)
		}
		if want == 103 { // a result that was left unread could still come before the error
			break
		}
		must(n.Root.Exec(n.Ctx, "UPDATE accounts SET balance = balance + 1 WHERE id = 2"))
		must(n.Root.Exec(n.Ctx, "UPDATE accounts SET balance = balance + 1 WHERE id = 1"))
	}
	must(n.Root.Exec(n.Ctx, "DROP TABLE accounts"))
	n.Shows(ada, "SELECT 1", "[[1]]")
	_, err, _ := next()
	n.Is(err, strandline.ErrSQL)
}

func TestExportThenCreateFromIt(t *testing.T) {
	n := testkit.NewNetwork(t)
	path := filepath.Join(t.TempDir(), "market.db")
	must(n.Root.Export(n.Ctx, path))
	copied := &testkit.Peer{Strand: must(n.Root.Node.Create(n.Ctx, "copy", strandline.CreateOptions{From: path}))}
	n.Shows(copied, "SELECT sum(balance), (SELECT name FROM strand_members) FROM accounts", "[[300 founder]]")
	n.Is(errOf(n.Root.Node.Create(n.Ctx, "copy", strandline.CreateOptions{})), strandline.ErrInvalid)
	n.Is(errOf(n.Root.Node.Strand("nothing")), strandline.ErrNotFound)
}

func TestScan(t *testing.T) {
	n := testkit.NewNetwork(t)
	type cents int32
	var (
		amount  cents
		yes     bool
		missing *string
		at      time.Time
		blob    []byte
		small   int8
	)
	now := time.Now()
	r := must(n.Root.Query(n.Ctx, strandline.SQL("SELECT ?, ?, ?, ?, ?", cents(300), true, missing, now, []byte{1})))
	if err := r.Scan(&amount, &yes, &missing, &at, &blob); err != nil || amount != 300 || !yes || missing != nil || !at.Equal(now) || len(blob) != 1 {
		t.Errorf("scanned %v %v %v %v %v: %v", amount, yes, missing, at, blob, err)
	}
	n.Is(r.Scan(&small, &yes, &missing, &at, &blob), strandline.ErrInvalid)
	n.Is(r.Scan(&amount, &yes, &amount, &at, &blob), strandline.ErrInvalid)
	n.Is(r.Scan(&amount), strandline.ErrInvalid)
	n.Is(r.ScanRow(1, &amount), sql.ErrNoRows)
}

func TestDatabaseSQL(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Root.Node.Close()
	db := must(sql.Open("strandline", n.Root.Config.Dir+"?strand=market"))
	defer db.Close()
	now := time.Now()
	must(db.ExecContext(n.Ctx, "CREATE TABLE keyless(x)"))
	hiding := must(db.BeginTx(n.Ctx, nil))
	if id, err := must(hiding.ExecContext(n.Ctx, "INSERT INTO keyless VALUES (1)")).LastInsertId(); err == nil {
		t.Errorf("a hidden row id was given as %d", id)
	}
	if err := hiding.Rollback(); err != nil {
		t.Fatal(err)
	}
	if id := must(must(db.ExecContext(n.Ctx, "INSERT INTO notes(at) VALUES (?)", now)).LastInsertId()); id != 1 {
		t.Errorf("the row id is %d", id)
	}
	read := must(db.PrepareContext(n.Ctx, "SELECT at FROM notes WHERE id = :id"))
	defer read.Close()
	var at time.Time
	if err := read.QueryRowContext(n.Ctx, sql.Named("id", 1)).Scan(&at); err != nil || !at.Equal(now) {
		t.Errorf("read %v, %v", at, err)
	}

	winner, loser := must(db.BeginTx(n.Ctx, nil)), must(db.BeginTx(n.Ctx, nil))
	for _, tx := range []*sql.Tx{winner, loser} {
		var balance int
		n.Is(tx.QueryRowContext(n.Ctx, "SELECT balance FROM accounts WHERE id = 1").Scan(&balance), nil)
		must(tx.ExecContext(n.Ctx, "UPDATE accounts SET balance = ? WHERE id = 1", balance-100))
	}
	n.Is(winner.Commit(), nil)
	n.Is(loser.Commit(), strandline.ErrConflict)
	n.Is(errOf(db.ExecContext(n.Ctx, "DELETE FROM notes; SELECT require(0, 'no')")), strandline.ErrRejected)
	n.Is(read.QueryRowContext(n.Ctx, sql.Named("id", 1)).Scan(&at), nil)
	n.Is(errOf(sql.Open("strandline", "nowhere")), strandline.ErrInvalid)
}

func TestManyUpdatesOfOneCounter(t *testing.T) {
	n := testkit.NewNetwork(t)
	var writers sync.WaitGroup
	var provisional atomic.Bool
	for _, p := range []*testkit.Peer{n.Root, n.Join("ada", ""), n.Join("bob", "")} {
		for range 30 {
			writers.Go(func() {
				for range 5 {
					must(p.Update(n.Ctx, func(tx *strandline.Tx) error {
						var balance int
						provisional.CompareAndSwap(false, tx.Stamp().Provisional)
						return errors.Join(tx.QueryRow("SELECT balance FROM accounts WHERE id = 1").Scan(&balance),
							errOf(tx.Exec("UPDATE accounts SET balance = ? WHERE id = 1", balance+1)))
					}))
					if stamp := must(p.Query(n.Ctx, strandline.SQL("SELECT 1"), strandline.Stale())).Stamp; stamp.Provisional {
						t.Error("a plain read saw pending transactions")
					}
				}
			})
		}
	}
	writers.Wait()
	n.Shows(n.Root, "SELECT balance FROM accounts WHERE id = 1", "[[550]]")
	if !provisional.Load() {
		t.Error("no transaction was chained")
	}
}
