package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAStrandThatFailedToOpenSendsItsOutboxUnasked(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.awaitFresh(0)
		c.isolate(phone)
		phone.queue(increment)
		phone.stop()
		time.Sleep(time.Hour) // until the voter has nothing more to tell it
		c.net.SetFate(healthy)
		var failing atomic.Bool
		failing.Store(true)
		phone.adapt = func(config *node.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && strings.HasPrefix(op.Path, "/data/pages/") {
					return syscall.EMFILE
				}
				return nil
			}))
		}
		phone.start()
		time.Sleep(time.Minute)
		voter.wantCount(strand.Fresh, 0)
		failing.Store(false)
		time.Sleep(2 * timing.OutageRetry)
		voter.wantCount(strand.Fresh, 1)
	})
}
