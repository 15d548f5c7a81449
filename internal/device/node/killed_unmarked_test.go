package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestKillsLeaveAMajorityWorkingThoughNoRelayHasAMark(t *testing.T) {
	// The relays take nothing more, as if the kill came before the voter's next mark.
	reseat := func(harm func(*device)) func(*cluster, *relays) func() {
		return func(c *cluster, r *relays) func() {
			d := c.devices[1]
			harm(d)
			unfile := r.snapshot()
			d.start()
			c.eventually("a new seat", func() bool {
				_, _ = c.devices[0].exec("UPDATE t SET pad = random()")
				return d.listsItselfAsStorage()
			})
			c.awaitVoters(3, c.devices...)
			return unfile
		}
	}
	forget := func(oneStaysDown bool) func(*cluster, *relays) func() {
		return func(_ *cluster, r *relays) func() {
			return func() { r.restart(0, oneStaysDown); r.restart(1, false); r.restart(2, false) }
		}
	}
	for name, prepare := range map[string]func(*cluster, *relays) (afterKills func()){
		"a voter has just taken a new identity": reseat((*device).empty),
		"the relays have lost the marks":        forget(false),
		"two have lost them, and one is down":   forget(true),
	} {
		for _, trusted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", trusted: ", trusted), func(t *testing.T) {
				runRelayed(t, 3, func(_ *device, c *node.Config) { c.TrustDisk = trusted }, func(c *cluster, r *relays) {
					c.devices[0].mustExec(increment)
					afterKills := prepare(c, r)
					for _, d := range c.devices {
						d.killProcess()
					}
					afterKills()
					c.devices[0].start()
					c.devices[1].start()
					c.devices[1].awaitCount(1)
					time.Sleep(10 * time.Second) // in which they file marks
					c.devices[1].mustExec(increment)
				})
			})
		}
	}
}

func trustEveryDisk(_ *device, c *node.Config) { c.TrustDisk = true }

// Trust is no proof, so the lack of a mark is all that stops this voter.
func TestATrustedDiskWithNoMarkWaitsForTheOthers(t *testing.T) {
	runRelayed(t, 3, trustEveryDisk, func(c *cluster, r *relays) {
		victim, lagging := c.devices[1], c.devices[2]
		c.rollBackUnwitnessed(func() { r.restart(0, false); r.restart(1, false); r.restart(2, false) })
		victim.killProcess() // before any relay has answered
		victim.start()
		lagging.wantNoQuorum()
		c.devices[0].start()
		lagging.awaitCount(1)
	})
}
