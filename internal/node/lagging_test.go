package node_test

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/wire"
)

func TestCatchUpPassesOverAVoterThatLagsAsMuch(t *testing.T) {
	for _, lags := range []int{1, 2} { // the phone prefers one of the two
		t.Run("", func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				leader, lagging, phone := c.devices[0], c.devices[lags], c.devices[3]
				time.Sleep(time.Minute)
				c.isolate(lagging, phone)
				for range 3 {
					leader.mustExec("UPDATE t SET n = n + 1, pad = randomblob(300000)")
					time.Sleep(time.Minute)
				}
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, (from == lagging.id || to == lagging.id) && from != phone.id && to != phone.id
				})
				c.eventually("a fresh read", func() bool { n, _ := phone.count(strand.Fresh); return n == 3 })
			})
		})
	}
}

func TestNodeClosesCleanlyOnAFullDisk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		d := c.devices[0]
		d.stop()
		var full atomic.Bool
		fs := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
		var err error
		d.node, err = node.Open(node.Config{Dir: "/data", FS: fs, Connect: c.net.Connect})
		c.must(err)
		d.mustExec(increment)
		full.Store(true)
		d.stop()
		d.start()
		d.wantCount(strand.Fresh, 1)
	})
}

func TestALargeEntryReachesACurrentFollowerByTheFeed(t *testing.T) {
	const size = 2_000_000
	run(t, 3, 1, func(c *cluster) {
		for i, loseEvery := range []int{math.MaxInt, 10} {
			phone, parts, bytes := c.devices[3], 0, 0
			phone.wantCount(strand.Fresh, int64(i))
			sent := c.overhear(func(e *wire.Envelope) bool {
				if e.GetFeed().GetPart() == nil {
					return false
				}
				parts, bytes = parts+1, bytes+len(e.GetFeed().GetPart().GetEntry().GetData())
				return parts%loseEvery == 0
			}, func() {
				c.leader().mustExec(fmt.Sprintf("UPDATE t SET n = n + 1, pad = randomblob(%d)", size))
				phone.wantCount(strand.Fresh, int64(i+1))
			})
			if bytes < size || bytes > 3*size || slices.ContainsFunc(sent, func(e *wire.Envelope) bool { return e.GetCall() != nil }) {
				c.Errorf("losing every %dth part, the feed carried %d bytes, or the phone went to catch-up", loseEvery, bytes)
			}
		}
	})
}
