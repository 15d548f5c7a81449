package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestAnInsertIntoATemporaryTableGivesItsRowID(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(x)`)
	tx := s.begin(admin)
	s.run(tx, `CREATE TEMP TABLE staged(id INTEGER PRIMARY KEY, x)`)
	s.run(tx, `CREATE TEMP TABLE keyed(x PRIMARY KEY) WITHOUT ROWID`)
	r := s.run(tx, `INSERT INTO staged(x) VALUES('a'), ('b')`)
	equal(t, []any{r.HasLastInsertID, r.LastInsertID}, []any{true, int64(2)})
	equal(t, s.run(tx, `INSERT INTO keyed VALUES(1)`).HasLastInsertID, false)
	s.run(tx, `INSERT INTO t SELECT x FROM staged`)
	must(t, s.commit(admin, tx))
}

func TestNullForAHiddenRowIDChoosesNone(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE f USING fts5(x); CREATE TABLE t(x); CREATE TABLE k(id INTEGER PRIMARY KEY)`)
	ben := member("ben", "read,insert:f,insert:t,insert:k")
	must(t, s.try(ben, `INSERT INTO f(rowid, x) VALUES(NULL, 1), (NULL, 2); INSERT INTO t(x, OID) SELECT 1, NULL`))
	for _, rest := range []string{
		`f(rowid, x) VALUES(NULL, 1), (9, 2)`, `t(rowid, oid) VALUES(NULL, 9)`, `t(rowid, rowid) VALUES(NULL, 9)`,
		`t(rowid) SELECT NULL UNION SELECT 9`, `t(rowid) VALUES(NULL IS NOT NULL)`, `k(rowid, id) VALUES(NULL, 9)`,
	} {
		wantFailure(t, s.try(ben, `INSERT INTO `+rest), failure.Forbidden, "choosing a row id")
	}
}

func TestRowIDsThatAreDrawnAtRandomAreTheSameOnReplay(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, x); INSERT INTO t VALUES(9223372036854775807, 0)`)
	for seed := range byte(3) {
		env := admin
		env.Seed[0] = seed
		tx := s.begin(env)
		s.run(tx, `INSERT INTO t(x) VALUES(1) RETURNING id`)
		s.run(tx, `INSERT INTO t(x) SELECT zeroblob(30000) FROM generate_series(1, 200) RETURNING id`) // which spills the cache
		must(t, s.commit(admin, tx))
	}
	s.want(`SELECT count(*) FROM t`, "604")
}

func TestAMemberCannotCallTheFunctionThatNotesRowIDs(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE); INSERT INTO t(v) VALUES('taken')`)
	const raise = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
		INSERT INTO t SELECT 500 + count(strand_given_id(nullif(i, i))), 'taken' FROM n WHERE 1 ON CONFLICT DO NOTHING`
	wantFailure(t, s.try(member("eve", "insert:t,update:t"), raise), failure.Forbidden, "private")
	s.want(`SELECT seq FROM sqlite_sequence`, "1")
}
