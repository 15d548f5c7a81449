// This test writes tens of megabytes, which is slow under the race detector.

//go:build !race

package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/strand"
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
