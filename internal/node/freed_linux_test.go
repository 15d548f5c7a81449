package node_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/node"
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
