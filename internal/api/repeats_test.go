package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/api/client"
)

// The first attempt's row gives the repeat's another hidden row id, which neither is shown.
func TestAKeyedRepeatThatInsertsWithNoRowIDGetsTheFirstOutcome(t *testing.T) {
	t.Parallel()
	db := startBank(t).DB("bank", client.Fresh)
	must(db.Exec(t.Context(), "CREATE TABLE receipts(id TEXT PRIMARY KEY DEFAULT (uuid7()), amount INT)"))
	pay := func() uint64 {
		tx := db.BeginImmediate()
		tx.SetKey("payment")
		equal(t, must(tx.Exec(t.Context(), "INSERT INTO receipts(amount) VALUES (5)")).Results[0].HasLastInsertID, false)
		return must(tx.Commit(t.Context())).Position
	}
	equal(t, pay(), pay())
	equal(t, must(db.Exec(t.Context(), "SELECT count(*) FROM receipts")).Rows(), [][]any{{int64(1)}})
}
