package transactions_test

import (
	"database/sql"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestOnlyOneOfTwoCommitsIsToldThatItWon(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Batch(n.Ctx, testkit.Statements("CREATE TABLE vouchers(owner)", "INSERT INTO vouchers VALUES (NULL)", "CREATE TABLE orders(id INTEGER PRIMARY KEY)")))
	txs := []*sql.Tx{must(n.Root.DB().Begin()), must(n.Join("ada", "write").DB().Begin()), must(n.JoinWithoutCopy("ben", "write").DB().Begin())}
	var claims, orders []sql.Result
	for _, tx := range txs {
		claims = append(claims, must(tx.Exec("UPDATE vouchers SET owner = strand_member() WHERE owner IS NULL")))
		orders = append(orders, must(tx.Exec("INSERT INTO orders VALUES (NULL)")))
	}
	for i, tx := range txs {
		n.Is(tx.Commit(), nil)
		if won, id := must(claims[i].RowsAffected()) == 1, must(orders[i].LastInsertId()); won != (i == 0) || id != int64(i+1) {
			t.Errorf("commit %d was told that winning is %v, and of order %d", i+1, won, id)
		}
	}
}

func TestTheDriverCommitsNothingOfAnEndedTransaction(t *testing.T) {
	n := testkit.NewNetwork(t)
	tx := must(n.Root.DB().Begin())
	debit := must(tx.Exec("UPDATE accounts SET balance = balance - 5 WHERE id = 1"))
	n.Is(errOf(tx.Exec("UPDATE OR ROLLBACK accounts SET balance = -1")), strandline.ErrRejected)
	n.Is(errOf(tx.Exec("UPDATE accounts SET balance = balance + 5 WHERE id = 1")), strandline.ErrRejected)
	n.Is(tx.Commit(), strandline.ErrRejected)
	n.Is(errOf(debit.RowsAffected()), strandline.ErrInvalid)
	n.Shows(n.Root, testkit.FirstBalance, "[[100]]")
}

func TestATransactionOpensNoSnapshotOnAVoterOnceACopyIsBegun(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write")
	tx := must(ada.Begin(n.Ctx))
	defer tx.Discard()
	n.Is(ada.FetchCopy(), nil)
	if read := must(tx.Query(testkit.FirstBalance)); read.Remote || read.Rows[0][0] != int64(100) {
		t.Errorf("it read %+v", read)
	}
	must(tx.Exec("UPDATE accounts SET balance = balance - 1 WHERE id = 1"))
	must(tx.Commit(n.Ctx))
	n.Shows(n.Root, testkit.FirstBalance, "[[99]]")
}

func TestATransactionThatLosesItsSnapshotGoesOnThoughACopyIsBegun(t *testing.T) {
	const sessionsPerDevice = 16
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write")
	var txs []*strandline.Tx
	for range 3 + sessionsPerDevice { // the first three lose their snapshots
		tx := must(ada.Begin(n.Ctx))
		defer tx.Discard()
		if txs = append(txs, tx); len(txs) == 3 {
			must(tx.Query("SELECT balance FROM accounts WHERE id = 2"))
		} else {
			must(tx.Query(testkit.FirstBalance))
		}
	}
	changed := must(n.Root.Exec(n.Ctx, "UPDATE accounts SET balance = balance + 1 WHERE id = 2")).Position
	n.Is(ada.FetchCopy(), nil)

	read := must(txs[0].Query("SELECT 1"))
	if stale := n.Shows(ada, testkit.FirstBalance, "[[100]]", strandline.Stale()); read.Position < changed || stale.Position < read.Position {
		t.Errorf("after commit %d it read at %d, and then stale at %d", changed, read.Position, stale.Position)
	}
	n.Is(errOf(txs[2].Query("SELECT 1")), strandline.ErrSnapshotExpired)
	must(txs[1].Exec("UPDATE accounts SET balance = 99 WHERE id = 1"))
	must(txs[1].Commit(n.Ctx))
	n.Shows(n.Root, testkit.FirstBalance, "[[99]]")
}
