package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// followers returns the voters other than the leader.
func (c *cluster) followers(leader *device) []*device {
	return slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })
}

func TestAKeyLastsThoughTheStrandsTimeLaggedWhenItWasUsed(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		const idle = 31 * 24 * time.Hour
		leader, phone := c.leader(), c.devices[3]
		slow, away := c.followers(leader)[0], c.followers(leader)[1]
		pay := func(key string) uint64 {
			receipt, err := phone.strand().Submit(c.Context(), strand.Request{Program: phone.program(increment), Key: key})
			c.must(err)
			return receipt.Position
		}
		for _, d := range c.devices {
			d.stop()
			d.clockError.Store(int64(idle))
		}
		slow.clockError.Store(0)
		for _, d := range []*device{leader, slow, phone} {
			d.start()
		}
		c.leader()
		first := pay("rent")
		away.start()
		time.Sleep(time.Minute)
		for i := range 3 {
			pay(fmt.Sprint(i))
		}
		if again := pay("rent"); again != first {
			c.Errorf("the payment committed at %d, and again at %d", first, again)
		}
	})
}

func TestKeysDatedByAFastClockDoNotKeepLaterOnes(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		fast, away := c.followers(leader)[0], c.followers(leader)[1]
		pay := func(prefix string, n int) {
			for i := range n {
				_, err := leader.strand().Submit(c.Context(), strand.Request{Program: leader.program(increment), Key: fmt.Sprint(prefix, i)})
				c.must(err)
			}
		}
		away.stop()
		fast.clockError.Store(int64(1000 * 24 * time.Hour))
		time.Sleep(time.Minute)
		leader.mustExec(increment)
		pay("fast", 3)
		fast.clockError.Store(0)
		away.start()
		time.Sleep(time.Minute)
		leader.mustExec(increment)
		pay("old", 10)
		for _, d := range c.devices {
			d.clockError.Store(int64(38 * 24 * time.Hour))
		}
		leader.mustExec(increment)
		pay("new", 10)
		pay("fast", 3)
		pay("new", 10)
		leader.wantCount(strand.Fresh, 3+3+10+10)
		c.must(leader.op(roster.ForgetKeys()))
		pay("fast", 3)
		pay("old", 10)
		leader.wantCount(strand.Fresh, 3+3+10+10+10)
	})
}

func TestANewLeaderWithASlowFellowShowsNoTimeBeforeTheLastCommit(t *testing.T) {
	const nowMs = "CAST(round(unixepoch('subsec') * 1000) AS INT)"
	run(t, 3, 1, func(c *cluster) {
		leader, phone := c.leader(), c.devices[3]
		c.followers(leader)[0].clockError.Store(int64(-9 * time.Minute))
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(5 * time.Second)))
		for range 8 { // within one second, of which only the first batch is saved
			phone.mustExec("UPDATE t SET pad = " + nowMs)
		}
		leader.crash()
		time.Sleep(time.Minute) // until its clock has no say
		c.leader()
		tx, err := phone.strand().Transactions().Begin(c.Context(), txn.Options{})
		c.must(err)
		r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT " + nowMs + " - pad FROM t"})
		c.must(err)
		_, _ = tx.Finish(c.Context(), false)
		if since := r.Rows[0][0].(int64); since < 0 {
			c.Errorf("a read's time is %d ms before its own row's", -since)
		}
		phone.mustExec("UPDATE t SET pad = " + nowMs + " - pad")
		if since := phone.number("SELECT pad FROM t"); since < 0 {
			c.Errorf("a commit's time is %d ms before the last one's", -since)
		}
	})
}

func TestAStatementThatWasOnceTooLargeCommitsWhenItIsSmall(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		const copyRows = "INSERT INTO t SELECT 0, randomblob(1000000) FROM generate_series(1, (SELECT n FROM t WHERE rowid = 1))"
		admin, writer, other := c.devices[0], c.devices[1], c.devices[2]
		c.join("write,storage") // so that chunks take time
		c.awaitVoters(2, admin)
		other.mustExec("UPDATE t SET n = 5")
		var growing sync.WaitGroup
		growing.Go(func() {
			for other.number(stagedChunks) == 0 {
				time.Sleep(oneWay)
			}
			other.mustExec("UPDATE t SET n = 80")
		})
		_, err := writer.exec(copyRows)
		if growing.Wait(); !errors.Is(err, failure.TooLarge) {
			c.Fatal("the write that grew after its trial gave", err)
		}
		other.mustExec("UPDATE t SET n = 0")
		writer.mustExec(copyRows)
	})
}

func TestAStreamOfChangesToTheRosterHoldsUpNoRemoval(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, nuisance := c.devices[0], c.devices[3]
		ctx, stop := context.WithCancel(c.Context())
		var renaming sync.WaitGroup
		defer renaming.Wait()
		defer stop()
		for i := range 8 {
			renaming.Go(func() {
				for n := 0; ctx.Err() == nil; n++ {
					_, _ = nuisance.strand().Submit(ctx, strand.Request{Op: roster.NameDevice(nuisance.id.String(), fmt.Sprint("n", i, "-", n))})
					time.Sleep(time.Millisecond)
				}
			})
			time.Sleep(oneWay / 2)
		}
		time.Sleep(time.Second)
		c.must(admin.op(roster.Remove(nuisance.id.String())))
	})
}
