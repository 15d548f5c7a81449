package engine

import (
	"bytes"
	"testing"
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
