// This test writes tens of megabytes, which is slow under the race detector.

//go:build !race

package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/strands/strand"
)

// fillingDisk is a file system whose files count against its size.
type fillingDisk struct {
	vfs.FS
	size int64
}

func (d fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(d.size-d.used("/data"), 0))}, nil
}

func (d fillingDisk) used(path string) (bytes int64) {
	if info, err := d.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path) // it may just have been deleted
	for _, name := range names {
		bytes += d.used(d.PathJoin(path, name))
	}
	return bytes
}

func (d *device) startOnDiskOf(bytes int64) {
	d.adapt = func(config *node.Config) { config.FS = fillingDisk{config.FS, bytes} }
	d.start()
}

func TestADeviceWithRoomForOneCopyCatchesUpAfterARewrite(t *testing.T) {
	const rows = 20
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.stop()
		for range rows {
			voter.mustExec("INSERT INTO t VALUES (0, randomblob(1000000))")
		}
		time.Sleep(10 * time.Minute) // until the log is trimmed
		// The copy must take long enough for the phone to measure its disk.
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay + time.Duration(len(message))*time.Second/2_000_000, false
		})
		phone.startOnDiskOf(36 * megabyte)
		reads := func(want int64) bool { n, err := phone.count(strand.Fresh); return err == nil && n == want }
		c.eventually("the first copy", func() bool { return reads(0) })

		phone.stop()
		for i := range rows {
			voter.mustExec(fmt.Sprintf("UPDATE t SET pad = randomblob(1000000) WHERE rowid = %d", i+2))
		}
		voter.mustExec(increment)
		time.Sleep(10 * time.Minute)
		phone.start()
		reads(1)
		time.Sleep(2 * time.Minute)
		if _, err := phone.count(strand.Fresh); !errors.Is(err, follow.ErrNoRoomForTwo) || !phone.warnsOf("drop the old copy") {
			c.Fatal("the device doesn't say what it needs:", err)
		}
		phone.wantCount(strand.Stale, 0) // nothing is dropped unasked
		queued := phone.queue(increment) // the copy has left room for that
		stuck := phone.snapshot()

		c.must(phone.strand().DropCopy(c.Context()))
		c.must(phone.node.Reopen(phone.strand()))
		c.must(phone.strand().FetchCopy())
		c.eventually("the new copy, and no older state before it", func() bool {
			n, err := phone.count(strand.Stale)
			if err == nil && n < 2 {
				c.Fatal("a read went back to", n)
			}
			return err == nil
		})
		phone.wantOutcome(queued, outbox.Committed)
		phone.wantCount(strand.Fresh, 2)

		phone.stop()
		phone.fs = stuck
		phone.startOnDiskOf(72 * megabyte)
		c.eventually("the copy, with room for both", func() bool { return reads(2) })
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/staged-pages-leave-no-room-to-abandon.md.
// The saved file goes to a real folder, which the simulated disk can't fill, so the test adds the two up.
func TestAnOvertakenReplicaNeedsNoThirdCopyWhereFilesHaveNoHoles(t *testing.T) {
	const oneCopy, diskSize = 2 * megabyte, 5_700_000
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		rewrite := fmt.Sprintf("UPDATE t SET pad = randomblob(%d)", oneCopy)
		phone.stop()
		voter.mustExec(rewrite)
		image := voter.image()
		voter.commitsWithin(time.Minute)
		time.Sleep(10 * time.Minute) // until the log is trimmed
		phone.startOnDiskOf(diskSize)
		phone.awaitFresh(1)
		phone.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		voter.eventually("a rewrite", func() bool { _, err := voter.exec(rewrite); return err == nil })
		voter.mustExec(rewrite)
		time.Sleep(10 * time.Minute)
		phone.start()
		c.eventually("the copy", func() bool { n, err := phone.count(strand.Fresh); return err == nil && n == 0 })
		saved := phone.abandoned()
		if len(saved) != 1 {
			c.Fatal("it has saved", saved)
		}
		if taken := (fillingDisk{FS: phone.fs}).used("/data") + (fillingDisk{FS: vfs.Default}).used(saved[0]); taken <= diskSize {
			c.Errorf("it took %d bytes: %s", taken, faultIsGone)
		}
	})
}

func TestAReplicaThatHasLostItsManifestIsCopiedIntoItsOwnRoom(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		for range 20 {
			voter.mustExec("INSERT INTO t VALUES (0, randomblob(1000000))")
		}
		phone.awaitFresh(0)
		time.Sleep(10 * time.Minute) // until the log is trimmed
		path := "/data/pages/" + phone.strand().ID().String()
		phone.stop()
		file, err := phone.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		c.must(err)
		_, err = file.WriteAt(make([]byte, 8<<10), 0)
		c.must(errors.Join(err, file.Close()))
		phone.startOnDiskOf(36 * megabyte)
		phone.awaitFresh(0)
	})
}
