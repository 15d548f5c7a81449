package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/strands/strand"
)

// recoverLongAgo has a new admin recover without three voters, and waits until it calls them only once a minute.
func (c *cluster) recoverLongAgo(lose func(voters []*device)) (admin *device) {
	voters, admin := c.devices[:3], c.join("admin")
	admin.awaitFresh(0)
	lose(voters)
	admin.mustRecover(voters...)
	admin.mustExec("UPDATE t SET pad = 1")
	time.Sleep(time.Hour)
	return admin
}

func TestOldVotersThatRestartHearOfARecoveryAtOnce(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.recoverLongAgo(func(voters []*device) {
			for _, d := range voters {
				d.stop()
			}
		})
		c.startVotersBut(c.devices[2])
		time.Sleep(time.Second)
		c.devices[0].commitsWithin(time.Minute)
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestOldVotersKeepWhatTheyCommitBeforeTheyHearOfARecovery(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.recoverLongAgo(func(voters []*device) { c.isolate(voters...) })
		c.net.SetFate(healthy)
		time.Sleep(time.Second)
		c.devices[0].commitsWithin(time.Minute)
		c.devices[0].isFrozen(1)
		admin.choose(oldSide)
		admin.awaitFresh(1)
	})
}

func TestARecoveryThatACrashCutShortCostsNoLaterCommit(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters, admin := c.devices[:3], c.join("admin")
		admin.awaitFresh(0)
		for _, d := range voters {
			d.stop()
		}
		var mu sync.Mutex
		var images []*vfs.MemFS
		disk := admin.fs
		admin.inject(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})
		admin.mustRecover(voters...)
		mu.Lock()
		cutShort := images
		mu.Unlock()
		admin.stop()
		time.Sleep(10 * time.Minute) // until the calls that left after the last image have lapsed
		c.startVotersBut(nil)
		voters[0].commitsWithin(time.Minute)

		admin.adapt = nil
		for _, admin.fs = range cutShort {
			admin.start()
			time.Sleep(time.Minute)
			voters[0].wantCount(strand.Fresh, 1)
			admin.stop()
		}
		voters[0].isFrozen(1)
	})
}
