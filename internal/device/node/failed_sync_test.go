package node_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/pagecache"
	"github.com/strandline/strandline/internal/strands/strand"
)

// startCached restarts a device on a disk that keeps what it fails to sync in its cache.
func (d *device) startCached() *pagecache.Cache {
	d.stop()
	cache := pagecache.New(d.fs)
	d.adapt = func(config *node.Config) { config.FS = cache }
	d.start()
	return cache
}

// remount restarts a device without that cache. Its machine's memory stays.
func (d *device) remount(cache *pagecache.Cache) {
	d.stopFailing()
	d.fs, d.adapt = cache.CrashClone(vfs.CrashCloneCfg{}), nil
	d.slateFor = d.fs
	d.start()
}

func (d *device) stopFailing() {
	_ = d.node.Close() // its last syncs fail
	d.node = nil
}

func TestAPositionOutlastsARestartWhileSyncsFailAndAPowerCut(t *testing.T) {
	for name, cut := range map[string]bool{"the power fails": true, "the disk recovers": false} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, phone := c.devices[0], c.devices[1]
				cache := phone.startCached()
				voter.mustExec(increment)
				phone.awaitFresh(1)
				cache.FailSyncs(syscall.ENOSPC)
				voter.mustExec(increment)
				time.Sleep(time.Second)
				phone.wantCount(strand.Stale, 1)
				voter.stop()
				phone.stopFailing()
				phone.start()
				if _, err := phone.count(strand.Stale); !errors.Is(err, failure.CatchingUp) || !strings.Contains(err.Error(), "disk") {
					c.Fatal("with its last write unsynced, it gave", err)
				}
				if cut {
					phone.remount(cache)
					phone.wantCount(strand.Stale, 1)
				} else {
					cache.FailSyncs(nil)
					time.Sleep(time.Second)
					phone.wantCount(strand.Stale, 2)
				}
			})
		})
	}
}

func TestAVoterThatRestartedWhileItsSyncsFailedVotesAfterARemount(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter := c.devices[0]
		cache := voter.startCached()
		voter.commitsWithin(time.Minute)
		cache.FailSyncs(syscall.ENOSPC)
		if _, err := voter.exec(increment); err == nil {
			c.Fatal("it committed without a sync")
		}
		voter.stopFailing()
		voter.start()
		time.Sleep(time.Second)
		voter.remount(cache)
		voter.commitsWithin(time.Minute)
	})
}

func TestHealthCountsAFailingDiskAgainstStrandsThatAreIdle(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voter := c.devices[2]
		cache := voter.startCached()
		voter.commitsWithin(time.Minute)
		degraded := func() int {
			time.Sleep(time.Minute)
			voter.strand() // so that it isn't dormant
			health, err := voter.node.Health(c.Context())
			c.must(err)
			return health.Degraded
		}
		cache.FailSyncs(syscall.EIO)
		go voter.node.Host().Bar([]byte{1}, true) //nolint:errcheck // it is any write that is no strand's
		failing := degraded()
		if cache.FailSyncs(nil); failing != 1 || degraded() != 0 {
			c.Error(failing, "strands were degraded while the disk failed, and afterwards", degraded())
		}
	})
}
