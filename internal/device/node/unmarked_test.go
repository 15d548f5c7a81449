package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/store"
)

// predateMarks takes from a stopped device's folder what the first release didn't have.
func (d *device) predateMarks() {
	disk, err := store.Open("/data", store.Options{FS: d.fs})
	d.must(err)
	batch := disk.NewBatch()
	batch.Delete([]byte("wl"))
	d.must(errors.Join(batch.Commit(true), disk.Close()))
}

func TestAMajorityThatHasNeverFiledAMarkGoesOnAfterItsUpgrade(t *testing.T) {
	runRelayed(t, 3, trustEveryDisk, func(c *cluster, r *relays) {
		majority := c.devices[:2]
		majority[0].mustExec(increment)
		restart := func(relaysDown bool) {
			for _, d := range c.devices {
				d.stop()
				d.slateFor = nil // so only marks decide
			}
			for i := range r.addresses {
				r.restart(i, relaysDown)
			}
			for _, d := range majority {
				d.start()
			}
			time.Sleep(time.Minute)
		}
		for _, d := range c.devices {
			d.stop()
			d.predateMarks()
		}
		restart(true) // a start that files nothing changes nothing
		restart(false)
		majority[0].awaitCount(1)
		majority[1].mustExec(increment)

		// From then on, the lack of a mark counts.
		time.Sleep(time.Minute)
		restart(false)
		majority[0].wantNoQuorum()
	})
}

func TestAnUpgradeFromTheFirstReleaseNeedsNeitherEveryVoterNorEveryRelay(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.devices[0].mustExec(increment)
		for i := range r.addresses {
			r.restart(i, true) // first, since that release left no seal either
		}
		for _, d := range c.devices {
			d.stop()
			d.predateMarks()
		}
		c.devices[0].start()
		c.devices[1].start()
		c.devices[0].wantNoQuorum() // any relay may have a mark that proves a folder old
		r.setDown(0, false)
		c.devices[0].awaitCount(1)
		c.devices[1].mustExec(increment)
	})
}
