package engine

import "testing"

func TestABuildOutlastsAnothersOptimizeAndItsOwnChangeOfAnotherTable(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(k UNIQUE, a, b, u)`+indexedRows)
	optimize := afterTheTrial(func() { must(t, s.try(member("bob", "write"), `PRAGMA optimize; DELETE FROM t WHERE k = 5`)) })
	if !buildBeside(t, s, script(t, `CREATE INDEX i ON t(a)`), optimize) {
		t.Error("after PRAGMA optimize, the index was built in the ordinary way")
	}
	s.want(`SELECT tbl FROM sqlite_stat1`, "t")
	if !buildBeside(t, s, script(t, `ALTER TABLE log RENAME x TO y; CREATE INDEX j ON t(b)`), func() {}) {
		t.Error("after renaming another table's column, the index was built in the ordinary way")
	}
}
