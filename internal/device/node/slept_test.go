package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A machine that sleeps wakes with its wall clock further on, and its monotonic clock where it was.
func TestTheTimeOfflineCountsASleepThatTheNodeWasNotToldOf(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.mustExec(increment)
		time.Sleep(time.Second)
		voter.crash()
		const slept = 8 * time.Hour
		phone.clockError.Store(int64(slept))
		tx, err := phone.strand().Transactions().Begin(c.Context(), txn.Options{Freshness: txn.Stale, ReadOnly: true})
		c.must(err)
		defer tx.Close()
		r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT unixepoch()"})
		c.must(err)
		if lag := time.Now().Add(slept).Sub(time.Unix(r.Rows[0][0].(int64), 0)); lag.Abs() > 2*time.Second {
			c.Errorf("'now' is %v behind", lag)
		}
	})
}
