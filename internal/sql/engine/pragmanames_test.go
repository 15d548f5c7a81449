package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestNothingTakesTheNameOfAPragmasFunction(t *testing.T) {
	s := newStrand(t, `CREATE TABLE pragma_notes(x)`)
	for _, sql := range []string{
		`CREATE TABLE pragma_user_version(x)`,
		`CREATE VIEW "Pragma_Foreign_Key_Check" AS SELECT 1 WHERE 0`,
		`CREATE TEMP TABLE pragma_table_list(name, type); DELETE FROM pragma_notes`,
		`ALTER TABLE pragma_notes RENAME TO pragma_page_count`,
	} {
		wantFailure(t, s.try(admin, sql), failure.SQL, "would hide SQLite's function")
	}
	s.exec(`CREATE INDEX pragma_page_size ON pragma_notes(x)`)

	_, _, err := Import(background, writeFile(t, `CREATE TABLE pragma_user_version(x)`), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.SQL, "would hide SQLite's function")
}
