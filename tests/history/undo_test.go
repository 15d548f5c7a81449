package history_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const ledger = `CREATE TABLE accounts(name TEXT PRIMARY KEY, balance INT, credit INT, CHECK (balance >= -credit)) WITHOUT ROWID;
CREATE TABLE payments(payer REFERENCES accounts ON DELETE CASCADE, payee REFERENCES accounts, amount);
CREATE TRIGGER pay AFTER INSERT ON payments BEGIN
  UPDATE accounts SET balance = balance + iif(name = NEW.payer, -1, 1) * NEW.amount WHERE name IN (NEW.payer, NEW.payee);
END;
INSERT INTO accounts VALUES ('ada', 0, 10), ('ben', 0, 10)`

func TestAnUndoKeepsThePaymentsMadeSince(t *testing.T) {
	tell(t, ledger, func(s story) {
		s.write("INSERT INTO payments VALUES ('ada', 'ben', 1), ('ada', 'ben', 2)")
		mistake := testkit.Statements("UPDATE accounts SET credit = 1000", "DELETE FROM payments WHERE amount = 1")
		position := must(s.Admin.Batch(s.Context(), mistake, strandline.Key("k"))).Position
		s.write("INSERT INTO payments VALUES ('ada', 'ben', 4)")

		undo := must(s.Admin.Undo(s.Context(), position))
		s.shows("SELECT *, (SELECT sum(amount) FROM payments) FROM accounts", "[[ada -7 10 7] [ben 7 10 7]]")
		s.is(errOf(s.Admin.Batch(s.Context(), mistake, strandline.Key("k"))), strandline.ErrUndone)
		s.is(errOf(s.Admin.Undo(s.Context(), position)), strandline.ErrConflict)
		if commits := must(s.log(s.Admin, undo-1)); !commits[0].Restore || len(commits[0].Changes) != 3 {
			s.Errorf("the log has %+v", commits)
		}
	})
}

func TestAnUndoThatWouldHarmALaterCommitIsRefused(t *testing.T) {
	tell(t, ledger+"; CREATE TABLE debts(debtor REFERENCES accounts ON DELETE CASCADE, creditor REFERENCES accounts)", func(s story) {
		for _, c := range []struct{ mistake, later, reason string }{
			{"INSERT INTO payments VALUES ('ada', 'ben', 1)", "INSERT INTO payments VALUES ('ada', 'ben', 2)", "the row [ben] of accounts"},
			{"UPDATE accounts SET credit = 1000", "INSERT INTO payments VALUES ('ada', 'ben', 500)", "CHECK"},
			{"INSERT INTO accounts VALUES ('cy', 0, 10)", "INSERT INTO debts VALUES ('cy', 'ben')", "a foreign key's action"},
			{"INSERT INTO accounts VALUES ('di', 0, 10)", "INSERT INTO debts VALUES ('ben', 'di')", "FOREIGN KEY"},
			{"CREATE TABLE notes(body)", "INSERT INTO notes VALUES (1)", "changed the schema"},
		} {
			position := s.write(c.mistake)
			s.write(c.later)
			if _, err := s.Admin.Undo(s.Context(), position); err == nil || !strings.Contains(err.Error(), c.reason) {
				s.Errorf("undoing %q gave %v", c.mistake, err)
			}
		}
	})
}

func TestARestoreGoesBackAcrossAChangeOfSchema(t *testing.T) {
	tell(t, ledger, func(s story) {
		payment := testkit.Statements("INSERT INTO payments VALUES ('ada', 'ben', 1)")
		good := must(s.Admin.Batch(s.Context(), payment, strandline.Key("first"))).Position
		must(s.Admin.Batch(s.Context(), payment, strandline.Key("second")))
		s.write("DROP TABLE payments; ALTER TABLE accounts RENAME credit TO overdraft")

		must(s.Admin.RestoreAt(s.Context(), good))
		s.shows("SELECT balance, credit, (SELECT count(*) FROM payments) FROM accounts", "[[-1 10 1] [1 10 1]]")
		s.is(errOf(s.Admin.Batch(s.Context(), payment, strandline.Key("first"))), nil)
		s.is(errOf(s.Admin.Batch(s.Context(), payment, strandline.Key("second"))), strandline.ErrUndone)
	})
}

func TestARestoreGetsThroughAStrandThatKeepsChanging(t *testing.T) {
	tell(t, ledger, func(s story) {
		ctx, stop := context.WithCancel(s.Context())
		var writing sync.WaitGroup
		var last string
		writing.Go(func() {
			for i := 0; ctx.Err() == nil; i++ { // a new table overtakes even a small restore
				last = must(s.Voter.Queue(s.Context(), testkit.Statements(fmt.Sprintf("CREATE TABLE t%d(unused)", i))))
				time.Sleep(testkit.Hop)
			}
		})
		_, err := s.Admin.RestoreAt(s.Context(), s.start)
		stop()
		writing.Wait()
		s.is(err, nil)
		began := time.Now()
		must(s.Voter.Await(s.Context(), last))
		if slices.ContainsFunc(must(s.Voter.Outbox()), func(w strandline.Write) bool { return w.State == strandline.Rejected }) || time.Since(began) > 10*time.Second {
			s.Errorf("after %v, the outbox is %v", time.Since(began), must(s.Voter.Outbox()))
		}
	})
}
