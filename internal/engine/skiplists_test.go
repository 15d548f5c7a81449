package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

const (
	fillNotes = `INSERT INTO notes(rowid, body) SELECT value, iif(value <= 8000, 'paid', 'pending') || iif(value % 500 = 250, ' rent', '')
		FROM generate_series(1, 16000)`
	removeNotes = `DELETE FROM notes WHERE rowid BETWEEN 6001 AND 8000`
	searchNotes = `SELECT count(*) FROM notes('paid rent')`
)

func TestASearchFindsNoRowOfTheNextWord(t *testing.T) {
	s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body); CREATE TABLE found(n NOT NULL); `+fillNotes)
	s.exec(removeNotes + `; INSERT INTO found ` + searchNotes + `; SAVEPOINT a; DELETE FROM notes WHERE rowid = 1; ROLLBACK TO a; RELEASE a`)
	s.want(`SELECT n, (`+searchNotes+`), integrity_check FROM found, pragma_integrity_check`, "12|12|ok")
}

// Small leaves give short lists several pages, and deleting from the end empties them.
func TestSkipListsSurviveAnyDeletes(t *testing.T) {
	const words = 4
	for seed, options := range []string{``, `, detail = none`, `, content = docs, columnsize = 0`} {
		s := newStrand(t, `CREATE TABLE docs(body); CREATE VIRTUAL TABLE f USING fts5(body`+options+`); INSERT INTO f(f, rank) VALUES('pgsz', 32);
			INSERT INTO docs(rowid, body) SELECT value * 1000, 'w' || (value / 500) || iif(value % 37, '', ' rare') FROM generate_series(0, 1999);
			INSERT INTO f(rowid, body) SELECT rowid, body FROM docs`)
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		for round := range 16 {
			word := random.IntN(words - 1)
			which := fmt.Sprintf(` WHERE rowid IN (SELECT rowid FROM docs WHERE body LIKE 'w%d%%' ORDER BY rowid %s LIMIT %d);`,
				word, []string{"ASC", "DESC", "DESC"}[random.IntN(3)], random.IntN(250))
			s.exec(`DELETE FROM f` + which + `DELETE FROM docs` + which)
			for word := range words {
				got := s.query(fmt.Sprintf(`SELECT (SELECT count(*) FROM docs WHERE body = 'w%d rare'), (SELECT count(*) FROM f('w%[1]d rare')),
					(SELECT count(*) FROM (SELECT rowid FROM f('w%[1]d rare') ORDER BY rowid DESC LIMIT 99))`, word))[0]
				if got[1] != got[0] || got[2] != got[0] {
					t.Fatalf("options %q, round %d, word %d: the table, a search and a search backwards count %v", options, round, word, got)
				}
			}
			s.want(`PRAGMA integrity_check`, "ok")
		}
	}
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// Earlier releases left the lists as SQLite does, and nothing trims one until FTS5 writes its last leaf again.
func TestOldSkipListsAreTrimmed(t *testing.T) {
	s := writtenByPlainSQLite(t, `CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes(notes, rank) VALUES('secure-delete', 1); `+
		fillNotes+`; `+removeNotes)
	if s.query(searchNotes)[0][0] == int64(12) {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
	// The remedy that the changelog gives must work meanwhile.
	s.exec(`INSERT INTO notes(notes) VALUES('rebuild')`)
	s.want(searchNotes, "12")
}
