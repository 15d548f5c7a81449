package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Later members are given every page, so nothing of a deleted row may be left in one.
func TestDeletedRowsLeaveNoTrace(t *testing.T) {
	const fill = `INSERT INTO t(body) VALUES('a xylophone'), ('zither');`
	for name, c := range map[string]struct{ schema, erase string }{
		"statistics": {`CREATE TABLE t(body); CREATE INDEX bodies ON t(body);` + fill + `ANALYZE`, `DELETE FROM t WHERE rowid = 1`},
		"search":     {`CREATE VIRTUAL TABLE t USING FTS5(body);` + fill, `DELETE FROM t WHERE rowid = 1`},
		"search of another table": {
			`CREATE TABLE t(body); CREATE VIRTUAL TABLE "the words" USING fts5(body, content = t);` + fill +
				`INSERT INTO "the words"("the words") VALUES('rebuild')`,
			`INSERT INTO "the words"("the words", rowid, body) VALUES('delete', 1, 'a xylophone'); UPDATE t SET body = '' WHERE rowid = 1`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStrand(t, c.schema)
			s.exec(c.erase)
			for n, page := range s.head.Changes.Pages {
				if bytes.Contains(page[:], []byte("ylophone")) {
					t.Errorf("page %d holds the word", n)
				}
			}
			s.want(`SELECT body FROM t WHERE rowid = 2 UNION ALL SELECT * FROM pragma_integrity_check`, "zither ok")
		})
	}
}

func TestASearchTableMayKeepDeletedWords(t *testing.T) {
	const create = `CREATE VIRTUAL TABLE IF NOT EXISTS t USING fts5(body);`
	s := newStrand(t, create+`INSERT INTO t(t, rank) VALUES('secure-delete', 0)`)
	s.exec(create)
	s.want(`SELECT v FROM t_config WHERE k = 'secure-delete'`, "0")
}

func TestAContentlessTableThatAllowsDeletesCanBeMade(t *testing.T) {
	for _, option := range []string{"contentless_delete = 1", "Contentless = '1'", "contentless_unindexed = 1, contentless_delete = 1"} {
		s := newStrand(t, `CREATE VIRTUAL TABLE t USING fts5(body, content = '', `+option+`)`)
		s.exec(`INSERT INTO t VALUES('rent'), ('rent'); DELETE FROM t WHERE rowid = 1`)
		s.want(`SELECT rowid FROM t('rent')`, "2")
	}
	newStrand(t, `CREATE VIRTUAL TABLE t USING fts5(body, content = '', contentless_delete = 0)`).want(`SELECT v FROM t_config WHERE k = 'secure-delete'`, "1")
}

// SQLite leaves copies of rows behind as it moves them within and between pages.
func TestRowsThatHaveMovedLeaveNoTrace(t *testing.T) {
	const fill = `; INSERT INTO t(id, body) SELECT value * 1237 % 3001, printf('secret%05d %.*c', value * 1237 % 3001, value * 37 % 100 + iif(value % 97, 0, 6000), 'x')
		FROM generate_series(1, 3000); UPDATE t SET note = 'read by ada and ben' WHERE id % 3 = 0`
	secret := regexp.MustCompile(`secret(\d{5})`)
	for name, schema := range map[string]string{
		"table":   `CREATE TABLE t(id INTEGER PRIMARY KEY, body, note)`,
		"indexed": `CREATE TABLE t(id, body, note); CREATE INDEX i ON t(body, note)`,
		"keyed":   `CREATE TABLE t(id, body PRIMARY KEY, note) WITHOUT ROWID`,
	} {
		for origin, start := range map[string]func(*testing.T) *testStrand{
			"written":  func(t *testing.T) *testStrand { return newStrand(t, schema+fill) },
			"imported": func(t *testing.T) *testStrand { return importStrand(t, writeFile(t, schema+fill)) },
		} {
			t.Run(name+" "+origin, func(t *testing.T) {
				s := start(t)
				s.exec(`DELETE FROM t WHERE id % 2 = 1`)
				for n, page := range s.head.Changes.Pages {
					for _, match := range secret.FindAllSubmatch(page[:], -1) {
						if id, _ := strconv.Atoi(string(match[1])); id%2 == 1 {
							t.Errorf("page %d holds row %d", n, id)
						}
					}
				}
				s.want(`SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t WHERE body LIKE printf('secret%05d %%x', id)`, "1500|ok")
			})
		}
	}
}

