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

func (s *testStrand) scrub() {
	for at := (Scrub{}); !at.Done(); {
		var err error
		at, err = s.writer.Scrub(at)
		must(s.t, err)
		s.exec(`CREATE TABLE IF NOT EXISTS other(v); INSERT INTO other VALUES(1)`)
	}
}

func TestOldPagesAreClearedOfDeletedRows(t *testing.T) {
	for name, script := range map[string]string{
		"moved": `CREATE TABLE t(id INTEGER PRIMARY KEY, body, note);
			INSERT INTO t(body) SELECT printf('secret%d%.*c', value % 2, value * 37 % 100, '.') FROM generate_series(1, 18000);
			UPDATE t SET note = 'ada, ben' WHERE id % 3 = 0; DELETE FROM t WHERE id % 2 = 1`,
		"undone": `CREATE TABLE t(body); INSERT INTO t VALUES(zeroblob(90000)); DELETE FROM t;
			BEGIN; SAVEPOINT a; INSERT INTO t SELECT group_concat('secret1') FROM generate_series(1, 9000); ROLLBACK TO a; INSERT INTO t VALUES(1); COMMIT`,
		"a key": `CREATE VIRTUAL TABLE t USING fts5(body); INSERT INTO t(t, rank) VALUES('secure-delete', 1), ('pgsz', 200);
			INSERT INTO t(rowid, body) SELECT value, printf('w%04dsecret%d', value / 3, value % 3) FROM generate_series(1, 3000); DELETE FROM t WHERE rowid % 3 = 1`,
		"a node": `CREATE VIRTUAL TABLE t USING rtree(id, a, b); INSERT INTO t VALUES(1, 0, 1), (0x7365637265743131, 0, 1); DELETE FROM t WHERE id > 1`,
	} {
		s := writtenByPlainSQLite(t, `PRAGMA secure_delete = ON; `+script)
		holdsDeleted := func() bool {
			for _, page := range s.head.Changes.Pages {
				if bytes.Contains(page[:], []byte("secret1")) {
					return true
				}
			}
			return false
		}
		before, rows := holdsDeleted(), show(s.query(`SELECT * FROM t`))
		if s.scrub(); !before || holdsDeleted() {
			t.Errorf("%s: the pages held a deleted row before: %v, and after: %v", name, before, holdsDeleted())
		}
		s.want(`SELECT * FROM t`, rows)
		s.want(`PRAGMA integrity_check`, "ok")
	}
}

func TestAScrubPassesOverATableThatItCannotRead(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE odd USING fts5(v); DROP TABLE odd_idx; `+oldNotes)
	s.scrub()
	s.want(searchNotes, "12")
}
