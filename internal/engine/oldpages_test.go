package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/pages"
)

// writtenByPlainSQLite returns a strand whose pages are as an earlier release left them.
func writtenByPlainSQLite(t *testing.T, script string) *testStrand {
	t.Helper()
	path := filepath.Join(t.TempDir(), "old.db")
	must(t, withFile(background, path, "rwc", func(f *plainFile) error { return f.exec(script) }))
	file, err := os.ReadFile(path)
	must(t, err)
	head := newMemory()
	for page := range slices.Chunk(file, pages.Size) {
		head.Changes.Pages[head.Changes.Count] = (*pages.Page)(page)
		head.Changes.Count++
	}
	return openStrand(t, head)
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// Earlier releases wrote pages as plain SQLite does, and nothing clears one until it is written again.
func TestOldPagesAreClearedOfDeletedRows(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE TABLE t(id INTEGER PRIMARY KEY, body, note);
		INSERT INTO t(body) SELECT printf('secret%d%.*c', value % 2, value * 37 % 100, '.') FROM generate_series(1, 3000);
		UPDATE t SET note = 'ada, ben' WHERE id % 3 = 0; DELETE FROM t WHERE id % 2 = 1`)
	holdsDeleted := func() bool {
		for _, page := range s.head.Changes.Pages {
			if bytes.Contains(page[:], []byte("secret1")) {
				return true
			}
		}
		return false
	}
	s.exec(`CREATE TABLE other(v)`)
	if !holdsDeleted() {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
	// The remedy that the changelog gives must work meanwhile.
	s.exec(`CREATE TABLE next(id INTEGER PRIMARY KEY, body, note); INSERT INTO next SELECT * FROM t; DROP TABLE t; ALTER TABLE next RENAME TO t`)
	if holdsDeleted() {
		t.Error("a rebuild left a deleted row")
	}
}
