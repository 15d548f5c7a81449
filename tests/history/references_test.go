package history_test

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const (
	cards = `CREATE TABLE members(id INTEGER PRIMARY KEY, name, card TEXT COLLATE NOCASE UNIQUE);
		CREATE TABLE payments(member REFERENCES members, card REFERENCES Members(Card) ON UPDATE CASCADE);
		INSERT INTO members VALUES (1, 'ada', 'A'), (2, 'ben', 'B'), (3, 'cy', 'C'); INSERT INTO payments VALUES (1, NULL)`
	swapCards  = "UPDATE members SET card = 'x' WHERE id = 1; UPDATE members SET card = 'A' WHERE id = 2; UPDATE members SET card = 'B' WHERE id = 1"
	replaceAda = "REPLACE INTO members VALUES (1, 'di', 'D')"
)

func TestAnUndoGivesNoLaterRowToAnotherParent(t *testing.T) {
	for mistake, payment := range map[string]string{swapCards: "NULL, 'b'", replaceAda: "1, NULL", "REPLACE INTO members VALUES (4, 'di', 'B')": "NULL, 'B'"} {
		tell(t, cards, func(s story) {
			s.write(mistake)
			s.write("INSERT INTO payments VALUES (3, 'C')")
			paid := s.write("INSERT INTO payments VALUES (" + payment + ")")
			s.is(errOf(s.Admin.Undo(s.Context(), s.start+1)), strandline.ErrConflict)
			must(s.Admin.Undo(s.Context(), paid))
			must(s.Admin.Undo(s.Context(), s.start+1))
		})
	}
}

func TestAnUndoSeesARowThatComesToReferToItsOwnMeanwhile(t *testing.T) {
	tell(t, cards, func(s story) {
		for delay := testkit.Hop / 2; delay < 24*testkit.Hop; delay += testkit.Hop {
			s.write("UPDATE members SET name = 'ada' WHERE id = 1")
			mistake := s.write(replaceAda)
			var undoing sync.WaitGroup
			var undo strandline.Position
			undoing.Go(func() { undo, _ = s.Admin.Undo(s.Context(), mistake) })
			time.Sleep(delay)
			paid := must(s.Voter.Exec(s.Context(), "INSERT INTO payments VALUES (1, NULL)")).Position
			if undoing.Wait(); undo > paid {
				s.Fatalf("the undo at %d followed the payment at %d", undo, paid)
			}
		}
	})
}

func TestAnUndoIsNotBarredByWhatNeverWroteItsValues(t *testing.T) {
	tell(t, cards+"; CREATE TRIGGER ban AFTER UPDATE OF card ON members WHEN NEW.card = '' BEGIN UPDATE members SET name = '' WHERE id = NEW.id; END", func(s story) {
		swap, mistake := s.write(swapCards), s.write("UPDATE members SET name = 'nobody'")
		s.write("UPDATE members SET card = 'E' WHERE id = 3")
		must(s.Admin.Undo(s.Context(), swap))
		s.write("CREATE VIRTUAL TABLE words USING fts5(body, members)")
		must(s.Admin.Undo(s.Context(), mistake))
	})
}

func TestAnUndoIsRefusedOnceASearchIndexHasComeToCoverItsTable(t *testing.T) {
	const index = "CREATE VIRTUAL TABLE words USING fts5(name, content=v);"
	for _, c := range []struct{ view, later string }{
		{"SELECT 1 AS name", "DROP VIEW v; CREATE VIEW v AS SELECT name FROM members"}, {"SELECT name FROM members", "DROP TABLE words;" + index},
	} {
		tell(t, cards+"; CREATE VIEW v AS "+c.view+";"+index, func(s story) {
			mistake := s.write("UPDATE members SET name = 'nobody'")
			s.write(c.later)
			s.is(errOf(s.Admin.Undo(s.Context(), mistake)), strandline.ErrConflict)
		})
	}
}

func TestAnUndoFollowsForeignKeysThroughGeneratedColumns(t *testing.T) {
	for _, c := range []struct{ key, reference, payment string }{
		{"upper(card)", "REFERENCES members(code)", "INSERT INTO payments(code) VALUES ('A')"},
		{"upper(card)", "AS (upper(typed)) REFERENCES members(code)", "INSERT INTO payments(typed) VALUES ('a')"},
		{"NULL", "AS (lower(typed)) REFERENCES members(card)", "INSERT INTO payments(typed) VALUES ('A')"},
	} {
		tell(t, "CREATE TABLE members(name, card UNIQUE, code AS ("+c.key+") UNIQUE); CREATE TABLE payments(typed, code "+c.reference+");"+
			"INSERT INTO members VALUES ('ada', 'a'), ('ben', 'b')", func(s story) {
			swap := s.write("UPDATE members SET card = 'x' WHERE name = 'ada'; UPDATE members SET card = 'a' WHERE name = 'ben'; UPDATE members SET card = 'b' WHERE name = 'ada'")
			renaming := s.write("UPDATE members SET name = upper(name)")
			paid := s.write(c.payment)
			must(s.Admin.Undo(s.Context(), renaming))
			s.is(errOf(s.Admin.Undo(s.Context(), swap)), strandline.ErrConflict)
			must(s.Admin.Undo(s.Context(), paid))
			must(s.Admin.Undo(s.Context(), swap))
		})
	}
}
