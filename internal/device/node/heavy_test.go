// These tests write tens of megabytes or hundreds of commits, which under the race detector takes half a minute each.

//go:build !race

package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAPhoneTakesAWideWriteAsItsChangeAndKeepsNoneOfItInMemory(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		phone.wantCount(strand.Fresh, 0)
		watcher := phone.strand().Watch()
		defer watcher.Close()
		var copying atomic.Bool
		var mostInMemory int64
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if e := new(wire.Envelope); from == phone.id && wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil {
				copying.Store(true)
			}
			return oneWay, false
		})
		disk := phone.node.Disk()
		for i, wide := range []string{"INSERT INTO t SELECT 0, zeroblob(1000000) FROM generate_series(1, 70)", "DELETE FROM t WHERE pad IS NOT NULL"} {
			founder.mustExec(increment, wide)
			phone.wantCount(strand.Fresh, int64(2*i+1))
			mostInMemory = max(mostInMemory, disk.Dirty())
			founder.mustExec("UPDATE t SET n = n + 1 WHERE pad IS NULL")
			c.converge(int64(2*i+2), phone)
		}
		if status := phone.strand().Status(); copying.Load() || mostInMemory > megabyte || strings.Contains(strings.Join(status.Warnings, " "), "damaged") {
			c.Fatal("copied:", copying.Load(), "held", mostInMemory, "bytes, and warns", status.Warnings)
		}
		phone.crash()
		phone.start()
		phone.wantCount(strand.Stale, 4)
	})
}

func TestAPhoneWhoseDiskRefusesAWideWriteCopiesThePages(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		var copying, refused atomic.Bool
		phone.inject(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && op.Offset > 10*megabyte && strings.Contains(op.Path, "pages") && !refused.Swap(true) {
				return errorfs.ErrInjected
			}
			return nil
		})
		phone.wantCount(strand.Fresh, 0)
		watcher := phone.strand().Watch()
		defer watcher.Close()
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if e := new(wire.Envelope); from == phone.id && wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil {
				copying.Store(true)
			}
			return oneWay, false
		})
		founder.mustExec(increment, "INSERT INTO t SELECT 0, zeroblob(1000000) FROM generate_series(1, 70)")
		founder.mustExec("UPDATE t SET n = 2 WHERE pad IS NULL")
		if c.converge(2, phone); !refused.Load() || !copying.Load() || phone.warnsOf("damaged") {
			c.Fatal("refused:", refused.Load(), "copied:", copying.Load(), "and warns", phone.strand().Status().Warnings)
		}
		phone.crash()
		phone.start()
		phone.wantCount(strand.Stale, 2)
	})
}

func TestOneWriteDoesNotFillAPhone(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		free := phone.startWithFree(70 * megabyte)
		phone.wantCount(strand.Fresh, 0)
		founder.mustExec(increment, "INSERT INTO t SELECT 0, zeroblob(1000000) FROM generate_series(1, 60)")
		time.Sleep(5 * time.Second)
		phone.wantCount(strand.Stale, 0)
		free.Store(900 * megabyte)
		c.converge(1, phone)
	})
}

func TestAPhoneThatHasCopiedPastAWriteTooLargeForItFollowsAgainAtOnce(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.startWithFree(66 * megabyte)
		phone.stop()
		voter.mustExec("INSERT INTO t SELECT 0, zeroblob(1000000) FROM generate_series(1, 56)")
		voter.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		phone.start()
		phone.awaitCount(0)
		voter.mustExec(increment)
		if phone.wantCount(strand.Fresh, 1); phone.warnsOf("disk is full") {
			c.Error("it takes its disk for full")
		}
	})
}

func TestAQueuedWriteCanBeCancelledAtTheBrim(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		member := c.devices[1]
		c.hostedOnly(3 << 20)
		member.fill(200 << 10)
		member.fill(10 << 10)
		var err error
		for key := 0; key < 1000 && err == nil; key++ {
			_, err = member.execKeyed(fmt.Sprint(key), addsNothing, "SELECT zeroblob(900)")
		}
		c.wantCode(err, failure.DiskFull)
		waits, deletes := member.queue(addsNothing), member.queue("DELETE FROM t WHERE pad IS NOT NULL")
		time.Sleep(time.Second)
		member.wantWaiting(2)
		c.must(member.strand().Outbox().Cancel(c.Context(), waits))
		member.wantOutcome(waits, outbox.Rejected)
		member.wantOutcome(deletes, outbox.Committed)
	})
}

func (d *device) wantWaiting(want int) {
	d.Helper()
	if got := d.strand().Outbox().Waiting(); got != want {
		d.Fatal(got, "writes wait, want", want)
	}
}
