package engine

import (
	"os"
	"path/filepath"
	"testing"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// Without content of its own, nothing says which of an index's words belong to a document that has gone.
func TestAnOldIndexWithNoContentForgetsADeletedDocument(t *testing.T) {
	path := filepath.Join(t.TempDir(), "old.db")
	must(t, os.WriteFile(path, olderSQLitesFile(t), 0o600))
	must(t, withFile(background, path, "rwc", func(f *plainFile) error {
		return f.exec(`PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'body', 'body, content = ""') WHERE name = 'edited'`)
	}))
	file, err := os.ReadFile(path)
	must(t, err)
	s := openPages(t, file)
	if s.scrub(); show(s.query(`SELECT rowid FROM edited('rent')`)) != "2 3" {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}
