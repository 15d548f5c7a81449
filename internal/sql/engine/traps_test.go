package engine

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Each test here is a way in which a reused SQLite connection silently returns wrong data.

func TestDiscardedCommitIsForgotten(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); CREATE VIRTUAL TABLE f USING fts5(v)`)
	o := s.pool.Trial(background, s.base(), admin, script(t, `INSERT INTO t VALUES('discarded'); INSERT INTO f VALUES('discarded')`), false, Budget{})
	must(t, o.Err)
	equal(t, []any{o.Wrote, len(s.pool.idle)}, []any{true, 1})
	s.want(`SELECT * FROM t UNION ALL SELECT * FROM f('discarded')`, "")
	s.exec(`INSERT INTO t VALUES('real'); INSERT INTO f VALUES('real')`)
	s.want(`SELECT * FROM t UNION ALL SELECT * FROM f('real OR discarded')`, "real real")
}

func TestDiscardedSchemaIsForgotten(t *testing.T) {
	s := newStrand(t, "")
	must(t, s.pool.Trial(background, s.base(), admin, script(t, `CREATE TABLE mine(v)`), false, Budget{}).Err)
	tx := s.begin(admin)
	s.run(tx, `CREATE TABLE mine(v)`)
	s.run(tx, `SELECT * FROM mine`)
	tx.Close()
	wantFailure(t, s.try(admin, `CREATE TABLE mine(v); SELECT * FROM mine; SELECT require(0, 'no')`), failure.Rejected, "no")
	s.exec(`CREATE TABLE theirs(v); INSERT INTO theirs VALUES(1)`)

	_, err := s.begin(admin).Run(background, stmt(`SELECT * FROM mine`))
	wantFailure(t, err, failure.SQL, "no such table")
	wantFailure(t, s.try(admin, `SELECT * FROM mine`), failure.SQL, "no such table")
}

func TestAnotherHistoryGetsAnotherConnection(t *testing.T) {
	mine, theirs := newStrand(t, `CREATE TABLE mine(v)`), newStrand(t, `CREATE TABLE theirs(v)`)
	mine.want(`SELECT * FROM mine`, "")
	for _, base := range []Base{{Epoch: 1}, {Strand: [16]byte{1}}} {
		base.Index, base.Pages = mine.index, theirs.head
		tx, err := mine.pool.Begin(base, admin, false)
		must(t, err)
		mine.run(tx, `SELECT * FROM theirs`)
		tx.Close()
	}
}

func TestReadersDoNotRelyOnTheChangeCounter(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); INSERT INTO t VALUES(0)`)
	s.exec(`UPDATE t SET v = 1`)
	s.want(`SELECT v FROM t`, "1")
	old := s.base()
	must(t, s.writer.Run(admin, script(t, `UPDATE t SET v = 2`), Budget{}).Err)
	equal(t, s.writer.Dirty(), 1) // not page 0, where the counter is
	s.cut()
	s.want(`SELECT v FROM t`, "2")

	tx, err := s.pool.Begin(old, admin, false)
	must(t, err)
	defer tx.Close()
	equal(t, show(s.run(tx, `SELECT v FROM t`).Rows), "1")
}

func TestSavepointsUndo(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	tx := s.begin(admin)
	for _, sql := range []string{
		`SAVEPOINT a`, `INSERT INTO t VALUES(1)`, `SAVEPOINT b`, `INSERT INTO t VALUES(2)`, `ALTER TABLE t ADD w`,
		`SELECT * FROM t`, `ROLLBACK TO b`, `RELEASE a`, `INSERT INTO t VALUES(3)`,
	} {
		s.run(tx, sql)
	}
	equal(t, show(s.run(tx, `SELECT * FROM t`).Rows), "1 3")
	must(t, s.commit(admin, tx))
	s.want(`SELECT * FROM t`, "1 3")
}

