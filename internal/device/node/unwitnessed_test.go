package node_test

import (
	"testing"
	"time"
)

const faultIsGone = "the fault is gone: have this test demand that, and take the fault out of the manual"

// wantIncrementKept demands a refusal while the first voter, which alone has the commit, is away, and the commit once it is back.
func (c *cluster) wantIncrementKept() {
	c.Helper()
	time.Sleep(time.Minute)
	c.devices[2].wantNoQuorum()
	c.devices[0].start()
	c.devices[2].awaitFresh(1)
	c.devices[1].commitsWithin(time.Minute)
}

func TestAVoterThatIsRolledBackPastNoMarkLosesNoCommit(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		for i := range r.addresses {
			r.setDown(i, true) // so the last mark is older than the snapshot
		}
		c.rollBackUnwitnessed(func() {
			for i := range r.addresses {
				r.setDown(i, false)
			}
		})
		c.wantIncrementKept()
	})
}

func TestAVoterThatIsRolledBackWithItsRelaysLosesNoCommit(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.rollBackUnwitnessed(r.snapshot())
		c.wantIncrementKept()
	})
}

func TestAnOnlyVoterThatIsRolledBackWithNoMarkInReachLosesNoCommit(t *testing.T) {
	for name, hideMark := range map[string]func(*relays, int){
		"its relays are down":       func(r *relays, i int) { r.setDown(i, true) },
		"its relays have lost them": func(r *relays, i int) { r.restart(i, false) },
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessed(t, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				old := d.snapshot()
				d.mustExec(increment)
				time.Sleep(5 * time.Second)
				d.crash()
				d.fs = old
				for i := range r.addresses {
					hideMark(r, i)
				}
				for range 2 { // the first start may leave a new mark
					d.start()
					time.Sleep(time.Minute)
					d.wantUnwitnessed(d.tryRead)
					d.killProcess()
				}
			})
		})
	}
}

func TestAnOnlyVoterThatIsCutOffFromItsRelaysAndItsCloneSpendACreditOnce(t *testing.T) {
	runWitnessed(t, nil, func(c *cluster, r *relays) {
		const spend = "UPDATE t SET n = n - 1"
		original := c.devices[0]
		original.mustExec(increment)
		time.Sleep(5 * time.Second)
		replug := original.replaceByClone(func() { c.devices[2].mustExec(spend) })
		for i := range r.addresses {
			r.setDown(i, true)
		}
		replug()
		time.Sleep(time.Minute)
		original.wantUnwitnessed(func() error { _, err := original.exec(spend); return err })
		r.setAllDown(false)
		time.Sleep(time.Minute)
		original.wantNoQuorum()
	})
}
