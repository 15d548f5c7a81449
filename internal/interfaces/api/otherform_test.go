package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestAKeyedTransactionCanBeRepeatedInAnotherPlace(t *testing.T) {
	t.Parallel()
	for _, levels := range [][2]client.Level{{client.Remote, client.Fresh}, {client.Fresh, client.Remote}} {
		d := startBank(t)
		pay := func(level client.Level, last string) (client.Reply, error) {
			tx := d.DB("bank", level).BeginImmediate()
			must(tx.Exec(t.Context(), "UPDATE accounts SET balance = balance WHERE id = 2"))
			must(tx.Exec(t.Context(), "SELECT balance >= 10 FROM accounts"))
			tx.SetKey("order-1")
			return tx.Commit(t.Context(), client.SQL(debit), client.SQL("UPDATE accounts SET balance = balance RETURNING id"), client.SQL(last))
		}
		first := must(pay(levels[0], credit))
		again := must(pay(levels[1], credit))
		equal(t, again.Position, first.Position)
		equal(t, again.Results, first.Results)
		wantCode(t, errOf(pay(levels[1], debit)), failure.Invalid)
		d.wantBalances(t, 90, 110)
	}
}

func TestALastStatementThatFailsLeavesTheKeyFreeAsARollbackDoes(t *testing.T) {
	t.Parallel()
	for _, level := range []client.Level{client.Fresh, client.Remote} {
		d := startBank(t)
		db := d.DB("bank", level)
		pay := func(meanwhile int) error {
			tx := db.BeginImmediate()
			tx.SetKey("k")
			must(tx.Exec(t.Context(), credit))
			must(db.Exec(t.Context(), "UPDATE accounts SET balance = ? WHERE id = 1", meanwhile))
			return errOf(tx.Commit(t.Context(), client.SQL(debit)))
		}
		wantCode(t, pay(0), failure.Rejected)
		check(pay(10))
		check(pay(0)) // its repeat
		d.wantBalances(t, 0, 110)
	}
}

func TestAKeyedRepeatOnTheReplicaGetsTheFirstRowID(t *testing.T) {
	d := startPayments(t)
	db := d.DB("bank", client.Fresh)
	must(db.Exec(t.Context(), "CREATE TABLE receipts(id INTEGER PRIMARY KEY)"))
	pay := func() (client.Reply, error) {
		tx := db.BeginImmediate()
		tx.SetKey("k")
		must(tx.Exec(t.Context(), debit))
		return tx.Commit(t.Context(), client.SQL("INSERT INTO receipts DEFAULT VALUES RETURNING id"))
	}
	first := must(pay())
	equal(t, first.Rows(), [][]any{{int64(1)}})
	equal(t, must(pay()), first)
	d.wantBalances(t, 90, 100)
}
