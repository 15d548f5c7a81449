package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestPragmaOptimizeGathersStatistics(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(a); CREATE INDEX ta ON t(a); INSERT INTO t VALUES (0); CREATE TABLE empty(a); PRAGMA optimize`)
	const rowsCounted = `SELECT tbl, CAST(stat AS INTEGER) FROM sqlite_stat1`
	s.want(rowsCounted, "t|1")
	s.exec(`INSERT INTO t SELECT value FROM generate_series(1, 499)`)

	// Whoever can't commit statistics gets no error, as from a read-only file.
	must(t, s.try(member("eve", "read"), `PRAGMA optimize`))
	s.query(`PRAGMA optimize`)
	s.exec(`PRAGMA optimize = 0`)
	s.exec(`PRAGMA optimize(-1)`)
	s.want(`PRAGMA optimize(-1)`, `ANALYZE "main"."t"`)
	s.want(rowsCounted, "t|1")

	bob := member("bob", "read,insert:t")
	tx := s.begin(bob)
	s.run(tx, `PRAGMA optimize = 0x10002`)
	must(t, s.commit(bob, tx))
	s.want(rowsCounted, "t|500")
	s.want(`SELECT count(*) FROM sqlite_stat4`, "0")
	wantFailure(t, s.try(bob, `ANALYZE`), failure.Forbidden, "schema")

	if s.writer.Run(admin, script(t, `PRAGMA optimize`), s.budget); s.writer.Dirty() > 0 {
		t.Error("statistics that were current were written again")
	}
}
