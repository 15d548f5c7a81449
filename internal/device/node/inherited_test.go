package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAnUpgradeThatCountsAsAForgettingIsACommitOfTheHistory(t *testing.T) {
	for _, age := range []time.Duration{time.Minute, 2 * time.Hour} {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				c.devices[0].stop()
				c.devices = nil
				admin := c.newDevice()
				admin.install(level.Strict)
				_, err := admin.node.Create(c.Context(), "s", node.CreateOptions{})
				c.must(err)
				admin.mustExec("CREATE TABLE t(n INT CHECK(n >= 0), pad)", "INSERT INTO t VALUES(0, NULL)")
				phone := c.join("write")
				c.must(admin.op(roster.SetKeyLifetime(time.Hour)))
				began := admin.beginHistory()
				last, err := phone.strand().Submit(c.Context(), strand.Request{Program: phone.program(increment), Key: "rent"})
				c.must(err)
				paid, err := phone.count(strand.Fresh)
				c.must(err)
				c.isolate(phone)
				early, err := phone.queueWithin("early", increment)
				c.must(err)
				time.Sleep(age)
				admin.install(level.Ledger)
				c.net.SetFate(healthy)
				want, position := outbox.Spent, last.Position+1
				if age < time.Hour { // so it can have dropped no key
					want, paid = outbox.Committed, paid+1
				}
				phone.wantOutcome(early, want)
				late, err := phone.queueWithin("late", increment)
				c.must(err)
				phone.wantOutcome(late, outbox.Committed)
				phone.wantCount(strand.Fresh, paid+1)
				if at := admin.mustExec(increment).Position; at != position+2 {
					c.Errorf("the strand has gone from %d to %d", last.Position, at)
				}
				for at := began; at <= position+2; at++ {
					c.must(admin.strand().AtPosition(c.Context(), at, func(engine.Base, engine.Mark) error { return nil }))
				}
			})
		})
	}
}