func TestDeletedPlacesLeaveNoTrace(t *testing.T) {
	const first = 51507000
	for _, columns := range []string{`id, south, north`, `id, south, north, west, east, +name, +note`} {
		s := newStrand(t, `CREATE VIRTUAL TABLE "My Places" USING RTree_i32(`+columns+`); CREATE TABLE plain_node(nodeno INTEGER PRIMARY KEY, data);
			CREATE VIEW forget AS SELECT 0 AS id; CREATE TRIGGER f INSTEAD OF INSERT ON forget BEGIN DELETE FROM "my places" WHERE id = NEW.id; END;
			INSERT INTO plain_node VALUES(1, x'00000000ff')`+
			fmt.Sprintf(`; INSERT INTO "my places"(id, south, north) SELECT value, %d + value, %[1]d + value FROM generate_series(1, 300)`, first))
		must(t, s.tryAnyhow(member("eve", "insert:forget"), `INSERT INTO forget SELECT value FROM generate_series(2, 300, 2)`))
		s.exec(`UPDATE "my places" SET south = 0, north = 0 WHERE id = 299; DELETE FROM "my places" WHERE id BETWEEN 50 AND 250; ALTER TABLE "my places" RENAME TO places`)
		for id := range uint32(301) {
			place := binary.BigEndian.AppendUint32(nil, first+id)
			held := false
			for _, page := range s.head.Changes.Pages {
				held = held || bytes.Contains(page[:], place)
			}
			if kept := id%2 == 1 && id != 299 && (id < 50 || id > 250); held != kept {
				t.Errorf("place %d: in the pages %v, in the table %v", id, held, kept)
			}
		}
		s.want(`SELECT count(*), rtreecheck('places'), (SELECT hex(data) FROM plain_node) FROM places WHERE south >= 0`, "50|ok|00000000FF")
	}
}

func TestUndoneRowsLeaveNoTrace(t *testing.T) {
	const fill = `INSERT INTO t SELECT require(value < 2000, 'full') || 'xylophone' || value FROM generate_series(1, %d)`
	for _, statements := range [][]string{
		{`SAVEPOINT a`, fmt.Sprintf(fill, 1999), `ROLLBACK TO a`},
		{fmt.Sprintf(fill, 2000)},
	} {
		s := newStrand(t, `CREATE TABLE t(v UNIQUE); INSERT INTO t VALUES(zeroblob(90000))`)
		s.exec(`DELETE FROM t`)
		tx := s.begin(admin)
		for _, sql := range statements {
			_, _ = tx.Run(background, stmt(sql))
		}
		s.run(tx, `INSERT INTO t VALUES(zeroblob(5000))`)
		must(t, s.commit(admin, tx))
		s.exec(`INSERT INTO t VALUES(zeroblob(6000))`)
		for n, page := range s.head.Changes.Pages {
			if bytes.Contains(page[:], []byte("ylophone")) {
				t.Errorf("after %s, page %d holds the word", statements[0], n)
			}
		}
		s.want(`SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t`, "2|ok")
	}
}

func TestATimeoutNamesSecureDeleteOnlyAfterASearchIndexHasChanged(t *testing.T) {
	const numbers = `WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) `
	s := newStrand(t, `CREATE VIRTUAL TABLE t USING fts5(body); INSERT INTO t `+numbers+`SELECT 'word' || i FROM n LIMIT 3000`)
	for first, advice := range map[string]string{
		``: "add an index",
		`DELETE FROM t WHERE rowid = 999; DELETE FROM t WHERE rowid = 1;`: "secure-delete", // the second has FTS5 write out the first
	} {
		endless := script(t, first+numbers+`SELECT count(*) FROM n`)
		err := s.pool.Trial(background, s.base(), admin, endless, false, Budget{Time: 2 * time.Second}).Err
		wantFailure(t, err, failure.TooLarge, advice)
	}
}
