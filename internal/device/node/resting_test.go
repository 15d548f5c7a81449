package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAStrandThatIsPaidNowAndThenSharesItsCheckpoints(t *testing.T) {
	var syncs atomic.Int32
	count := func(_ *device, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/pages/") {
				syncs.Add(1)
			}
			return nil
		}))
	}
	runRelayed(t, 1, count, func(c *cluster, _ *relays) {
		const payments = 30
		d := c.devices[0]
		pay := func() (synced int32) {
			syncs.Store(0)
			for range payments {
				d.mustExec(increment)
				time.Sleep(40 * time.Second)
			}
			return syncs.Swap(0)
		}
		if synced := pay(); synced > 4 {
			c.Fatalf("%d payments synced the pages %d times", payments, synced)
		}
		if time.Sleep(2 * time.Minute); syncs.Load() == 0 {
			c.Fatal("the pages stay in memory once the strand is idle")
		}
		pay()
		d.crash()
		d.start()
		d.wantCount(strand.Fresh, 2*payments)
	})
}
