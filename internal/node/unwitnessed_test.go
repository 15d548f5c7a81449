package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strand"
)

// These tests are expected to fail: each shows an open fault, and passes only for as long as that is there.
// journal/disk-states.md has the harmless history that each can't be told from.

const faultIsGone = "the fault is gone: have this test demand that, and take the fault out of the manual"

// wantIncrementLost passes if a fresh read lacks the one increment that has been acknowledged.
func (d *device) wantIncrementLost() {
	d.Helper()
	time.Sleep(time.Minute)
	if n, err := d.count(strand.Fresh); err != nil || n != 0 {
		d.Errorf("it read %d, %v: %s", n, err, faultIsGone)
	}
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
		c.devices[2].wantIncrementLost()
	})
}

func TestAVoterThatIsRolledBackWithItsRelaysLosesNoCommit(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.rollBackUnwitnessed(r.snapshot())
		c.devices[2].wantIncrementLost()
	})
}

func TestAnOnlyVoterThatIsRolledBackWithNoMarkInReachLosesNoCommit(t *testing.T) {
	for name, hideMark := range map[string]func(*relays, int){
		"its relays are down":       func(r *relays, i int) { r.setDown(i, true) },
		"its relays have lost them": func(r *relays, i int) { r.restart(i, false) },
	} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				old := d.snapshot()
				d.mustExec(increment)
				time.Sleep(5 * time.Second)
				d.crash()
				d.fs = old
				for i := range r.addresses {
					hideMark(r, i)
				}
				d.start()
				d.wantIncrementLost()
			})
		})
	}
}

func TestAnOnlyVoterThatIsCutOffFromItsRelaysAndItsCloneSpendACreditOnce(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, r *relays) {
		const spend = "UPDATE t SET n = n - 1"
		original := c.devices[0]
		original.mustExec(increment)
		time.Sleep(5 * time.Second)
		replug := original.replaceByClone(func() { c.devices[1].mustExec(spend) })
		for i := range r.addresses {
			r.setDown(i, true)
		}
		replug()
		time.Sleep(time.Minute)
		if _, err := original.exec(spend); err != nil {
			c.Errorf("the second payment gave %v: %s", err, faultIsGone)
		}
	})
}
