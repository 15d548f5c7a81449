package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/strands/strand"
)

// An only voter is moved, stopped and crashed at random, in and out of its relays' reach, and backed up at each step.
// It must always go on, and none of the backups may once a relay has heard of later work.
func TestAnOnlyVoterOutlastsItsMovesAndNoBackupPassesForOne(t *testing.T) {
	for seed := uint64(70); seed < 90; seed += sweepStride {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				d, random := c.devices[0], rand.New(rand.NewPCG(seed, 0))
				c.join("write")
				setDown := func(down bool) {
					for i := range r.addresses {
						r.setDown(i, down)
					}
				}
				var backups []*vfs.MemFS
				var steps []string
				for range 5 {
					down, pause, step := random.IntN(2) == 0, time.Duration(random.IntN(40))*oneWay, random.IntN(4)
					steps = append(steps, fmt.Sprintf("%s after %v (relays down: %t)", []string{"move", "move", "restart", "crash"}[step], pause, down))
					setDown(down)
					time.Sleep(pause)
					if step == 3 {
						d.crash()
					}
					d.stop()
					if backups = append(backups, d.snapshot()); step < 2 {
						d.copyFolder()
					}
					d.start()
				}
				c.Log(steps)
				setDown(false)
				d.awaitCount(0)
				d.mustExec(increment)
				time.Sleep(5 * time.Second)
				d.stop()
				marks := r.snapshot()
				for i, backup := range backups {
					marks()
					d.restore(backup)
					time.Sleep(10 * time.Second)
					if n, err := d.count(strand.Fresh); err == nil {
						c.Fatalf("backup %d went on from %d", i, n)
					}
					d.stop()
				}
			})
		})
	}
}
