package localtxn_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestAReplicaThatCannotCatchUpNamesNoStateThatItLacks(t *testing.T) {
	farBehind(t, func(w *world) {
		_, err := w.update(optimistic, func(tx *txn.Tx) error { return errOf(w.run(tx, "SELECT balance FROM account WHERE id = 2")) })
		w.wantCode(err, failure.CatchingUp)

		tx := w.begin(txn.Options{Freshness: txn.Stale})
		must(w.run(tx, "UPDATE account SET balance = balance - 90 WHERE id = 1"))
		if receipt, err := tx.Finish(w.Context(), true); err == nil || receipt.FailedAt != 0 {
			w.Errorf("it ended in %+v, %v", receipt, err)
		}
	})
}
