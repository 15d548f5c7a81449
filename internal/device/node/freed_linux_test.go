package node_test

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/device/node"
)

func TestADeletionFreesTheDiskOfAStrandThatIsNotLeftToRest(t *testing.T) {
	for name, restarts := range map[string]bool{"it stays in use": false, "it is restarted": true} {
		t.Run(name, func(t *testing.T) {
			home := t.TempDir()
			onDisk := func(_ *device, config *node.Config) { config.FS, config.Dir = nil, home }
			runRelayed(t, 1, onDisk, func(c *cluster, _ *relays) {
				d := c.devices[0]
				d.mustExec("CREATE TABLE files AS SELECT printf('%.1000000c', 'x') FROM generate_series(1, 40)")
				time.Sleep(time.Minute)
				if d.mustExec("DELETE FROM files"); restarts {
					d.stop()
					d.start()
				}
				for range 30 {
					if time.Sleep(2 * time.Second); !restarts {
						d.mustExec(increment)
					}
				}
				var file syscall.Stat_t
				c.must(syscall.Stat(filepath.Join(home, "pages", d.strand().ID().String()), &file))
				if file.Blocks*512 > 8*megabyte {
					c.Fatal("the empty strand takes", file.Blocks*512, "bytes")
				}
			})
		})
	}
}

// sparseDisk is the real file system, with room for so many bytes in a folder.
type sparseDisk struct {
	vfs.FS
	home string
	room *atomic.Int64
}

func (d sparseDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 * megabyte, AvailBytes: uint64(max(d.room.Load()-d.used(), 0))}, nil
}

// used counts only the pages, since Pebble reserves much for its log.
func (d sparseDisk) used() (bytes int64) {
	names, _ := filepath.Glob(filepath.Join(d.home, "pages", "*"))
	for _, name := range names {
		if file := new(syscall.Stat_t); syscall.Stat(name, file) == nil {
			bytes += file.Blocks * 512
		}
	}
	return bytes
}

func TestASlowCopyDoesNotFillItsDonorsDisk(t *testing.T) {
	disk := sparseDisk{vfs.Default, t.TempDir(), new(atomic.Int64)}
	disk.room.Store(900 * megabyte)
	onDisk := func(d *device, config *node.Config) {
		if d.name == "d0" {
			config.FS, config.Dir = disk, disk.home
		}
	}
	runRelayed(t, 1, onDisk, func(c *cluster, _ *relays) {
		voter := c.devices[0]
		voter.mustExec("CREATE TABLE files AS SELECT randomblob(300000) AS body FROM generate_series(1, 30)")
		time.Sleep(time.Minute)
		disk.room.Store(disk.used() + 13*megabyte) // it takes no commits below 8
		c.capLinks(20_000)
		phone := c.newDevice()
		_, err := phone.node.Join(c.Context(), voter.invite("write"), "")
		c.must(err)
		for file := range 30 {
			time.Sleep(2 * time.Second)
			voter.mustExec(fmt.Sprint("UPDATE files SET body = randomblob(300000) WHERE rowid - 1 = ", file))
		}
		if phone.strand().Status().CatchUp == nil {
			c.Fatal("the copy was too quick")
		}
		voter.mustExec(increment)
		c.net.SetFate(healthy)
		c.converge(1, phone)
	})
}
