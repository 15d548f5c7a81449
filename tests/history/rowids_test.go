package history_test

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const orders = "CREATE TABLE orders(item, paid, note); INSERT INTO orders VALUES ('figs', 0, '')"

func TestAnUndoKnowsEachWayInWhichARowsIDIsGivenAgain(t *testing.T) {
	const pay, pears = "UPDATE orders SET paid = 1", "INSERT INTO orders VALUES ('pears', 1, '')"
	for name, commits := range map[string][]string{
		"in one later commit": {pay, "DELETE FROM orders;" + pears},
		"by a replace":        {pay, "REPLACE INTO orders(rowid, item, paid) VALUES (1, 'pears', 1)"},
		"by a change of ids":  {pay, pears + "; UPDATE orders SET rowid = rowid - 1"},
		"by a rebuild":        {pay, "DROP TABLE orders; CREATE TABLE orders(item, paid, note);" + pears},
		"in a large commit":   {pay, "DELETE FROM orders; INSERT INTO orders VALUES ('pears', 1, zeroblob(300000))"},
		"to an equal row":     {pears, "DELETE FROM orders WHERE paid", pears},
		"in the commit":       {"DELETE FROM orders;" + pears, "UPDATE orders SET note = 'ripe pears'"},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, orders, func(s story) {
				for _, sql := range commits {
					s.write(sql)
				}
				s.is(errOf(s.Admin.Undo(s.Context(), s.start+1)), strandline.ErrConflict)
			})
		})
	}
}

func TestAnUndoSparesARowThatTakesTheIDMeanwhile(t *testing.T) {
	tell(t, orders, func(s story) {
		for delay := testkit.Hop / 2; delay < 14*testkit.Hop; delay += testkit.Hop {
			s.write("UPDATE orders SET item = 'figs', paid = 0")
			paid := s.write("UPDATE orders SET paid = 1")
			var undoing sync.WaitGroup
			var err error
			undoing.Go(func() { _, err = s.Admin.Undo(s.Context(), paid) })
			time.Sleep(delay)
			must(s.Voter.Batch(s.Context(), testkit.Statements("DELETE FROM orders", "INSERT INTO orders VALUES ('pears', 1, '')")))
			if undoing.Wait(); err != nil {
				s.is(err, strandline.ErrConflict)
			}
			s.shows("SELECT item, paid FROM orders", "[[pears 1]]")
		}
	})
}

func TestCommitsCanBeUndoneFromTheLastToTheFirst(t *testing.T) {
	tell(t, orders, func(s story) {
		paid, deleted := s.write("UPDATE orders SET paid = 1"), s.write("DELETE FROM orders")
		must(s.Admin.Undo(s.Context(), deleted))
		must(s.Admin.Undo(s.Context(), paid))
		s.shows("SELECT item, paid FROM orders", "[[figs 0]]")
	})
}

func TestAnUndoIsNotSentTheCommitsThatGaveNoneOfItsIDsAway(t *testing.T) {
	tell(t, orders+", ('plums', 0, ''); CREATE TABLE notes(body)", func(s story) {
		figs, plums := s.write("UPDATE orders SET paid = 1 WHERE rowid = 1"), s.write("UPDATE orders SET paid = 1 WHERE rowid = 2")
		const parts = 20
		for range parts {
			s.write("DELETE FROM notes; INSERT INTO notes VALUES (randomblob(100000))")
		}
		s.write("DELETE FROM orders WHERE rowid = 2; INSERT INTO orders VALUES ('pears', 1, '')")
		s.is(errOf(s.Admin.Undo(s.Context(), plums)), strandline.ErrConflict)
		began := time.Now()
		if must(s.Admin.Undo(s.Context(), figs)); time.Since(began) > 2*parts*testkit.Hop {
			s.Error("it took a round trip for each part of the history:", time.Since(began))
		}
		s.shows("SELECT item, paid FROM orders", "[[figs 0] [pears 1]]")
	})
}
