package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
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

func TestOldSkipListsGiveNoWrongRow(t *testing.T) {
	openPages(t, olderSQLitesFile(t)).want(searchNotes, "12") // before a merge rewrites them
	openPages(t, olderSQLitesFile(t)).checkQuarantine().want(searchNotes, "12")
}

func TestASearchFollowsDeletesThatLeaveNoOtherTrace(t *testing.T) {
	s := newStrand(t, `CREATE TABLE docs(body); CREATE VIRTUAL TABLE notes USING fts5(body, content = docs, columnsize = 0); CREATE TABLE found(n NOT NULL); `+
		strings.Replace(fillNotes, "notes", "docs", 1)+`; INSERT INTO notes(notes) VALUES('rebuild')`)
	s.exec(removeNotes + `; INSERT INTO found ` + searchNotes)
	s.want(`SELECT n FROM found`, "12")
}

func TestATriggerKeepsNoWrongResultOfASearch(t *testing.T) {
	const flush = `; DELETE FROM notes WHERE rowid = 1` // as any row id out of order does
	for body, want := range map[string]string{
		removeNotes + flush + `; INSERT INTO found ` + searchNotes:                         "12",
		removeNotes + flush + `; INSERT INTO found SELECT count(*) FROM notes`:             "13999",
		removeNotes + `; INSERT INTO found ` + searchNotes:                                 "12",
		`DELETE FROM notes WHERE rowid = 2` + flush + `; INSERT INTO found ` + searchNotes: "16",
	} {
		s := newStrand(t, `CREATE VIRTUAL TABLE notes USING fts5(body); CREATE TABLE found(n NOT NULL); CREATE TABLE go(x);
			CREATE TRIGGER g AFTER INSERT ON go BEGIN `+body+`; END; `+fillNotes)
		s.exec(`INSERT INTO go SELECT count(*) FROM notes('rent')`)
		s.want(`SELECT n FROM found`, want)
	}
}
