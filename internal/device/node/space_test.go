package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

const megabyte = 1 << 20

// leaveFree restarts a device on a disk of a gigabyte with so much free.
func (d *device) leaveFree(bytes uint64) {
	d.stop()
	d.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1024 * megabyte, AvailBytes: bytes})
	d.start()
}

func TestOneStrandThatFillsAPhoneSparesItsSmallStrandsAndItsOutboxes(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		founder.mustExec(grow(10*megabyte), grow(10*megabyte))
		phone.wantCount(strand.Fresh, 0)
		small, err := phone.node.Create(c.Context(), "small", node.CreateOptions{})
		c.must(err)
		_, err = small.Submit(c.Context(), strand.Request{Program: phone.program("CREATE TABLE t(n)", "INSERT INTO t VALUES(0)")})
		c.must(err)

		phone.leaveFree(100 * megabyte)
		founder.mustExec(increment)
		time.Sleep(time.Minute)
		phone.wantCount(strand.Stale, 0)
		small, err = phone.node.Strand("small")
		c.must(err)
		_, err = small.Submit(c.Context(), strand.Request{Program: phone.program(increment)})
		c.must(err)

		phone.leaveFree(30 * megabyte)
		_, err = phone.strand().Outbox().Add(phone.Context(), phone.program(increment), "", time.Time{})
		c.must(err)
		c.converge(2, founder)
		phone.leaveFree(10 * megabyte)
		if _, err = phone.strand().Outbox().Add(phone.Context(), phone.program(increment), "", time.Time{}); !errors.Is(err, failure.DiskFull) {
			c.Fatal("queueing on the last of the disk gave", err)
		}
	})
}

func TestVotersWhoseDisksAreNearlyFullRefuseOnlyGrowth(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member := c.devices[3]
		member.mustExec(grow(megabyte))
		for _, voter := range c.devices[:3] {
			voter.leaveFree(90 * megabyte)
		}
		member.fill(100 << 10)
		member.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		member.mustExec(grow(500 << 10))
	})
}

func TestAStrandThatDoesNotFitIsNotJoinedAndTheLinkStaysGood(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder, phone := c.devices[0], c.newDevice()
		founder.mustExec(grow(10*megabyte), grow(10*megabyte))
		phone.leaveFree(140 * megabyte)
		link := founder.invite("write")
		if _, err := phone.node.Join(c.Context(), link, "phone"); !errors.Is(err, failure.DiskFull) || len(phone.node.Strands()) > 0 {
			c.Fatal("joining gave", err)
		}
		phone.leaveFree(160 * megabyte)
		s, err := phone.node.Join(c.Context(), link, "phone")
		c.must(err)
		c.must(s.WaitReady(c.Context()))
	})
}

func TestASmallStrandThatHasRunOutOfRoomStaysSmallThroughItsOverdrafts(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, member := c.devices[0], c.devices[1]
		member.mustExec(grow(15 * megabyte))
		admin.leaveFree(120 * megabyte)
		member.fill(100 << 10)
		member.fill(4 << 10)
		for range 100 {
			admin.invite("write")
		}
		member.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
	})
}

func TestAVoterThatLostItsCopyOfAnOverdrawnSmallStrandHasRoomForItAgain(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, emptied := c.devices[0], c.devices[2]
		admin.mustExec(grow(15*megabyte), grow(1200<<10))
		emptied.leaveFree(120 * megabyte)
		admin.mustExec(increment)
		emptied.awaitCount(1)
		emptied.empty()
		emptied.start()
		admin.mustExec(increment)
		c.awaitVoters(3, emptied)
		emptied.awaitCount(2)
	})
}
