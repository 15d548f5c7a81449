package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// shareOnALongerPath makes a busy device's path longer, and returns the share of its payments that commit 4 to 8 s later.
func (c *cluster) shareOnALongerPath(extra func() time.Duration) float64 {
	phone := c.devices[len(c.devices)-1:]
	var running sync.WaitGroup
	c.offer(phone, 50, 3*time.Second, &running)
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
		if from == phone[0].id || to == phone[0].id {
			return oneWay + extra(), false
		}
		return oneWay, false
	})
	c.offer(phone, 50, 4*time.Second, &running)
	late := c.offer(phone, 50, 4*time.Second, &running)
	running.Wait()
	c.Log(late.committed, "of", late.offered, "committed")
	return float64(late.committed) / float64(late.offered)
}

func TestABusyDeviceDoesNotTakeALongerPathForAnOverload(t *testing.T) {
	for _, voters := range []int{1, 3} {
		for _, extra := range []time.Duration{280 * time.Millisecond, 350 * time.Millisecond} {
			t.Run(fmt.Sprint(voters, " voters, ", extra), func(t *testing.T) {
				run(t, voters, 1, func(c *cluster) {
					if c.shareOnALongerPath(func() time.Duration { return extra }) <= 0.9 {
						c.Error("too many payments were refused")
					}
				})
			})
		}
	}
}

// The load rises while commits take most of a second, so only the leader's word can show that nothing queues.
func TestASlowCommitIsNoOverload(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		var running sync.WaitGroup
		c.offer(c.devices[3:], 5, 3*time.Second, &running)
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			if from != phone.id && to != phone.id {
				return 400 * time.Millisecond, false
			}
			return oneWay, false
		})
		c.offer(c.devices[3:], 5, 10*time.Second, &running)
		busy := c.offer(c.devices[3:], 25, 10*time.Second, &running)
		running.Wait()
		if busy.committed != busy.offered {
			t.Errorf("%d of %d committed", busy.committed, busy.offered)
		}
	})
}

func TestAPathThatLengthensGraduallyIsNoOverload(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		began := time.Now().Add(3 * time.Second)
		if c.shareOnALongerPath(func() time.Duration { return min(time.Since(began)/8, 350*time.Millisecond) }) <= 0.9 {
			c.Error("too many payments were refused")
		}
	})
}

func TestARisingLoadOnALongerPathIsNoOverload(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		c.shareOnALongerPath(func() time.Duration { return 350 * time.Millisecond })
		var running sync.WaitGroup
		risen := c.offer(c.devices[1:], 200, 8*time.Second, &running)
		running.Wait()
		if risen.committed <= risen.offered*9/10 {
			c.Errorf("%d of %d committed", risen.committed, risen.offered)
		}
	})
}

func TestALoadThatRisesAsItsPathLengthensIsNoOverload(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		var running sync.WaitGroup
		c.offer(c.devices[1:], 50, 3*time.Second, &running)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay + 350*time.Millisecond, false
		})
		risen := c.offer(c.devices[1:], 200, 8*time.Second, &running)
		running.Wait()
		if c.Log(risen.committed, "of", risen.offered, "committed"); risen.committed <= risen.offered*9/10 {
			c.Fail()
		}
	})
}
