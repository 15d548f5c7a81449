package localtxn_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestAnExpiredSnapshotSaysSoAndIsRetried(t *testing.T) {
	simulate(t, func(w *world) {
		advance := func() {
			w.exec("INSERT INTO items DEFAULT VALUES") // so that no connection has the table's page cached
			w.begin(txn.Options{}).Close()
		}
		expire := func(tx *txn.Tx) {
			advance()
			time.Sleep(time.Second)
			localtxn.ExpireSnapshot(tx)
		}
		const unread = "SELECT count(*) FROM items"
		for _, o := range []txn.Options{{ReadOnly: true}, declared, optimistic} {
			advance()
			tx := w.begin(o)
			expire(tx)
			w.wantCode(errOf(w.run(tx, unread)), failure.SnapshotExpired)
			w.wantCode(errOf(tx.Finish(w.Context(), true)), failure.SnapshotExpired)

			advance()
			first := true
			attempts, err := w.update(o, func(tx *txn.Tx) error {
				if first {
					first = false
					expire(tx)
				}
				return errOf(w.run(tx, unread))
			})
			if err != nil || attempts != 2 {
				w.Errorf("%+v: %d attempts ended in %v", o, attempts, err)
			}
		}
	})
}
