package engine

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const speculationSchema = `CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT CHECK (balance >= 0));
	INSERT INTO account VALUES (1, 10);
	CREATE TABLE orders(id INTEGER PRIMARY KEY, note TEXT UNIQUE);
	CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT, orders INT REFERENCES orders(id));
	CREATE TRIGGER fixed BEFORE UPDATE ON items BEGIN SELECT RAISE(ABORT, 'items never change'); END;
	INSERT INTO orders VALUES (1, 'old')`

var pendingWrites = []string{
	"UPDATE account SET balance = 4", "INSERT INTO orders(note) VALUES ('pending'), ('pending too')", "INSERT INTO items(orders) VALUES (2)",
}

// speculate starts a transaction behind pendingWrites, and returns their program too.
func speculate(t *testing.T) (*testStrand, *Speculation, []byte) {
	s := newStrand(t, speculationSchema)
	var statements []programs.Statement
	for _, sql := range pendingWrites {
		statements = append(statements, programs.Statement{SQL: sql})
	}
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	must(t, err)
	changes, err := s.pool.Rehearse(t.Context(), s.base(), admin, program, Budget{})
	must(t, err)
	pending := s.base()
	pending.Pages, pending.Provisional = pages.Overlay{Base: pending.Pages, Changes: changes}, true
	speculation, err := s.pool.Speculate(t.Context(), programs.NewProxy(admin).Record, s.base(), pending, admin)
	must(t, err)
	t.Cleanup(speculation.Close)
	return s, speculation, program
}

func TestASpeculationCommitsBehindThePendingWritesWithItsRowIDs(t *testing.T) {
	s, speculation, pending := speculate(t)
	for _, step := range []struct{ sql, rows string }{
		{"SELECT balance >= 3 FROM account", "[[1]]"},
		{"INSERT INTO orders(note) VALUES ('mine') RETURNING id, note", "[[4 mine]]"},
		{"SELECT last_insert_rowid()", "[[4]]"},
		{"INSERT INTO items(orders) VALUES (4), (4), (4) RETURNING id", "[[2] [3] [4]]"},
		{"INSERT INTO items(orders) VALUES (4) RETURNING id", "[[5]]"},
		{"SELECT note, count(*) FROM orders JOIN items ON orders = orders.id WHERE orders.id = 4", "[[mine 4]]"},
	} {
		r, differs, err := speculation.Run(t.Context(), programs.Statement{SQL: step.sql})
		if err != nil || differs || fmt.Sprint(r.Rows) != step.rows {
			t.Fatalf("%s gave %v, %v, and differs is %v", step.sql, r, err, differs)
		}
		speculation.TookLastInsertID(r)
	}
	if _, differs, err := speculation.Run(t.Context(), programs.Statement{SQL: "UPDATE items SET orders = 1"}); err == nil || differs {
		t.Errorf("after the renumbering, the trigger gave %v, and differs is %v", err, differs)
	}
	program := speculation.Program(true)
	if s.pool.Trial(t.Context(), s.base(), admin, program, false, Budget{}).Err == nil {
		t.Error("it would commit without the pending writes, and leave a gap that SQLite wouldn't")
	}
	must(t, s.writer.Run(admin, pending, Budget{}).Err)
	must(t, s.writer.Run(admin, program, Budget{}).Err)
}

func TestASpeculationShowsNothingPending(t *testing.T) {
	for sql, want := range map[string]string{
		"SELECT balance FROM account":                           "[[10]] 0",
		"SELECT max(id) FROM orders":                            "[[1]] 0",
		"UPDATE account SET balance = balance - 5":              "[] 1",
		"UPDATE account SET balance = 0 WHERE balance < 5":      "[] 0",
		"DELETE FROM orders WHERE note = 'pending too'":         "[] 0",
		"INSERT INTO orders(note) VALUES ('pending')":           "[] 1",
		"INSERT INTO items(orders) VALUES (3)":                  "rejected",
		"INSERT INTO orders(id) SELECT balance FROM account":    "[] 1",
		"INSERT INTO orders(note) SELECT note||'!' FROM orders": "[] 1",

		"INSERT INTO orders(note) VALUES ('') RETURNING (SELECT count(*) FROM orders)":       "[[2]] 1",
		"INSERT INTO orders(note) VALUES ('') RETURNING (SELECT balance FROM account) AS id": "[[10]] 1",
	} {
		s, speculation, _ := speculate(t)
		_, _, err := speculation.Run(t.Context(), programs.Statement{SQL: "SELECT 'first'"})
		must(t, err)
		r, differs, err := speculation.Run(t.Context(), programs.Statement{SQL: sql})
		got := "rejected"
		if err == nil {
			got = fmt.Sprint(r.Rows, r.RowsAffected)
		}
		if got != want || !differs || speculation.Ahead() {
			t.Errorf("%s gave %s (%v), want %s; differs is %v", sql, got, err, want, differs)
		}
		// What is left is a sound transaction on the committed state.
		must(t, s.writer.Run(admin, speculation.Program(true), Budget{}).Err)
	}
}

func TestFormOfIgnoresOnlyValues(t *testing.T) {
	form := sqltext.FormOf("SELECT a FROM t WHERE b = 1 AND c = 'x'")
	if form != sqltext.FormOf("SELECT a FROM t WHERE b = 25.5 AND c = 'other'") || form == sqltext.FormOf("SELECT a FROM u WHERE b = 1 AND c = 'x'") {
		t.Error("the forms are wrong")
	}
}

func FuzzAnswer(f *testing.F) {
	proxy := programs.NewProxy(admin)
	_, _ = proxy.Add(programs.Statement{SQL: "INSERT INTO orders(note) VALUES (?) RETURNING id", Args: []any{"x"}})
	f.Add(proxy.Request(true))
	f.Add([]byte{0, 1, 0, 1})
	s := newStrand(f, speculationSchema)
	f.Fuzz(func(t *testing.T, data []byte) {
		if tx, err := s.pool.BeginFor(t.Context(), data, s.base(), admin, true); err == nil {
			_, _ = tx.Answer(t.Context(), data, Budget{Elapsed: 1e9})
			tx.Close()
		}
		p := programs.NewProxy(admin)
		_, _ = p.Add(programs.Statement{SQL: "SELECT 1"})
		_ = p.Absorb(data, 1) // neither end may panic, whatever the other sends
	})
}
