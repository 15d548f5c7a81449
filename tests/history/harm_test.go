package history_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestAnUndoLosesNoRowToACascade(t *testing.T) {
	tell(t, `CREATE TABLE accounts(name TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE payments(payer REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE, amount);
INSERT INTO accounts VALUES ('ada'); INSERT INTO payments VALUES ('ada', 1), ('ada', 2)`, func(s story) {
		must(s.Admin.Undo(s.Context(), s.write("UPDATE accounts SET name = 'adda'")))
		s.shows("SELECT name, amount FROM accounts JOIN payments ON payer = name", "[[ada 1] [ada 2]]")
	})
}

func TestARepeatedUndoSparesTheWriteThatWasMadeAgain(t *testing.T) {
	tell(t, ledger, func(s story) {
		const payment = "INSERT INTO payments VALUES ('ada', 'ben', 1)"
		first := s.write(payment)
		must(s.Admin.Undo(s.Context(), first))
		second := s.write(payment)
		s.is(errOf(s.Admin.Undo(s.Context(), first)), strandline.ErrConflict)
		s.shows("SELECT count(*) FROM payments", "[[1]]")

		// Undoing this undo would bring back a payment whose key says that it is undone.
		undo := must(s.Admin.Undo(s.Context(), second))
		must(s.Admin.RestoreAt(s.Context(), s.start))
		s.is(errOf(s.Admin.Undo(s.Context(), undo)), strandline.ErrConflict)
	})
}

func TestAnUndoSparesARowThatHasTakenAnothersID(t *testing.T) {
	tell(t, "CREATE TABLE orders(item, paid); INSERT INTO orders VALUES ('figs', 0), ('plums', 0)", func(s story) {
		figs, plums := s.write("UPDATE orders SET paid = 1 WHERE item = 'figs'"), s.write("UPDATE orders SET paid = 1 WHERE item = 'plums'")
		s.write("DELETE FROM orders WHERE item = 'plums'; UPDATE orders SET item = 'dried figs'")
		s.write("INSERT INTO orders VALUES ('pears', 1)")
		s.is(errOf(s.Admin.Undo(s.Context(), plums)), strandline.ErrConflict)
		must(s.Admin.Undo(s.Context(), figs))
		s.shows("SELECT * FROM orders", "[[dried figs 0] [pears 1]]")
	})
}

func TestAnUndoKeepsTheCountOfMigrationsTrue(t *testing.T) {
	tell(t, "CREATE TABLE prices(amount); INSERT INTO prices VALUES (6)", func(s story) {
		must(s.Admin.Migrate(s.Context(), []strandline.Migration{{Name: "1.sql", SQL: "UPDATE prices SET amount = amount * 100"}}))
		s.is(errOf(s.Admin.Undo(s.Context(), s.start+1)), strandline.ErrInvalid)
		restore := must(s.Admin.RestoreAt(s.Context(), s.start))
		s.is(errOf(s.Admin.Undo(s.Context(), restore)), strandline.ErrInvalid) // or the migration would run twice
	})
}
