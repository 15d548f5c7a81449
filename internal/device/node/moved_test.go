package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAnOnlyVoterThatStoppedOutOfItsRelaysReachCanBeMoved(t *testing.T) {
	for name, test := range map[string]struct{ crashes, runsAgain bool }{
		"it stopped in good order":   {},
		"it crashed":                 {crashes: true},
		"the original has run since": {runsAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				c.join("write")
				d.stop()
				d.start() // so that an earlier stop is on record
				d.mustExec(increment)
				time.Sleep(5 * time.Second)
				for i := range r.addresses {
					r.setDown(i, true)
				}
				if test.crashes {
					d.crash()
				}
				d.stop()
				copied := d.snapshot()
				for i := range r.addresses {
					r.setDown(i, false)
				}
				if test.runsAgain {
					d.start()
					d.awaitCount(1)
					d.mustExec(increment)
					time.Sleep(5 * time.Second)
				}
				if d.restore(copied); test.crashes || test.runsAgain {
					time.Sleep(time.Minute)
					d.wantNoQuorum()
				} else {
					d.awaitCount(1)
				}
			})
		})
	}
}

func TestAHostRestoredFromWhileItWasRemovedVotes(t *testing.T) {
	for name, addedAgain := range map[string]bool{"it has been added again": true, "it has not": false} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) { // beside one voter, a removed host keeps its copy
				admin, host := c.devices[0], c.newHost(node.HostQuota{})
				add := func() {
					c.must(admin.node.Enlist(c.Context(), host.node.HostAddress(), admin.hostLink(), 0))
					c.awaitVoters(len(c.devices), host)
				}
				add()
				admin.remove(host)
				c.eventually("the host hears", host.strand().Removed)
				backup := host.image()
				other := c.join("write,storage")
				if addedAgain {
					add()
				}
				host.restore(backup)
				time.Sleep(time.Minute)
				if host.strand().Removed() == addedAgain {
					c.Fatal("the host is removed:", addedAgain)
				} else if addedAgain {
					c.awaitVoters(3, host)
					other.crash()
					admin.awaitCount(0)
					admin.mustExec(increment)
				}
			})
		})
	}
}

func TestAnOnlyVoterThatCrashesAsItTakesItsSeatAgainKeepsIt(t *testing.T) {
	runRelayed(t, 1, trustEveryDisk, func(c *cluster, r *relays) {
		d := c.devices[0]
		c.join("write")
		d.stop()
		d.slateFor = nil // or it would need no mark
		for i := range r.addresses {
			r.restart(i, true)
		}
		d.start()
		d.awaitCount(0)
		before := d.strand().Membership().GetSeatDisk()
		for i := range r.addresses {
			r.setDown(i, false)
		}
		// The work keeps the counter waiting for its next turn.
		for deadline := time.Now().Add(5 * time.Minute); d.strand().Membership().GetSeatDisk() == before; time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatal("the lack of a mark went unnoticed")
			}
			_, _ = d.exec("UPDATE t SET pad = random()")
		}
		d.crash()
		d.start()
		d.awaitCount(0)
	})
}

func TestAMovedOnlyVoterOutlastsAFirstRunThatCameToNothing(t *testing.T) {
	for name, movedAgain := range map[string]bool{"it crashes": false, "it is moved again": true} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				c.join("write")
				d.stop()
				for i := range r.addresses {
					r.setDown(i, true)
				}
				if d.restore(d.snapshot()); movedAgain {
					time.Sleep(time.Minute)
					d.stop()
					d.copyFolder()
				} else {
					d.crash()
				}
				for i := range r.addresses {
					r.setDown(i, false)
				}
				d.start()
				d.awaitCount(0)
			})
		})
	}
}

func TestAnOnlyVoterCanBeMovedAgainAtAnyMomentOfItsFirstRun(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		d := c.devices[0]
		c.join("write")
		for ran := time.Duration(0); ran < 30*oneWay; ran += 2 * oneWay {
			d.stop()
			d.restore(d.snapshot())
			time.Sleep(ran)
			d.stop()
			d.restore(d.snapshot())
			d.awaitCount(0)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestAnOnlyVotersBackupWaitsForTheRelayThatSawItsLaterWork(t *testing.T) {
	for name, relayReturns := range map[string]bool{"the relay comes back": true, "the original does": false} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				d := c.devices[0]
				c.join("write")
				d.stop()
				backup := d.snapshot()
				r.setDown(0, true)
				d.start()
				d.commitsWithin(time.Minute)
				time.Sleep(5 * time.Second)
				d.stop()
				original := d.fs
				for i := range r.addresses {
					r.setDown(i, i != 0)
				}
				d.restore(backup)
				time.Sleep(time.Minute)
				d.wantNoQuorum()
				if !slices.ContainsFunc(d.strand().Status().Warnings, func(w string) bool { return strings.Contains(w, "every relay") }) {
					c.Error("its status doesn't say what it waits for")
				}
				if relayReturns {
					r.setDown(1, false)
					r.setDown(2, false)
					time.Sleep(5 * time.Minute)
					d.wantNoQuorum()
				}
				d.stop()
				d.fs = original
				if d.start(); !relayReturns { // to the original too, this is a reboot
					d.wantUnwitnessed(d.tryRead)
					r.setAllDown(false)
				}
				d.awaitCount(1)
			})
		})
	}
}
