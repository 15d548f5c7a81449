package engine

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// writtenByPlainSQLite returns a strand whose pages are as an earlier release left them.
func writtenByPlainSQLite(t *testing.T, script string) *testStrand {
	t.Helper()
	path := filepath.Join(t.TempDir(), "old.db")
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error { return f.Exec(script) }))
	file, err := os.ReadFile(path)
	must(t, err)
	return openPages(t, file)
}

// olderSQLitesFile is a database that SQLite 3.54.1 wrote, with secure-delete on in three FTS5 tables:
//   - notes has had fillNotes and removeNotes.
//   - words had 3,000 documents such as w0001secret0 on small leaves, and those that ended in 1 were deleted.
//   - edited has 'the end'. Rows 2 and 3 had 'the rent' 140 times and were updated, and then row 2 was deleted.
func olderSQLitesFile(t *testing.T) []byte { return unpack(t, "testdata/sqlite-3.54.db.gz") }

func unpack(t *testing.T, path string) []byte {
	packed, err := os.ReadFile(path)
	must(t, err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	file, err := io.ReadAll(r)
	must(t, err)
	return file
}

func openPages(t *testing.T, file []byte) *testStrand {
	head := newMemory()
	for page := range slices.Chunk(file, pages.Size) {
		head.Changes.Pages[head.Changes.Count] = (*pages.Page)(page)
		head.Changes.Count++
	}
	return openStrand(t, head)
}

// checkQuarantine does what a leader does before its first program.
func (s *testStrand) checkQuarantine() *testStrand {
	for at := (Checking{}); !at.Done; s.cut() {
		var err error
		at, err = s.writer.CheckQuarantine(background, at)
		must(s.t, errors.Join(err, at.Shortage))
	}
	return s
}

// unscreened returns what a query would give if there were no quarantine.
func (s *testStrand) unscreened(sql string) string {
	s.t.Helper()
	var rows [][]any
	must(s.t, s.pool.System(s.base(), func(sys programs.System) (err error) { rows, err = sys.Query(sql); return err }))
	return show(rows)
}

func (s *testStrand) scrub() {
	s.checkQuarantine()
	for at := (Scrub{}); !at.Done(); {
		var err error
		at, err = s.writer.Scrub(at)
		must(s.t, err)
		s.exec(`CREATE TABLE IF NOT EXISTS other(v); INSERT INTO other VALUES(1)`)
	}
}

func (s *testStrand) holdsSecret() bool {
	for _, page := range s.head.Changes.Pages {
		if bytes.Contains(page[:], []byte("secret1")) {
			return true
		}
	}
	return false
}

func TestOldPagesAreClearedOfDeletedRows(t *testing.T) {
	for name, s := range map[string]*testStrand{
		"in a gap": writtenByPlainSQLite(t, `PRAGMA secure_delete = OFF; CREATE TABLE words(id INTEGER PRIMARY KEY, body);
			INSERT INTO words(body) SELECT printf('secret%d%.*c', value % 9, value * 37 % 100, '.') FROM generate_series(1, 18000);
			DELETE FROM words WHERE id % 9 = 1`),
		"undone": writtenByPlainSQLite(t, `PRAGMA secure_delete = ON; CREATE TABLE words(body); INSERT INTO words VALUES(zeroblob(90000)); DELETE FROM words;
			BEGIN; SAVEPOINT a; INSERT INTO words SELECT group_concat('secret1') FROM generate_series(1, 9000); ROLLBACK TO a; INSERT INTO words VALUES(1); COMMIT`),
		"in a key": openPages(t, olderSQLitesFile(t)),
		"in a node": writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE words USING rtree(id, a, b);
			INSERT INTO words VALUES(1, 0, 1), (0x7365637265743131, 0, 1); DELETE FROM words WHERE id > 1`),
	} {
		before, rows := s.holdsSecret(), show(s.query(`SELECT * FROM words`))
		if s.scrub(); !before || s.holdsSecret() {
			t.Errorf("%s: the pages held a deleted row before: %v, and after: %v", name, before, s.holdsSecret())
		}
		s.want(`SELECT * FROM words`, rows)
		s.want(`PRAGMA integrity_check`, "ok")
	}
}

func TestAScrubDropsTheOldWordsOfEditedDocuments(t *testing.T) {
	s := openPages(t, olderSQLitesFile(t))
	equal(t, s.unscreened(`SELECT rowid FROM edited('rent')`), "2 3")
	s.scrub()
	s.exec(`DELETE FROM edited WHERE rowid = 3`)
	s.want(`SELECT rowid FROM edited('the OR rent')`, "1")
}

func TestAScrubMergesAnIndexWithinTheRoomThatThereIs(t *testing.T) {
	const words = `printf('w%x w%x', value * 2654435761, value * 40503)`
	script := `CREATE VIRTUAL TABLE f USING fts5(a, content = ''); INSERT INTO f(f, rank) VALUES('secure-delete', 1);`
	for part := range 3 {
		script += fmt.Sprintf(`INSERT INTO f(rowid, a) SELECT value, %s FROM generate_series(%d, %d);`, words, part*30000+1, part*30000+30000)
	}
	s := writtenByPlainSQLite(t, script+`VACUUM`)
	at, size := Checking{}, s.writer.Size()
	for s.writer.LimitScrub(size); !at.Done; s.cut() {
		var err error
		at, err = s.writer.CheckQuarantine(background, at)
		must(t, err)
	}
	if at.PutOff != 1 || !errors.Is(at.Shortage, failure.DiskFull) || s.writer.Size() > size {
		t.Fatalf("with no room, the check got to %+v, and from %d pages to %d", at, size, s.writer.Size())
	}
	wantFailure(t, s.try(admin, `SELECT rowid FROM f('w0')`), failure.Overloaded, "lacks the disk") // which is no verdict
	s.writer.LimitScrub(size + 3*leavesPerMerge)
	s.scrub()
	s.want(`SELECT count(DISTINCT id >> 37) FROM f_data WHERE id > 10`, "1")
	s.want(`SELECT rowid FROM f(printf('w%x', 77777 * 2654435761))`, "77777")
	s.want(`PRAGMA integrity_check`, "ok")
}

func TestAnOlderExportIsMendedAsItIsRestored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.db")
	must(t, os.WriteFile(path, olderSQLitesFile(t), 0o600))
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error {
		return f.Exec(exportedMembers + `); CREATE VIEW today AS SELECT date('now', 'localtime'); CREATE TABLE t(x CHECK (x = pow(2, 2)));
			PRAGMA ignore_check_constraints = ON; INSERT INTO t VALUES(4.000000000000001)`)
	}))
	for _, patch := range []bool{false, true} {
		s := newStrand(t, "")
		must(t, s.writer.System(func(sys programs.System) error { return sys.Exec(`CREATE TABLE IF NOT EXISTS strand_members(id)`) }))
		s.exec(`CREATE TABLE other(v)`)
		must(t, s.restoreFrom(t, path, patch))
		s.want(`SELECT rowid, (SELECT count(*) FROM t) FROM edited('rent')`, "3|1")
		s.want(searchNotes, "12")
		if s.holdsSecret() {
			t.Error("the key of a deleted word was put back")
		}
	}
}

func TestAScrubPassesOverATableThatItCannotRead(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE odd USING fts5(v); DROP TABLE odd_idx; CREATE VIRTUAL TABLE words USING rtree(id, a, b);
		INSERT INTO words VALUES(1, 0, 1), (0x7365637265743131, 0, 1); DELETE FROM words WHERE id > 1`)
	if s.scrub(); s.holdsSecret() {
		t.Error("the next table was left out")
	}
}
