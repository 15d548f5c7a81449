package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestAReadLeavesOutAQueuedWriteThatTheTimeWouldNowFail(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		phone.wantCount(strand.Fresh, 0)
		c.isolate(phone)
		queue := func(condition string) {
			_, err := phone.strand().Outbox().Add(phone.Context(), phone.program("UPDATE t SET n = n + require("+condition+", 'late')"), "", time.Time{})
			c.must(err)
		}
		want := func(count int64, followsClock bool) {
			tx, err := phone.strand().Transactions().Begin(c.Context(), txn.Options{Freshness: txn.Queued, ReadOnly: true})
			c.must(err)
			defer tx.Close()
			r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT n FROM t"})
			outdated := tx.Outdated() != nil && tx.Outdated()()
			if c.must(err); r.Rows[0][0] != count || outdated != followsClock {
				c.Errorf("it counts %v, want %d; a live query would run again: %t", r.Rows, count, outdated)
			}
		}
		queue("uuid7() NOT NULL")
		want(1, false)
		queue(fmt.Sprint("unixepoch() < ", time.Now().Unix()+5))
		want(2, true)
		queue("1")
		want(3, true)
		time.Sleep(6 * time.Second)
		want(2, true)
	})
}
