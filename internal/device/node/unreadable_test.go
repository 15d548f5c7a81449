package node_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// failReads restarts a device on a disk on which a few pages can't be read while failing is set, and counts the failures.
func (d *device) failReads(failing *atomic.Bool) *atomic.Int32 {
	failures := new(atomic.Int32)
	d.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && failing.Load() && !strings.HasSuffix(op.Path, ".sst") && op.Offset > 500_000 && op.Offset < 600_000 {
			failures.Add(1)
			return syscall.EIO
		}
		return nil
	})
	return failures
}

func TestASoleLeaderThatCannotReadAPageServesTheOthersAndTriesAgainSlowly(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		const outage, payments = 4 * time.Second, 80 // too short to be taken for a bad sector
		leader, phone, payer := c.devices[0], c.devices[1], c.devices[2]
		leader.mustExec("CREATE TABLE cold(v)", "INSERT INTO cold SELECT randomblob(1000) FROM generate_series(1, 1000)")
		var failing atomic.Bool
		failures := leader.failReads(&failing)
		payer.mustExec(increment)
		failing.Store(true)
		queued := phone.queue("UPDATE t SET n = n + (SELECT count(v) FROM cold)")
		var paying sync.WaitGroup
		for range payments {
			paying.Go(func() {
				began := time.Now()
				if _, err := payer.exec(increment); err != nil || time.Since(began) > 6*oneWay {
					c.Errorf("a payment took %v, and gave %v", time.Since(began), err)
				}
			})
			time.Sleep(outage / payments)
		}
		failing.Store(false)
		if paying.Wait(); failures.Load() == 0 || failures.Load() > 20 {
			c.Errorf("%d reads failed in %v", failures.Load(), outage)
		}
		if w := phone.settled(queued); w.State != outbox.Committed {
			c.Fatalf("settled as %+v", w)
		}
		phone.wantCount(strand.Fresh, 1001+payments)
	})
}

func TestANewLeaderThatCannotReadItsLogForAWhileStillFindsResults(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		leader := c.devices[0]
		request := strand.Request{Program: leader.program(increment + " RETURNING n"), Key: wire.AutomaticKey + "k"}
		first, err := leader.strand().Submit(c.Context(), request)
		c.must(err)
		for range 8 { // so that the entry is not the last
			leader.mustExec(increment + " RETURNING randomblob(10000)")
		}
		var failing atomic.Bool
		var failures atomic.Int32
		leader.inject(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && failing.Load() && strings.HasSuffix(op.Path, ".seg") {
				failures.Add(1)
				return syscall.EIO
			}
			return nil
		})
		leader.mustExec(increment)
		failing.Store(true)
		time.AfterFunc(time.Second, func() { failing.Store(false) })
		if again, err := leader.strand().Submit(c.Context(), request); err != nil || !bytes.Equal(again.Results, first.Results) || failures.Load() == 0 {
			c.Errorf("after %d failed reads the repeat gave %v, %v", failures.Load(), again.Results, err)
		}
	})
}

// This test runs on the real clock, as the virtual one stops while anything waits for a mutex that the read holds.
func TestAReadOnADiskThatHangsForReadsEndsByItsDeadline(t *testing.T) {
	t.Parallel()
	const deadline, hangsFor = time.Second, time.Minute
	d := (&cluster{T: t, net: simnet.New(healthy)}).newDevice()
	defer d.stop()
	_, err := d.node.Create(t.Context(), "s", node.CreateOptions{})
	d.must(err)
	d.mustExec("CREATE TABLE cold AS SELECT randomblob(1000) AS v FROM generate_series(1, 1000)")
	var hung atomic.Bool
	d.inject(func(op errorfs.Op) error {
		for op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/pages/") && hung.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	tx, err := d.strand().Transactions().Begin(t.Context(), txn.Options{Freshness: txn.Optimistic})
	d.must(err)
	defer tx.Close()
	_, err = tx.Run(t.Context(), programs.Statement{SQL: "SELECT 1"})
	d.must(err)
	hung.Store(true)
	defer time.AfterFunc(hangsFor, func() { hung.Store(false) }).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), deadline)
	defer cancel()
	if _, err := tx.Run(ctx, programs.Statement{SQL: "SELECT max(v) FROM cold"}); !hung.Load() || !errors.Is(err, context.DeadlineExceeded) {
		t.Error("it waited for the disk, or gave", err)
	}
	hung.Store(false)
}
