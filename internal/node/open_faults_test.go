package node_test

import (
	"testing"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/txn"
)

// These tests are expected to fail: each shows an open fault, and passes only for as long as that is there.

// Only its end tells such a transaction that it saw old rows, and some clients drop that error.
func TestAnOptimisticTransactionShowsNoOldRowBeforeItEnds(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.awaitFresh(0)
		c.isolate(phone)
		voter.mustExec(increment)
		tx, err := phone.strand().Transactions().Begin(c.Context(), txn.Options{Level: txn.Optimistic})
		c.must(err)
		r, err := tx.Run(c.Context(), engine.Statement{SQL: "SELECT n FROM t"})
		if err != nil || r.Rows[0][0] != int64(0) {
			c.Errorf("it read %v, %v: %s", r.Rows, err, faultIsGone)
		}
		if _, err := tx.Finish(c.Context(), false); err == nil {
			c.Error("the rollback hid that the row was old")
		}
	})
}