func TestFailuresSpareTheRestOfTheBatch(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v UNIQUE); CREATE TABLE r(v UNIQUE ON CONFLICT ROLLBACK); CREATE TABLE big(v);
		CREATE TABLE child(v REFERENCES t(v) DEFERRABLE INITIALLY DEFERRED);
		CREATE TRIGGER no BEFORE DELETE ON t BEGIN SELECT RAISE(ROLLBACK, 'no'); END`)
	failures := map[string]failure.Code{
		`INSERT OR ROLLBACK INTO t VALUES('x'), ('x')`: failure.Rejected,
		`INSERT INTO r VALUES(1), (1)`:                 failure.Rejected,
		`DELETE FROM t`:                                failure.Rejected,
		`INSERT INTO child VALUES('orphan')`:           failure.Rejected,
		`INSERT INTO big SELECT zeroblob(1e6) FROM generate_series(1, 20); SELECT require(0, 'after spilling')`: failure.Rejected,
	}
	for sql, code := range failures {
		must(t, s.writer.Run(admin, oneShot(t, stmt(`INSERT INTO t VALUES(?)`, sql)), Budget{}).Err)
		dirty := s.writer.Dirty()
		wantFailure(t, s.writer.Run(admin, script(t, sql), Budget{}).Err, code, "")
		equal(t, s.writer.Dirty(), dirty)
	}
	const endless = `INSERT INTO big WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n) SELECT i FROM n`
	equal(t, s.writer.Run(admin, script(t, endless), Budget{Time: watchTick}).OutOfTime, true)
	equal(t, s.cut(), []string{"t"})
	s.want(`SELECT count(*) FROM t UNION ALL SELECT count(*) FROM big UNION ALL SELECT * FROM pragma_integrity_check`, "5 0 ok")
}

func TestNothingSurvivesACommit(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	for range 2 {
		tx := s.begin(admin)
		for _, sql := range []string{`SELECT changes()`, `SELECT last_insert_rowid()`, `INSERT INTO t VALUES(last_insert_rowid())`} {
			wantFailure(t, s.try(admin, sql), failure.SQL, "in the same transaction")
		}
		_, err := tx.Run(background, stmt(`SELECT last_insert_rowid()`))
		wantFailure(t, err, failure.SQL, "in the same transaction")
		equal(t, show(s.run(tx, `SELECT total_changes()`).Rows), "0")
		s.run(tx, `INSERT INTO t SELECT 1 WHERE 0`)
		equal(t, show(s.run(tx, `SELECT last_insert_rowid(), changes(), total_changes()`).Rows), "0|0|0")
		s.run(tx, `DELETE FROM t`)
		s.run(tx, `INSERT INTO t VALUES(1), (2)`)
		equal(t, show(s.run(tx, `SELECT last_insert_rowid(), changes()`).Rows), "2|2")
		must(t, s.commit(admin, tx))
	}
	s.exec(`PRAGMA defer_foreign_keys = ON; PRAGMA legacy_alter_table = ON; PRAGMA foreign_keys = OFF`)
	s.exec(`SELECT require(foreign_keys AND NOT defer_foreign_keys AND NOT legacy_alter_table, 'a setting survived')
		FROM pragma_foreign_keys, pragma_defer_foreign_keys, pragma_legacy_alter_table`)
}

func TestNoRowCountSurvivesIntoATrigger(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); CREATE TABLE seen(n); CREATE VIEW v AS SELECT 0;
		CREATE TRIGGER v INSTEAD OF INSERT ON v BEGIN INSERT INTO seen VALUES(changes()); END`)
	s.exec(`INSERT INTO t VALUES(1), (2), (3)`)
	s.exec(`INSERT INTO v VALUES(1), (2)`)
	s.want(`SELECT * FROM seen`, "0 0")
}

func TestArgumentsDoNotSurviveInCachedStatements(t *testing.T) {
	s := newStrand(t, "")
	must(t, s.submit(admin, oneShot(t, stmt(`SELECT :a, :b`, "mine", "secret"))).Err)
	wantFailure(t, s.submit(admin, oneShot(t, stmt(`SELECT :a, :b`, 1))).Err, failure.SQL, "2 parameters")
	wantFailure(t, s.submit(admin, oneShot(t, programs.Statement{SQL: `SELECT :a, :b`, Named: map[string]any{"a": 1}})).Err, failure.SQL, ":b")
}

func TestAnalyzeReachesEveryConnection(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(a, b); CREATE INDEX ta ON t(a); CREATE INDEX tb ON t(b);
		INSERT INTO t SELECT value, 0 FROM generate_series(1, 500); ANALYZE`)
	const plan = `EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 0 AND b = 0`
	index := func() any { return s.query(plan)[0][3] }
	equal(t, index(), any("SEARCH t USING INDEX ta (a=?)"))
	s.exec(`UPDATE t SET a = 0, b = rowid`)
	equal(t, index(), any("SEARCH t USING INDEX ta (a=?)"))
	s.exec(`ANALYZE`)
	equal(t, index(), any("SEARCH t USING INDEX tb (b=?)"))
	s.want(`SELECT DISTINCT tbl FROM sqlite_stat1`, "t")
	s.exec(`UPDATE sqlite_stat1 SET stat = iif(idx = 'ta', '500 1', '500 500')`) // as a dump restores them
	equal(t, index(), any("SEARCH t USING INDEX ta (a=?)"))
	wantFailure(t, s.try(admin, `CREATE TRIGGER g AFTER DELETE ON t BEGIN DELETE FROM sqlite_stat1; END; DELETE FROM t`), failure.SQL, "use ANALYZE")
}

// Once the largest row id is taken, SQLite picks new ones at random.
func TestRandomRowIDsConflictOnlyIfSeen(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES(9223372036854775807)`)
	tx := s.begin(admin)
	r := s.run(tx, `INSERT INTO t VALUES(NULL)`)
	must(t, s.commit(admin, tx))
	tx.TookLastInsertID(r)
	wantFailure(t, s.commit(admin, tx), failure.Conflict, "row id")
}

