package engine

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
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
	run := func(sql string, args ...any) (*programs.Result, error) {
		return tx.Run(background, programs.Statement{SQL: sql, Args: args, Named: map[string]any{"b": "b"}})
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

// pruneParent has a member without schema replace a setting, whose trigger puts a row into a log and takes out another.
func pruneParent(t *testing.T, options string, added, pruned int) (*testStrand, error) {
	s := newStrand(t, `CREATE TABLE settings(name PRIMARY KEY, added, pruned); CREATE TABLE log(id INTEGER PRIMARY KEY)`+options+`;
		CREATE TABLE notes(entry REFERENCES log ON DELETE CASCADE); CREATE TABLE gone(id); INSERT INTO log VALUES(1), (2); INSERT INTO notes VALUES(1), (2);
		CREATE TRIGGER watch BEFORE DELETE ON log BEGIN INSERT INTO gone VALUES(OLD.id); END;
		CREATE TRIGGER record AFTER INSERT ON settings BEGIN INSERT INTO log VALUES(NEW.added); DELETE FROM log WHERE id = NEW.pruned; END`)
	return s, s.try(member("eve", "write"), fmt.Sprintf(`INSERT OR REPLACE INTO settings VALUES('size', 4, 0), ('colour', %d, %d)`, added, pruned))
}

func TestATriggerMayPruneAParentTableUnderOrReplace(t *testing.T) {
	s, err := pruneParent(t, "", 3, 1)
	must(t, err)
	s.want(`SELECT id FROM gone`, "1")
	for _, options := range []string{"", " WITHOUT ROWID"} {
		for pruned := range 3 {
			_, err = pruneParent(t, options, 2, pruned)
			wantFailure(t, err, failure.Forbidden, "would skip the trigger watch")
		}
	}
}

func TestATriggerMayPruneAParentWithoutRowIDsUnderOrReplace(t *testing.T) {
	s, err := pruneParent(t, " WITHOUT ROWID", 3, 1)
	must(t, err)
	must(t, s.try(member("eve", "write"), `INSERT OR REPLACE INTO settings VALUES('size', 5, 2)`))
	s.want(`SELECT id FROM gone`, "1 2")
	s.exec(`INSERT INTO notes VALUES(5)`)
	for _, write := range []string{`INSERT OR REPLACE INTO settings VALUES('size', 5, 3)`, `INSERT OR REPLACE INTO settings VALUES('size', 5, 0), ('size', 6, 0)`} {
		wantFailure(t, s.try(member("eve", "write"), write), failure.Forbidden, "would skip the trigger watch")
	}
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestATriggerMayPruneAParentWithoutRowIDsBesideAVirtualTable(t *testing.T) {
	s, err := pruneParent(t, " WITHOUT ROWID", 3, 1)
	must(t, err)
	s.exec(`CREATE VIRTUAL TABLE names USING fts5(name); CREATE TRIGGER named AFTER INSERT ON settings BEGIN INSERT INTO names VALUES(NEW.name); END`)
	if s.try(member("eve", "write"), `INSERT OR REPLACE INTO settings VALUES('size', 5, 2)`) == nil {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}

// Whatever else a trigger counts as a change, that doesn't make up for a row that REPLACE has erased.
func TestNoOtherChangeHidesAnErasedRowWithoutRowID(t *testing.T) {
	for _, step := range []string{
		`INSERT INTO words VALUES('a')`, `INSERT INTO boxes VALUES(NULL, 1, 2)`, `DELETE FROM words`, `INSERT INTO passage VALUES(1)`, `DELETE FROM passage`,
		`DELETE FROM plain`, `DELETE FROM keyed`, `INSERT INTO plain SELECT * FROM spare`, `INSERT INTO keyed SELECT * FROM spare`, `UPDATE plain SET id = 9`,
		`UPDATE keyed SET id = 9`, `INSERT INTO keyed VALUES(1) ON CONFLICT DO UPDATE SET id = 9`, `INSERT INTO counted VALUES(NULL)`, `UPDATE sqlite_sequence SET seq = 9`,
	} {
		s := newStrand(t, `CREATE TABLE settings(name PRIMARY KEY); CREATE TABLE log(id INTEGER PRIMARY KEY) WITHOUT ROWID; CREATE TABLE notes(entry REFERENCES log ON DELETE CASCADE);
			CREATE VIRTUAL TABLE words USING fts5(a); CREATE VIRTUAL TABLE boxes USING rtree(id, low, high); CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT);
			CREATE TABLE plain(id INTEGER PRIMARY KEY); CREATE TABLE keyed(id INTEGER PRIMARY KEY) WITHOUT ROWID; CREATE TABLE spare(id INTEGER PRIMARY KEY);
			CREATE VIEW passage AS SELECT 1 AS id; CREATE TRIGGER enters INSTEAD OF INSERT ON passage BEGIN SELECT 1; END; CREATE TRIGGER leaves INSTEAD OF DELETE ON passage BEGIN SELECT 1; END;
			INSERT INTO log VALUES(1); INSERT INTO notes VALUES(1); INSERT INTO words VALUES('b'); INSERT INTO counted VALUES(1);
			INSERT INTO plain VALUES(1); INSERT INTO keyed VALUES(1); INSERT INTO spare VALUES(2);
			CREATE TRIGGER watch BEFORE DELETE ON log BEGIN SELECT 1; END; CREATE TRIGGER record AFTER INSERT ON settings BEGIN INSERT INTO log VALUES(1); `+step+`; END`)
		t.Run(step, func(t *testing.T) {
			wantFailure(t, s.try(member("eve", "write"), `INSERT OR REPLACE INTO settings VALUES('size')`), failure.Forbidden, "would skip the trigger watch")
		})
	}
}
