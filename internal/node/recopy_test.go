// This test writes tens of megabytes, which is slow under the race detector.

//go:build !race

package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/task"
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

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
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
		if time.Sleep(2 * time.Minute); reads(1) {
			c.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
		}
		phone.stop()
		phone.startOnDiskOf(72 * megabyte)
		c.eventually("the copy, with room for both", func() bool { return reads(1) })
	})
}

// incrementFirst leaves the large rows alone, which a small disk could not save twice.
const incrementFirst = increment + " WHERE rowid = 1"

// crowdedVoter has a voter with a disk for one copy miss the rewriting of every row. It returns once that disk has filled.
func (c *cluster) crowdedVoter() *device {
	const rows = 20
	writer, voter := c.devices[0], c.devices[2]
	for range rows {
		writer.mustExec("INSERT INTO t VALUES (0, randomblob(1000000))")
	}
	voter.wantCount(strand.Fresh, 0)
	time.Sleep(10 * time.Minute)
	voter.stop()
	voter.startOnDiskOf(52 * megabyte) // so that it gives back the disk that its log took
	voter.wantCount(strand.Stale, 0)
	time.Sleep(time.Minute)
	voter.stop()
	c.eventually("a commit", func() bool { _, err := writer.exec(incrementFirst); return err == nil })
	for i := range rows {
		writer.mustExec(fmt.Sprintf("UPDATE t SET pad = randomblob(1000000) WHERE rowid = %d", i+2))
	}
	time.Sleep(10 * time.Minute)
	// This disk refuses no write, so pages must not arrive faster than the voter measures it.
	var mu sync.Mutex
	var free time.Time
	c.net.SetFate(func(_, _ ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		if lane != link.Bulk {
			return oneWay, false
		}
		mu.Lock()
		defer mu.Unlock()
		free = task.Later(free, time.Now()).Add(time.Duration(len(message)) * time.Second / 4_000_000)
		return oneWay + time.Until(free), false
	})
	voter.startOnDiskOf(38 * megabyte)
	if time.Sleep(20 * time.Second); !voter.warnsOf("disk is full") {
		c.Fatal("the disk has not filled")
	}
	voter.wantCount(strand.Stale, 0)
	return voter
}

func (d *device) awaitVacated() {
	d.Helper()
	d.eventually("the old pages go", func() bool { _, err := d.count(strand.Stale); return err != nil })
}

// wantNeeded checks that the voter finishes its copy, and votes, with only one other left.
func (d *device) wantNeeded() {
	d.Helper()
	d.devices[1].crash()
	d.eventually("a commit that needs it", func() bool { _, err := d.devices[0].exec(incrementFirst); return err == nil })
	d.wantCount(strand.Fresh, 2)
}

func TestAVoterWithRoomForOneCopyCatchesUpAfterARewrite(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voter := c.crowdedVoter()
		time.Sleep(30 * time.Second)
		voter.wantCount(strand.Stale, 0)
		voter.awaitVacated()
		voter.wantNeeded()
	})
}

func TestAVoterKeepsItsOldPagesUntilAMajorityHasNewerOnes(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voter := c.crowdedVoter()
		c.devices[1].crash()
		time.Sleep(3 * time.Minute)
		voter.wantCount(strand.Stale, 0)
		c.devices[1].start()
		voter.awaitVacated()
		voter.crash()
		voter.start()
		voter.wantNeeded()
	})
}
