package node_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAReadWhoseCallerRunsOutOfTimeDoesNotBlameTheDisk(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		const syncTime = 10 * oneWay
		phone := c.devices[1]
		var slow atomic.Bool
		phone.stop()
		phone.adapt = func(config *node.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(syncTime)
				}
				return nil
			}))
		}
		phone.start()
		phone.wantCount(strand.Fresh, 0)
		slow.Store(true)
		defer slow.Store(false)
		c.devices[0].mustExec(increment)

		ctx, cancel := context.WithTimeout(c.Context(), syncTime*3/4)
		defer cancel()
		if _, err := phone.strand().Read(ctx, strand.Fresh); !errors.Is(err, context.DeadlineExceeded) {
			c.Errorf("the read gave %v", err)
		}
		phone.wantCount(strand.Fresh, 1)
	})
}
