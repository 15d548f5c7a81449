package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// The one follower that is here can elect nobody, so it would lack the commit for as long as the leader slept.
func TestALeaderThatSleepsAfterAWriteHasToldAFollowerThatCannotFindOut(t *testing.T) {
	for _, voters := range []int{2, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			run(t, voters, 0, func(c *cluster) {
				leader := c.leader()
				followers := slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d == leader })
				for _, away := range followers[1:] {
					away.crash()
				}
				leader.mustExec(increment)
				time.Sleep(time.Minute)
				leader.mustExec(increment)
				time.Sleep(time.Millisecond)
				leader.node.Suspend()
				time.Sleep(time.Minute)
				followers[0].wantCount(strand.Stale, 2)
			})
		})
	}
}

func TestAReaderThatComesToAFollowerWaitsForNoHeldNews(t *testing.T) {
	arrivals := map[string]func(d *device){
		"watcher": func(d *device) { d.Cleanup(d.strand().Watch().Close) },
		"read":    func(d *device) { _, _ = d.count(strand.Stale) },
	}
	for name, arrive := range arrivals {
		t.Run(name+" before a commit", func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				const farWay = 5 * oneWay
				leader := c.leader()
				far := c.followers(leader)[0]
				time.Sleep(time.Minute)
				leader.mustExec(increment)
				time.Sleep(time.Second)
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					if from == far.id || to == far.id {
						return farWay, false
					}
					return oneWay, false
				})
				arrive(far)
				time.Sleep(2 * farWay)
				far.wantAppliedWithin(farWay, leader.mustExec(increment))
			})
		})
		t.Run(name+" after a commit", func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				leader := c.leader()
				follower := c.followers(leader)[0]
				time.Sleep(time.Minute)
				receipt := leader.mustExec(increment)
				arrive(follower)
				follower.wantAppliedWithin(2*oneWay, receipt)
			})
		})
	}
}

func (d *device) wantAppliedWithin(limit time.Duration, r strand.Receipt) {
	d.Helper()
	began := time.Now()
	d.must(d.strand().Admission().Replica.Wait(d.Context(), r.Index))
	if took := time.Since(began); took > limit+time.Millisecond {
		d.Errorf("the commit took %v to reach %s, want %v", took, d.name, limit)
	}
}
