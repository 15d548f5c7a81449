package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAnUpgradeThatCountsAsAForgettingIsACommitOfTheHistory(t *testing.T) {
	for _, way := range []struct {
		age time.Duration
		// Only a key that is stored late can have dropped another. A withdrawal's has no position to stand for that.
		withdraws bool
	}{{time.Minute, true}, {2 * time.Hour, true}, {2 * time.Hour, false}} {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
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
				if time.Sleep(way.age); way.withdraws {
					if _, err := admin.strand().Submit(c.Context(), strand.Request{Key: "withdrawn"}); !errors.Is(err, failure.Rejected) {
						c.Fatal("the withdrawal gave", err)
					}
				}
				admin.install(level.Ledger)
				c.net.SetFate(healthy)
				want, position := outbox.Spent, last.Position+1
				if way.age < time.Hour || !way.withdraws { // so it can have dropped no key
					want, paid = outbox.Committed, paid+1
				}
				phone.wantOutcome(early, want)
				late, err := phone.queueWithin("late", increment)
				c.must(err)
				phone.wantOutcome(late, outbox.Committed)
				phone.wantCount(strand.Fresh, paid+1)
				r, err := admin.strand().Roster()
				c.must(err)
				leaptTo := r.Forgettings.Horizon().LeaptTo
				resumed := max(position, leaptTo)
				if at := admin.mustExec(increment).Position; at != resumed+2 || (leaptTo > position) != (want == outbox.Spent) {
					c.Errorf("the strand has gone from %d to %d, by a leap to %d", last.Position, at, leaptTo)
				}
				for _, span := range [][2]uint64{{began, position}, {resumed, resumed + 2}} {
					for at := span[0]; at <= span[1]; at++ {
						c.must(admin.strand().AtPosition(c.Context(), at, func(engine.Base, engine.Mark) error { return nil }))
					}
				}
			})
		})
	}
}

// A phone of the fifth release keeps the position of any answer to a call, and none from a refusal.
func TestAnOldPhoneWithNoCopyHearsOfTheLeapThoughItOnlyQueues(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		c.devices[0].stop()
		c.devices = nil
		admin := c.newDevice()
		admin.install(level.Strict)
		_, err := admin.node.Create(c.Context(), "s", node.CreateOptions{})
		c.must(err)
		admin.mustExec("CREATE TABLE t(n INT CHECK(n >= 0), pad)", "INSERT INTO t VALUES(0, NULL)")
		phone := c.join("write")
		c.must(phone.strand().DropCopy(c.Context()))
		phone.install(level.Strict)
		c.must(admin.op(roster.SetKeyLifetime(time.Hour)))
		phone.stop()
		time.Sleep(2 * time.Hour)
		_, err = admin.execUnder("rent", increment)
		c.must(err)
		admin.install(level.Ledger)
		leapt := admin.mustExec(increment).Position
		for run := range 2 { // the second has the outline, and might not have saved the position
			sent := c.overhear(nil, func() {
				phone.start()
				phone.settled(phone.queueUnder(fmt.Sprint(run), increment))
				time.Sleep(time.Minute)
				phone.stop()
			})
			if !slices.ContainsFunc(sent, func(e *wire.Envelope) bool { return e.GetReply().GetPosition() >= leapt }) {
				c.Errorf("in run %d, no answer has told it of position %d", run, leapt)
			}
		}
	})
}
