package history_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const (
	newDues = "CREATE TABLE Dues(amount INT, year REAL, name TEXT COLLATE NOCASE, note, PRIMARY KEY (name, year)) WITHOUT ROWID;"
	club    = newDues + `INSERT INTO dues VALUES (50, 1, 'cleo', ''), (50, 1, 'dan', '');
		CREATE TABLE posts(id INTEGER PRIMARY KEY, body, likes); INSERT INTO posts VALUES (0, 'figs', 0), (1, 'plums', 0)`

	addBen, dropCleo, raiseDan = "INSERT INTO dues VALUES (10, 1, 'ben', '')", "DELETE FROM dues WHERE name = 'cleo'", "UPDATE dues SET amount = 100 WHERE name = 'dan'"
	post, like                 = "INSERT INTO posts VALUES (2, 'pears', 0)", "UPDATE posts SET likes = 1 WHERE id = 0"
	addMany                    = "INSERT INTO dues SELECT 100, 1, value, '' FROM generate_series(1, 9000)"
)

func TestAnUndoIsRefusedOnceALaterCommitHasWrittenItsValuesOrRedefinedThem(t *testing.T) {
	const written, redefined = "has written to the row", "has redefined"
	for name, c := range map[string]struct {
		commits []string
		reason  string
	}{
		"an added column":           {[]string{addBen, "ALTER TABLE dues ADD balance", "UPDATE dues SET balance = 70"}, redefined},
		"a table of the same name":  {[]string{dropCleo, "ALTER TABLE dues RENAME TO old_dues;" + newDues}, redefined},
		"the same table made again": {[]string{dropCleo, "DROP TABLE DUES;" + newDues}, redefined},
		"columns that swap names":   {[]string{post, "ALTER TABLE posts RENAME body TO b; ALTER TABLE posts RENAME likes TO body; ALTER TABLE posts RENAME b TO likes"}, redefined},
		"an altered column":         {[]string{dropCleo, "ALTER TABLE dues ALTER COLUMN amount TO amount TEXT"}, redefined},
		"a trigger":                 {[]string{post, "CREATE TRIGGER tally AFTER DELETE ON Posts BEGIN UPDATE dues SET amount = amount - 1; END"}, redefined},
		"a search index":            {[]string{post, "CREATE VIRTUAL TABLE words USING fts5(body, content='Posts', content_rowid=id)"}, redefined},
		"a search index on a view":  {[]string{post, "CREATE VIEW v AS SELECT * FROM posts", "CREATE VIRTUAL TABLE words USING fts5(body, content=v, content_rowid=id)"}, redefined},
		"the same row made again":   {[]string{addBen, "DELETE FROM dues WHERE name = 'ben'", addBen}, written},
		"a replacement by itself":   {[]string{addBen, "REPLACE INTO dues VALUES (10, 1, 'ben', '')"}, written},
		"a value that came back":    {[]string{raiseDan, "UPDATE dues SET amount = 0", raiseDan}, written},
		"the same value":            {[]string{raiseDan, raiseDan}, written},
		"the same value in row 0":   {[]string{like, like}, written},
		"an upsert":                 {[]string{like, "INSERT INTO posts VALUES (0, '', 0) ON CONFLICT DO UPDATE SET likes = 1"}, written},
		"very many rows":            {[]string{raiseDan, addMany, "UPDATE dues SET amount = 100"}, "may have written"},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, club, func(s story) {
				for _, sql := range c.commits {
					s.write(sql)
				}
				_, err := s.Admin.Undo(s.Context(), s.start+1)
				if s.is(err, strandline.ErrConflict); !strings.Contains(err.Error(), c.reason) {
					s.Error(err)
				}
			})
		})
	}
}

func TestAnUndoPassesTheCommitsThatItCannotHarm(t *testing.T) {
	tell(t, club, func(s story) {
		mistake := s.write(addBen + ";" + dropCleo + ";" + raiseDan + ";" + like)
		for _, sql := range []string{
			"UPDATE dues SET note = 'late', name = name WHERE name = 'dan'", "UPDATE posts SET likes = 1 WHERE id = 1; UPDATE posts SET body = ''",
			"CREATE INDEX amounts ON dues(amount); CREATE VIEW owed AS SELECT * FROM dues; ANALYZE", "CREATE TABLE other(post REFERENCES posts)", "DROP TABLE other",
			post, addMany, "UPDATE dues SET amount = 1 WHERE name < '5'",
		} {
			s.write(sql)
		}
		must(s.Admin.Undo(s.Context(), mistake))
		s.shows("SELECT name, amount, note FROM dues WHERE name > 'a' ORDER BY 1", "[[cleo 50 ] [dan 50 late]]")
		s.shows("SELECT likes FROM posts", "[[0] [1] [0]]")
	})
}

func TestTheLeaderChecksAnUndoAgainstTheCommitsThatOvertakeIt(t *testing.T) {
	for _, rival := range []string{raiseDan, "DROP TRIGGER IF EXISTS t; CREATE TRIGGER t AFTER UPDATE ON dues BEGIN SELECT '#'; END"} {
		tell(t, club, func(s story) {
			for delay := testkit.Hop / 2; delay < 24*testkit.Hop; delay += testkit.Hop {
				s.write("UPDATE dues SET amount = 50")
				mistake := s.write(raiseDan)
				var undoing sync.WaitGroup
				var undo strandline.Position
				undoing.Go(func() { undo, _ = s.Admin.Undo(s.Context(), mistake) })
				time.Sleep(delay)
				later := must(s.Voter.Batch(s.Context(), must(strandline.Script(strings.ReplaceAll(rival, "#", delay.String()))))).Position
				if undoing.Wait(); undo > later {
					s.Fatalf("the undo at %d followed %q at %d", undo, rival, later)
				}
			}
		})
	}
}

func TestAnUndoLeavesAloneWhatItsCommitRolledBack(t *testing.T) {
	tell(t, club, func(s story) {
		must(s.Admin.Undo(s.Context(), s.write("BEGIN; ALTER TABLE dues RENAME TO old;"+newDues+"INSERT INTO dues SELECT * FROM old; ROLLBACK;"+post)))
		s.shows("SELECT count(*), (SELECT count(*) FROM posts) FROM dues", "[[2 2]]")
	})
}

func TestAnUndoPutsBackAKeysCase(t *testing.T) {
	tell(t, club, func(s story) {
		must(s.Admin.Undo(s.Context(), s.write("UPDATE dues SET name = upper(name)")))
		s.shows("SELECT name FROM dues", "[[cleo] [dan]]")
	})
}
