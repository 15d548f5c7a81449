package engine

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestRestoreRefusesADumpOfAnotherStrand(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(x)`)
	must(t, s.writer.System(func(sys programs.System) error {
		return sys.Exec(`CREATE TABLE IF NOT EXISTS strand_members(id); INSERT INTO strand_members(id) VALUES('ours')`)
	}))
	s.exec(`INSERT INTO t VALUES(1)`)
	restore := func(member string) error {
		path := filepath.Join(t.TempDir(), "dump.sql")
		must(t, os.WriteFile(path, []byte(exportedMembers+`); INSERT INTO strand_members(id) VALUES('`+member+`'); CREATE TABLE t(x)`), 0o600))
		return s.restoreFrom(t, path, false)
	}
	wantFailure(t, restore("theirs"), failure.Invalid, "another strand")
	must(t, restore("ours"))
}

func TestRestoreNamesAnotherEncoding(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(x)`)
	wantFailure(t, s.restoreFrom(t, writeFile(t, `PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(x)`), false), failure.Invalid, "another encoding")
}

func TestADumpThatSetsTheStrandsEncodingIsRestored(t *testing.T) {
	const start = `PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(x)`
	s := writtenByPlainSQLite(t, start+`; CREATE TABLE strand_members(id)`)
	must(t, s.restoreFrom(t, writeFile(t, start+`; INSERT INTO t VALUES('Zoë')`), true))
	s.want(`SELECT x FROM t`, "Zoë")
}
