package engine

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
)

func legacyFile(t *testing.T, index string) string {
	path := filepath.Join(t.TempDir(), "app.db")
	must(t, withFile(background, path, "rwc", func(f *plainFile) error {
		_, err := f.db.Config(sqlite3.DBCONFIG_LEGACY_FILE_FORMAT, true)
		must(t, err)
		return f.exec(`CREATE TABLE notes(at); CREATE INDEX i ON notes(` + index + `); INSERT INTO notes(rowid, at) VALUES(2, 'a'), (5, 'b');
			CREATE TABLE keyed(k PRIMARY KEY) WITHOUT ROWID; CREATE TABLE empty(a); CREATE INDEX j ON empty(a DESC)`)
	}))
	return path
}

func TestAnImportDoesNotRenumberTheRowsOfALegacyFile(t *testing.T) {
	importStrand(t, legacyFile(t, "at")).want(`SELECT rowid FROM notes`, "2 5")
	_, _, err := Import(background, legacyFile(t, "at DESC"), TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.Invalid, "the row ids of notes")
}
