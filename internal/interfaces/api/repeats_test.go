package api_test

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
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

func TestAKeyedRepeatGoesOnFromARejectionAsItsFirstAttemptDid(t *testing.T) {
	t.Parallel()
	for _, level := range []client.Level{client.Fresh, client.Remote} {
		d := startBank(t)
		pay := func(key, first string) (uint64, error) {
			tx := d.DB("bank", level).BeginImmediate()
			tx.SetKey(key)
			if _, err := tx.Exec(t.Context(), first); !errors.Is(err, failure.Rejected) {
				return 0, errors.Join(err, tx.Rollback(t.Context()))
			}
			must(tx.Exec(t.Context(), debit))
			reply, err := tx.Commit(t.Context())
			return reply.Position, err
		}
		equal(t, must(pay("k", overdraw)), must(pay("k", overdraw)))
		d.wantBalances(t, 90, 100)
		wantCode(t, errOf(pay("k", overdraw+"0")), failure.Invalid)
	}
}
