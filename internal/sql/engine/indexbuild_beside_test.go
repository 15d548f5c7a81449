package engine

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/disk/dbfile"
)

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

func TestABuildMissesNoRowThatAnOverhaulChangesUnderTheSameSchema(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(k UNIQUE, a, b, u)`+indexedRows)
	buildBeside(t, s, script(t, `CREATE INDEX i ON t(b)`), afterTheTrial(func() {
		o := s.writer.BeginOverhaul(dbfile.TempSpace{Dir: t.TempDir()})
		o.Ready(false)
		must(t, o.Run(background, s.head.clone(), admin, script(t, `CREATE TABLE IF NOT EXISTS log(x); UPDATE t SET b = b + 100`), Budget{}).Err)
		_, err := o.Copy(o.Left())
		must(t, errors.Join(err, o.Switch(), o.Close()))
		o.End()
		s.cut()
	}))
}
