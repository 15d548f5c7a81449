package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/failure"
)

func TestARefusedWriteLeavesNothingToCommitThoughItWasCached(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	const write = `INSERT INTO t VALUES(1)`
	earlier := s.begin(admin)
	s.run(earlier, write)
	earlier.Close()
	tx, err := s.pool.Begin(s.base(), admin, false)
	must(t, err)
	defer tx.Close()
	_, err = tx.Run(background, stmt(write))
	wantFailure(t, err, failure.SQL, "read-only")
	equal(t, tx.Wrote(), false)
}

func TestABareParameterMayFollowANamedOne(t *testing.T) {
	tx := newStrand(t, "").begin(admin)
	run := func(sql string, args ...any) (*Result, error) {
		return tx.Run(background, Statement{SQL: sql, Args: args, Named: map[string]any{"b": "b"}})
	}
	for sql, want := range map[string]string{`SELECT :b, ?, ?`: "b|1|2", `SELECT ?, :b, ?, :b`: "1|b|2|b", `SELECT ?, ?, :b`: "1|2|b"} {
		r, err := run(sql, 1, 2)
		must(t, err)
		equal(t, show(r.Rows), want)
	}
	for _, sql := range []string{`SELECT :b, ?, ?`, `SELECT :b, :c`} {
		_, err := run(sql, 1)
		wantFailure(t, err, failure.SQL, "no argument")
	}
}

func TestExplainingAQueryOfAVirtualTableCausesNoConflict(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); CREATE VIRTUAL TABLE f USING fts5(a); CREATE VIRTUAL TABLE g USING fts5(a)`)
	tx := s.begin(admin)
	s.exec(`INSERT INTO g VALUES('the leader has opened another table first')`)
	s.run(tx, `EXPLAIN SELECT * FROM f`)
	s.run(tx, `INSERT INTO t VALUES(1)`)
	must(t, s.commit(admin, tx))
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestATriggerMayPruneAParentTableUnderOrReplace(t *testing.T) {
	s := newStrand(t, `CREATE TABLE settings(name PRIMARY KEY); CREATE TABLE log(id INTEGER PRIMARY KEY); CREATE TABLE notes(entry REFERENCES log ON DELETE CASCADE);
		CREATE TRIGGER watch BEFORE DELETE ON log BEGIN SELECT 1; END; INSERT INTO log VALUES(1);
		CREATE TRIGGER record AFTER INSERT ON settings BEGIN INSERT INTO log VALUES(NULL); DELETE FROM log WHERE id = 1; END`)
	if s.try(member("eve", "write"), `INSERT OR REPLACE INTO settings VALUES('colour')`) == nil {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}
