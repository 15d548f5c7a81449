package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestAStoredCheckMayHaveQuotedStrings(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(v); CREATE TABLE s(v, who, state); INSERT INTO s VALUES('1', 'all', 'new')`)
	must(t, s.writer.System(func(sys programs.System) error { // as earlier releases let a member do
		return sys.Exec(`ALTER TABLE t ADD who CHECK (who IN ("all", strand_member())); ALTER TABLE t ADD state CHECK (state IN ("new", "old"))`)
	}))
	s.cut()
	wantFailure(t, s.try(admin, `UPDATE s SET who = 'eve'; INSERT INTO t SELECT * FROM s`), failure.Rejected, "CHECK")
	s.exec(`INSERT INTO t SELECT * FROM s; ALTER TABLE t ALTER COLUMN v TO v INT`)
	s.want(`SELECT typeof(v), who, state FROM t`, "integer|all|new")
	for _, sql := range []string{`ALTER TABLE t ALTER COLUMN v TO v INT CHECK (v <> "gone")`, `ALTER TABLE t ALTER COLUMN v TO v; UPDATE t SET v = "gone"`} {
		wantFailure(t, s.try(admin, sql), failure.SQL, "no such column")
	}
}

func TestAStoredQuotedStringKeepsNothingFromBeingRenamedOrDropped(t *testing.T) {
	for _, sql := range []string{`ALTER TABLE t RENAME v TO w`, `ALTER TABLE o RENAME a TO c`, `ALTER TABLE o RENAME TO p`, `ALTER TABLE o DROP a`} {
		s := newStrand(t, `CREATE TABLE t(v); CREATE TABLE o(a, b, used); CREATE INDEX i ON o("used" + 1)`)
		must(t, s.writer.System(func(sys programs.System) error {
			return sys.Exec(`ALTER TABLE t ADD state CHECK (state IN ("new", "old"))`)
		}))
		s.cut()
		wantFailure(t, s.try(admin, `ALTER TABLE o DROP used`), failure.SQL, "no such column")
		wantFailure(t, s.try(admin, sql+`; ALTER TABLE t ADD more CHECK (more <> "gone")`), failure.SQL, "gone")
		s.exec(sql + `; INSERT INTO t(state) VALUES('new')`)
		wantFailure(t, s.try(admin, `INSERT INTO t(state) VALUES('other')`), failure.Rejected, "CHECK")
	}
}
