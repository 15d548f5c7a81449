package node_test

import (
	"sync"
	"testing"
	"time"
)

func TestASlowServerGivesUpTheLead(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		slow, payers := c.devices[0], c.devices[3:]
		slow.slowTo(5)
		for tries := 0; c.leader() != slow; tries++ {
			if tries == 20 {
				c.Fatal("the slow server never led")
			}
			other := c.leader()
			other.stop()
			other.start()
		}
		var running sync.WaitGroup
		c.offer(payers, 15, time.Minute, &running)
		late := c.offer(payers, 15, 10*time.Second, &running)
		if running.Wait(); late.good <= late.offered*9/10 {
			c.Errorf("%d of %d payments were good", late.good, late.offered)
		}
	})
}

func TestALoadThatNoVoterCanCarryMovesNoLead(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		for _, d := range c.devices[:3] {
			d.slowTo(5)
		}
		term := func() uint64 { return c.leader().strand().Admission().Replica.Log().State().GetTerm() }
		var running sync.WaitGroup
		first := term()
		for range 3 {
			c.offer(c.devices[3:], 15, 20*time.Second, &running)
			c.offer(c.devices[3:], 2, 20*time.Second, &running)
		}
		if running.Wait(); term() != first {
			c.Fatal("short overloads caused an election")
		}
		c.offer(c.devices[3:], 15, 4*time.Minute, &running)
		if running.Wait(); term() != first {
			c.Fatal("a lasting overload caused", term()-first, "elections")
		}
	})
}
