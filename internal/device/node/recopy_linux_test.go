package node_test

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// meteredFolder is a real folder whose blocks count against a size, since only a real file gives room back.
type meteredFolder struct {
	vfs.FS
	size       int64
	overfilled atomic.Bool
}

func (d *meteredFolder) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := d.size
	err := filepath.Walk(dir, func(_ string, info fs.FileInfo, gone error) error {
		if gone == nil {
			free -= info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	if free < 0 {
		d.overfilled.Store(true)
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(free, 0))}, err
}

// joinInFolderOf adds a device whose data and saved copies share a [meteredFolder].
func (c *cluster) joinInFolderOf(bytes int64, can string) (*device, *meteredFolder) {
	d, disk := c.newDevice(), &meteredFolder{FS: vfs.Default, size: bytes}
	d.stop()
	d.adapt = func(config *node.Config) { config.FS, config.Dir = disk, d.copies }
	d.start()
	s, err := d.node.Join(c.Context(), c.devices[0].invite(can), d.name)
	c.must(err)
	c.must(s.WaitReady(c.Context()))
	return d, disk
}

func TestAnOvertakenReplicaNeedsNoRoomForAThirdCopy(t *testing.T) {
	const oneCopy, diskSize = 2 * megabyte, 5_700_000
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter := c.devices[0]
				phone, disk := c.joinInFolderOf(diskSize, "write")
				rewrite := fmt.Sprintf("UPDATE t SET pad = randomblob(%d)", oneCopy)
				phone.stop()
				voter.mustExec(rewrite)
				image := voter.image()
				voter.commitsWithin(time.Minute)
				time.Sleep(10 * time.Minute) // until the log is trimmed
				phone.start()
				phone.awaitFresh(1)
				phone.stop()
				voter.crash()
				voter.fs = image
				voter.start()
				voter.eventually("a rewrite", func() bool { _, err := voter.exec(rewrite); return err == nil })
				voter.mustExec(rewrite)
				time.Sleep(10 * time.Minute)
				phone.start()
				_, _ = phone.count(strand.Fresh) // which starts the copy
				p, err := phone.node.Disk().Pages(phone.strand().ID())
				c.must(err)
				for began := time.Now(); p.Count() > 0; time.Sleep(100 * time.Millisecond) {
					if time.Since(began) > 5*time.Minute {
						c.Fatal("it keeps its old pages, and has saved", phone.abandoned())
					}
				}
				if saved := phone.abandoned(); len(saved) != 1 {
					c.Fatal("it has given up its pages, and saved", saved)
				}
				if restarts {
					phone.stop()
					phone.start()
				}
				if phone.awaitFresh(0); disk.overfilled.Load() || len(phone.abandoned()) != 1 {
					c.Error("it took more than its disk has:", disk.overfilled.Load(), "and has saved", phone.abandoned())
				}
			})
		})
	}
}
