package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestLargeChangesCommitIfTheyCompress(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		d.mustExec("CREATE TABLE big(v)")
		const fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 70) INSERT INTO big SELECT "
		if _, err := d.exec(increment, fill+"randomblob(1000000) FROM n"); !errors.Is(err, failure.TooLarge) {
			c.Fatal("70 MB of noise gave", err)
		}
		d.mustExec(increment, fill+"zeroblob(1000000) FROM n")
		d.wantCount(strand.Fresh, 1)
	})
}

func TestLeadershipLeavesAMeteredVoter(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		first := c.leader()
		first.node.NetworkChanged(true)
		for range 60 {
			c.devices[1].mustExec(increment)
			time.Sleep(time.Second)
		}
		if c.leader() == first {
			c.Fatal("it still leads")
		}
		first.wantCount(strand.Fresh, 60)
	})
}

func TestAnswersHeldUpOnTheWayDontHideALostMajority(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.mustExec(increment)
		time.Sleep(2 * time.Second)
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return map[bool]time.Duration{true: 5 * time.Second, false: oneWay}[to == phone.id], false
		})
		phone.beginOptimistically().Close() // probes the voters
		time.Sleep(time.Second)
		for _, d := range c.devices[:3] {
			d.crash()
		}
		time.Sleep(2 * time.Second)
		if _, err := phone.exec(increment); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("got", err)
		}
	})
}

func TestStatusTellsOfSalvagedRecords(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		warned := func() bool {
			return strings.Contains(strings.Join(phone.strand().Status().Warnings, " "), "found damaged")
		}
		if warned() {
			c.Fatal("a sound device warns of damage")
		}
		phone.stop()
		flag, err := phone.fs.Create("/data/kv.is-damaged", vfs.WriteCategoryUnspecified)
		c.must(errors.Join(err, flag.Close()))
		phone.start()
		phone.stop()
		phone.start()
		if !warned() {
			c.Fatal("no warning in", phone.strand().Status().Warnings)
		}
		phone.mustExec(increment)
	})
}

func (d *device) beginOptimistically() *txn.Tx {
	tx, err := d.strand().Transactions().Begin(d.Context(), txn.Options{Freshness: txn.Optimistic})
	d.must(err)
	return tx
}

func TestATransactionSeesItsDevicesLastCommit(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.net.SetFate(func(_, to ids.Device, lane link.Lane, _ []byte) (time.Duration, bool) {
			return map[bool]time.Duration{true: 5 * oneWay, false: oneWay}[to == phone.id && lane == link.Steady], false
		})
		phone.mustExec(increment)
		tx := phone.beginOptimistically()
		defer tx.Close()
		if r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT n FROM t"}); err != nil || r.Rows[0][0] != int64(1) {
			c.Errorf("it saw %v, %v", r, err)
		}
	})
}

func TestAStaleReadKnowsThatItLacksOwnCommitsAfterARestart(t *testing.T) {
	for name, end := range map[string]func(*device){
		"closed":                func(d *device) { d.stop() },
		"suspended, and killed": func(d *device) { d.node.Suspend(); time.Sleep(time.Second); d.crash() },
		"killed":                func(d *device) { d.crash() },
		"killed, and closed":    func(d *device) { d.crash(); d.isolate(d); d.start(); d.strand(); d.stop() },
		"killed, and not used":  func(d *device) { d.crash(); d.isolate(d); d.start(); d.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone := c.devices[3]
				c.overhear(func(e *wire.Envelope) bool { return e.GetFeed() != nil }, func() {
					phone.mustExec(increment)
					end(phone)
				})
				c.isolate(phone)
				phone.start()
				if !phone.lacksOwnWrites() {
					c.Error("the read doesn't say so")
				}

				c.net.SetFate(healthy)
				c.eventually("the doubt ends", func() bool { return !phone.lacksOwnWrites() })
				phone.wantCount(strand.Stale, 1)
				phone.stop()
				c.isolate(phone)
				phone.start()
				if phone.lacksOwnWrites() {
					c.Error("the doubt is back after an orderly restart")
				}
			})
		})
	}
}

func (d *device) lacksOwnWrites() bool {
	d.Helper()
	reading, err := d.strand().Read(d.Context(), strand.Stale)
	d.must(err)
	reading.Release()
	return reading.LacksOwnWrites
}
