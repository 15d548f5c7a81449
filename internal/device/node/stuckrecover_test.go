// This test writes tens of megabytes, which is slow under the race detector.

//go:build !race

package node_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestADeviceRecoversThoughItsUnfinishedCopyFillsItsDisk(t *testing.T) {
	const rows = 20
	run(t, 1, 0, func(c *cluster) {
		voter, laptop := c.devices[0], c.join("admin")
		for range rows {
			voter.mustExec("INSERT INTO t VALUES (0, randomblob(1000000))")
		}
		c.eventually("the first copy", func() bool { _, err := laptop.count(strand.Fresh); return err == nil })
		laptop.stop()
		for i := range rows {
			voter.mustExec(fmt.Sprintf("UPDATE t SET pad = randomblob(1000000) WHERE rowid = %d", i+2))
		}
		time.Sleep(10 * time.Minute) // until the log is trimmed
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay + time.Duration(len(message))*time.Second/2_000_000, false
		})
		var size atomic.Int64
		size.Store(36 * megabyte)
		laptop.adapt = func(config *node.Config) { config.FS = growingDisk{config.FS, &size} }
		laptop.start()
		_, _ = laptop.count(strand.Fresh) // which starts the copy
		time.Sleep(time.Minute)
		voter.stop()
		recovered := make(chan error, 1)
		go func() { _, err := laptop.strand().Recover(c.Context()); recovered <- err }()
		time.Sleep(2 * time.Minute)
		early := len(recovered) > 0
		size.Add(100 * megabyte)
		if err := <-recovered; err == nil && early {
			c.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
		} else if !errors.Is(err, failure.DiskFull) {
			c.must(err)
		}
	})
}

// growingDisk is a [fillingDisk] that can be given more room.
type growingDisk struct {
	vfs.FS
	size *atomic.Int64
}

func (d growingDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return fillingDisk{d.FS, d.size.Load()}.GetDiskUsage(path)
}
