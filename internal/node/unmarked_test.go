package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/store"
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
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		majority := c.devices[:2]
		majority[0].mustExec(increment)
		restart := func(relaysDown bool) {
			for _, d := range c.devices {
				d.stop()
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
