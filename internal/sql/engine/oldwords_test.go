package engine

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

// oldIndexWithNoContent has the words of its deleted row 2, as SQLite 3.54 left them.
func oldIndexWithNoContent(t *testing.T) *testStrand {
	path := filepath.Join(t.TempDir(), "old.db")
	must(t, os.WriteFile(path, olderSQLitesFile(t), 0o600))
	must(t, WithFile(background, path, "rwc", func(f *PlainFile) error {
		return f.Exec(`PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'body', 'body, content = ""') WHERE name = 'edited'`)
	}))
	file, err := os.ReadFile(path)
	must(t, err)
	return openPages(t, file)
}

func TestAnOldIndexForgetsADocumentWhoseRowIDWasUsedAgain(t *testing.T) {
	const search = `SELECT rowid FROM edited('rent')`
	for _, id := range []string{"2", "4"} {
		s := oldIndexWithNoContent(t)
		s.exec(`INSERT INTO edited(rowid, body) VALUES(` + id + `, 'milk')`)
		equal(t, s.unscreened(search), "2 3")
		wantFailure(t, s.read(search), failure.CatchingUp, "another version of SQLite")
		s.scrub()
		wantFailure(t, s.read(search), failure.Rejected, "delete-all")
		s.exec(`INSERT INTO edited(edited) VALUES('delete-all'); INSERT INTO edited(rowid, body) VALUES(3, 'rent')`)
		s.want(search, "3")
	}
}

// Each index is compared with one that never had the deleted documents.
func TestAScrubDropsStrayWordsAndNoOthers(t *testing.T) {
	for _, options := range []string{
		`content = ''`, `content = docs, prefix = 2`, `content = docs, tokenize = porter`, `content = '', tokenize = trigram`, `content = '', prefix = 2`,
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			s := writtenByPlainSQLite(t, `CREATE TABLE docs(a, b); INSERT INTO docs SELECT 'x', printf('agreed houses generalizations univers université 日本語 '||
					'w%x longprefix%d a b c d', value * 2654435761, value) FROM generate_series(1, 6000);
				CREATE VIRTUAL TABLE f USING fts5(a UNINDEXED, b, `+options+`); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
				CREATE VIRTUAL TABLE g USING fts5(a UNINDEXED, b, `+options+`);
				INSERT INTO f(rowid, b) SELECT rowid, b FROM docs; DELETE FROM docs WHERE rowid % 1000 = 7; INSERT INTO g(rowid, b) SELECT rowid, b FROM docs;
				UPDATE f_config SET v = 5 WHERE k = 'version'; DELETE FROM f_docsize WHERE id % 1000 = 7; UPDATE f_data SET block = (SELECT block FROM g_data WHERE id = 1) WHERE id = 1;
				CREATE VIRTUAL TABLE f_words USING fts5vocab(f, row); CREATE VIRTUAL TABLE g_words USING fts5vocab(g, row)`)
			const differences = `SELECT term FROM (SELECT * FROM f_words EXCEPT SELECT * FROM g_words) UNION SELECT term FROM (SELECT * FROM g_words EXCEPT SELECT * FROM f_words)`
			if s.unscreened(differences) == "" {
				t.Fatal("there are no stray words")
			}
			s.scrub()
			if strings.HasPrefix(options, `content = ''`) {
				wantFailure(t, s.read(differences), failure.Rejected, "no content")
				s.exec(`INSERT INTO f(f) VALUES('delete-all'); INSERT INTO f(rowid, b) SELECT rowid, b FROM docs`)
			}
			s.want(differences, "")
			s.want(`SELECT f.block = g.block FROM f_data f JOIN g_data g USING (id) WHERE id = 1`, "1") // the totals
			s.want(`PRAGMA integrity_check`, "ok")
		})
	}
}

func TestAScrubTakesNoWordsOfARowIDThatOnlyLacksASize(t *testing.T) {
	for options, setUp := range map[string]string{
		`columnsize = 0`: `CREATE TABLE f_docsize(id); INSERT INTO f_docsize VALUES(8), (9)`,
		`columnsize = 1`: `INSERT INTO f(rowid, a) VALUES(1, 'milk'); INSERT INTO f(f, rowid, a) VALUES('delete', 1, 'milk')`,
	} {
		s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE f USING fts5(a, content = '', `+options+`); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
			INSERT INTO f(rowid, a) VALUES(1, 'rent'); INSERT INTO f(rowid, a) VALUES(3, 'rent');`+setUp)
		s.scrub()
		s.want(`SELECT rowid FROM f('rent')`, "1 3")
	}
}

func TestAScrubTakesNoWordsThatADeleteLeftOut(t *testing.T) {
	for name, setUp := range map[string]string{
		"one column": `INSERT INTO f(f, rowid, b) VALUES('delete', 1, 'urgent')`,
		"one lot, and a row that was never there": `INSERT INTO f(rowid, a) VALUES(1, 'milk');
			INSERT INTO f(f, rowid, a) VALUES('delete', 1, 'milk'); INSERT INTO f(f, rowid, a) VALUES('delete', 9, '')`,
	} {
		t.Run(name, func(t *testing.T) {
			s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE f USING fts5(a, b, content = ''); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
				INSERT INTO f(rowid, a, b) VALUES(1, 'rent', 'urgent'); INSERT INTO f(rowid, a) VALUES(3, 'rent');`+setUp)
			s.scrub()
			s.want(`SELECT rowid FROM f('rent')`, "1 3")
		})
	}
}

func TestAScrubMergesAnIndexThatItCannotSearch(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE f USING fts5(a, content = ''); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
		INSERT INTO f(rowid, a) VALUES(1, 'rent'); INSERT INTO f(rowid, a) VALUES(3, 'rent'); ALTER TABLE f_docsize RENAME id TO other`)
	s.scrub()
	s.want(`SELECT count(DISTINCT id >> 37) FROM f_data WHERE id > 10`, "1")
}

func TestAnIndexInUTF16IsCheckedToo(t *testing.T) {
	const index = `PRAGMA encoding = 'UTF-16le'; CREATE VIRTUAL TABLE f USING fts5(a, content = ''); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
		INSERT INTO f(rowid, a) SELECT value / 100, group_concat('헴', ' ') FROM generate_series(1, 70000) GROUP BY 1;
		INSERT INTO f(f, rowid, a) VALUES('delete', 700, '헴');`
	const search = `SELECT count(*) FROM f('헴')`
	writtenByPlainSQLite(t, index).checkQuarantine().want(search, "700")
	spare := writtenByPlainSQLite(t, index+`INSERT INTO f(f, rowid, a) VALUES('delete', 1, 'other')`)
	wantFailure(t, spare.checkQuarantine().read(search), failure.Rejected, "no content")
}
