package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// Other strands' entries can overtake all of a strand's but the one that is crossing the link.
func TestConcurrentBulkyWritesDoNotShareOneLargeEntry(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		var largest atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			largest.Store(max(largest.Load(), int64(len(message))))
			return oneWay, false
		})
		var writers sync.WaitGroup
		for row := range 16 {
			writers.Go(func() {
				for range 3 {
					if _, err := leader.exec(fmt.Sprintf("REPLACE INTO t(rowid, n, pad) VALUES (%d, 0, randomblob(200000))", row+2)); err != nil {
						c.Error(err)
					}
				}
			})
		}
		if writers.Wait(); largest.Load() > 512<<10 {
			c.Error("a message had", largest.Load(), "bytes")
		}
	})
}
