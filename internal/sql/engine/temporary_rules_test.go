package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestATemporaryTableGetsAWriterPastNoRule(t *testing.T) {
	for sql, want := range map[string]struct {
		code    failure.Code
		message string
	}{
		`CREATE TEMP TABLE z(x); INSERT INTO z VALUES(1); ALTER TABLE z ADD g AS (false AND RAISE(IGNORE)); ALTER TABLE z ADD "false" DEFAULT 1;
			INSERT INTO orders VALUES(500) RETURNING (SELECT g FROM z)`: {failure.SQL, "RAISE"},
		`CREATE TEMP TABLE z(x); CREATE INDEX i ON z(x) WHERE false AND RAISE(IGNORE)`: {failure.SQL, "RAISE"},
		`CREATE TEMP TABLE ""(x); PRAGMA user_version = 1`:                             {failure.Forbidden, "schema"},
		`CREATE TEMP TABLE ""(x); REINDEX`:                                             {failure.Forbidden, "schema"},
		`CREATE TEMP TABLE z(id INTEGER PRIMARY KEY, balance INT NOT NULL, "false" DEFAULT 7); INSERT INTO z(id, balance) VALUES(1, -490);
			ALTER TABLE z ADD CONSTRAINT c CHECK (balance >= 0); ALTER TABLE z DROP "false"; INSERT INTO accounts SELECT * FROM z`: {failure.Rejected, "CHECK"},
	} {
		s := newStrand(t, `CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0));
			CREATE TABLE orders(price); CREATE TRIGGER charge AFTER INSERT ON orders BEGIN SELECT require(0, 'over the limit'); END`)
		wantFailure(t, s.try(member("eve", "write"), sql), want.code, want.message)
	}
}

func TestATemporaryTableCanBeTheFirstToUseAnRTree(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE places USING rtree(id, a, b); INSERT INTO places VALUES(1, 0, 1); CREATE TABLE t(id)`)
	s.exec(`CREATE TEMP TABLE near AS SELECT id FROM places; INSERT INTO t SELECT id FROM near`)
	s.want(`SELECT id FROM t`, "1")
}

func TestAWriteRecallsNothingOfAnEarlierTransaction(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(x); INSERT INTO t VALUES(1)`)
	for _, sql := range []string{
		`UPDATE t SET x = 2 WHERE changes() = 1`, `INSERT INTO t SELECT 1 WHERE changes() = 0`,
		`UPDATE t SET x = 2; INSERT INTO t VALUES(last_insert_rowid())`, `DELETE FROM t; SELECT last_insert_rowid()`,
	} {
		wantFailure(t, s.try(admin, sql), failure.SQL, "in the same transaction")
	}
	s.exec(`UPDATE t SET x = 2 WHERE 0; INSERT INTO t SELECT 3 WHERE changes() = 0; INSERT INTO t VALUES(last_insert_rowid())`)
	s.want(`SELECT x FROM t`, "1 3 2")
}

func TestReturningGivesItsColumnsOnceBesideATemporaryTable(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v)`)
	tx := s.begin(admin)
	s.run(tx, `CREATE TEMP TABLE scratch(v)`)
	for _, write := range []string{`INSERT INTO t VALUES(5)`, `UPDATE t SET v = 5`, `DELETE FROM t`, `INSERT INTO scratch VALUES(5)`} {
		r := s.run(tx, write+` RETURNING v`)
		equal(t, r.Rows, [][]any{{int64(5)}})
		equal(t, len(r.Columns), 1)
	}
	must(t, s.commit(admin, tx))
}
