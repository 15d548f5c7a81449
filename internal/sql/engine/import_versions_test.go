package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
)

func TestImportRebuildsAnIndexOnAFunctionThatHasChanged(t *testing.T) {
	s := importStrand(t, writeFile(t, `CREATE TABLE t(x); INSERT INTO t VALUES(1.26); CREATE INDEX i ON t(round(x, 2));
		PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '2', '1') WHERE name = 'i'`))
	s.want(`SELECT x FROM t INDEXED BY i WHERE round(x, 1) = 1.3`, "1.26")
}

func TestImportRefusesContentThatWouldPassForAPartOfItsIndex(t *testing.T) {
	_, _, err := Import(background, writeFile(t, `CREATE TABLE notes_content(body); CREATE VIRTUAL TABLE notes USING fts5(body, content = 'notes_content')`), dbfile.TempSpace{Dir: t.TempDir()})
	wantFailure(t, err, failure.SQL, "notes_content")
}
