package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestAReadWithQueuedWritesJudgesExpiryByTheStrandsTime(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		phone.clockError.Store(int64(2 * time.Hour))
		phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 1)
		c.isolate(phone)
		_, err := phone.strand().Outbox().Add(phone.Context(), phone.program(increment), "", time.Now().Add(time.Hour))
		c.must(err)
		tx, err := phone.strand().Transactions().Begin(c.Context(), txn.Options{Freshness: txn.Queued, ReadOnly: true})
		c.must(err)
		defer tx.Close()
		r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT n FROM t"})
		if c.must(err); r.Rows[0][0] != int64(2) || tx.Outdated()() {
			c.Errorf("it counts %v, or takes that for outdated", r.Rows)
		}
	})
}
