package engine

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func legacyFile(t *testing.T, index string) string {
	path := filepath.Join(t.TempDir(), "app.db")
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error {
		_, err := f.DB.Config(sqlite3.DBCONFIG_LEGACY_FILE_FORMAT, true)
		must(t, err)
		return f.Exec(`CREATE TABLE notes(at); CREATE INDEX i ON notes(` + index + `); INSERT INTO notes(rowid, at) VALUES(2, 'a'), (5, 'b');
			CREATE TABLE keyed(k PRIMARY KEY) WITHOUT ROWID; CREATE TABLE empty(a); CREATE INDEX j ON empty(a DESC)`)
	}))
	return path
}

func TestAnImportDoesNotRenumberTheRowsOfALegacyFile(t *testing.T) {
	importStrand(t, legacyFile(t, "at")).want(`SELECT rowid FROM notes`, "2 5")
	_, _, err := Import(background, legacyFile(t, "at DESC"), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "the row ids of notes")
}

func TestALegacyFileMayGainRowsWhileItIsCopied(t *testing.T) {
	dir := t.TempDir()
	path, target := filepath.Join(dir, "app.db"), filepath.Join(dir, "copy.db")
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error {
		_, err := f.DB.Config(sqlite3.DBCONFIG_LEGACY_FILE_FORMAT, true)
		must(t, err)
		must(t, f.Exec(`CREATE TABLE plain(a); CREATE TABLE sorted(a); CREATE INDEX i ON sorted(a DESC); CREATE TABLE empty(a); CREATE INDEX j ON empty(a DESC);
			CREATE TABLE keyed(id INTEGER PRIMARY KEY, a); CREATE INDEX k ON keyed(a DESC);
			INSERT INTO plain VALUES(1), (2); INSERT INTO sorted VALUES(1), (2); INSERT INTO keyed VALUES(2, 1), (5, 2)`))
		must(t, f.vacuumInto(target))
		must(t, f.Exec(`INSERT INTO plain VALUES(3); INSERT INTO sorted VALUES(3); INSERT INTO empty VALUES(3); INSERT INTO keyed VALUES(1, 3);
			DELETE FROM plain WHERE a = 1; CREATE TABLE later(a)`))
		return f.checkRowIDsIn(background, target)
	}))
}

func TestAColumnDoesNotHideThatAnImportWouldRenumberRows(t *testing.T) {
	path := legacyFile(t, "at DESC")
	must(t, WithFile(background, path, "rw", func(f *PlainFile) error {
		return f.Exec(`DROP TABLE notes; CREATE TABLE notes(_ROWID_); CREATE INDEX i ON notes(_ROWID_ DESC); INSERT INTO notes(oid, _ROWID_) VALUES(2, 1), (5, 2)`)
	}))
	_, _, err := Import(background, path, dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "the row ids of notes")
}