func TestDeletedRowsLeaveThePages(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); CREATE INDEX tv ON t(v);
		INSERT INTO t SELECT replace(hex(zeroblob(value)), '00', 'secret') FROM generate_series(1, 3000, 100)`)
	s.exec(`DELETE FROM t`)
	for n, page := range s.head.Changes.Pages {
		if bytes.Contains(page[:], []byte("secret")) {
			t.Errorf("page %d still holds a deleted row", n)
		}
	}
}

func TestInexactFunctionsStayOutOfIndexes(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(x); CREATE INDEX exact ON t(sqrt(x))`)
	for _, sql := range []string{
		`CREATE INDEX i ON t(exp(x))`, `CREATE INDEX i ON t(x) WHERE pow(x, 2) > 1`, `ALTER TABLE t ADD y AS (sin(x))`,
	} {
		wantFailure(t, s.try(admin, sql), failure.SQL, "non-deterministic")
	}
	plain := openPlain(t)
	for _, x := range []string{"0.5", "2", "-3", "0", "1", "'7'", "'x'", "NULL"} {
		calls := []string{"log(" + x + ", 8)", "log(2, " + x + ")", "pow(" + x + ", 0.5)", "power(2, " + x + ")", "atan2(" + x + ", 2)"}
		for name := range inexactUnary {
			calls = append(calls, name+"("+x+")")
		}
		for _, call := range calls {
			want, err := plain.run(stmt("SELECT " + call))
			must(t, err)
			if got := s.query("SELECT " + call); show(got) != show(want.Rows) {
				t.Errorf("%s = %v, but SQLite gives %v", call, got, want.Rows)
			}
		}
	}
}

func TestProvisionalPagesAreNeverCached(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); INSERT INTO t VALUES(0)`)
	base := s.base()
	for _, want := range []string{"1", "2", "3"} {
		tx, err := s.pool.Begin(base, admin, true)
		must(t, err)
		equal(t, show(s.run(tx, `UPDATE t SET v = v + 1 RETURNING v`).Rows), want)
		tx.Close()
		changes, err := s.pool.Rehearse(background, base, admin, tx.Program(true), Budget{})
		must(t, err)
		base.Pages, base.Provisional = pages.Overlay{Base: base.Pages, Changes: changes}, true
		s.want(`SELECT v FROM t`, "0")
	}
	equal(t, len(s.pool.idle), 1)

	tx := s.begin(admin)
	s.run(tx, `CREATE TABLE u(v)`)
	changes, err := s.pool.Rehearse(background, s.base(), admin, tx.Program(true), Budget{})
	must(t, err)
	equal(t, len(changes.Pages), 0) // nothing can build on a schema change before it commits
}

// flaky fails to read any page but the first while err is set.
type flaky struct {
	pages.Source
	err error
}

func (f *flaky) Read(n uint32, dst *pages.Page) error {
	if f.err != nil && n > 0 {
		return f.err
	}
	return f.Source.Read(n, dst)
}

func TestUnreadablePageIsNoVerdict(t *testing.T) {
	s := newStrand(t, bank)
	damaged := errors.New("damaged")
	src := &flaky{Source: s.head}
	w, err := NewPool("").NewWriter(src)
	must(t, err)
	defer w.Close()
	tx, err := s.pool.Begin(Base{Pages: src}, admin, true)
	must(t, err)
	defer tx.Close()

	src.err = damaged
	_, inTx := tx.Run(background, stmt(`SELECT * FROM accounts`))
	swallowed := w.System(func(sys programs.System) error { _ = sys.Exec(`DELETE FROM accounts`); return nil })
	for _, err := range []error{inTx, tx.Err(), swallowed, w.Run(admin, script(t, `DELETE FROM accounts`), Budget{}).Err} {
		if _, verdict := errors.AsType[*failure.Error](err); verdict || !errors.Is(err, damaged) {
			t.Errorf("got %v, want the source's error", err)
		}
	}
	src.err = nil
	must(t, w.Run(admin, script(t, `DELETE FROM accounts`), Budget{}).Err)
}

// SQLite never writes the page at 1 GiB, where its lock bytes are.
func TestSkippedPagesAreHandedOver(t *testing.T) {
	f := newFile("")
	must(t, f.attach(pages.Empty{}))
	_, err := f.WriteAt(bytes.Repeat([]byte{1}, pages.Size), pages.Size)
	must(t, err)
	changes := pages.Changes{Pages: map[uint32]*pages.Page{}}
	f.moveTo(&changes)
	equal(t, []any{changes.Count, changes.Pages[0]}, []any{uint32(2), &pages.Page{}})
}

func TestAScriptOfLiteralsLeavesRepeatedStatementsCached(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(n)`)
	const early, late = `INSERT INTO t VALUES(-1)`, `INSERT INTO t VALUES(-2)`
	script := []programs.Statement{stmt(early)}
	for i := range 3 * maxCached {
		script = append(script, stmt(fmt.Sprintf(`INSERT INTO t VALUES(%d)`, i)))
	}
	cached := func(statements ...programs.Statement) map[string]*prepared {
		must(t, s.writer.Run(admin, oneShot(t, statements...), Budget{}).Err)
		return s.writer.conn.members.bySQL
	}
	if cached(script...)[early] == nil {
		t.Error("statements that came once drove another out")
	}
	if kept := cached(stmt(late), stmt(late)); kept[late] == nil || len(kept) > maxCached {
		t.Errorf("a repeated statement is not among the %d that are kept", len(kept))
	}
}
