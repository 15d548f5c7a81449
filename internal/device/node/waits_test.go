package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Any three of five must commit, and any two may then go back. The four that run look as they would after two plain reboots.
func TestTwoOfFiveThatRebootTogetherMayHoldACommitWithTheAbsentOne(t *testing.T) {
	run(t, 5, 0, func(c *cluster) {
		absent, pair, others := c.devices[0], c.devices[1:3], c.devices[3:]
		absent.killProcess()
		pair[0].commitsWithin(time.Minute)
		time.Sleep(time.Hour)
		old := []*vfs.MemFS{pair[0].snapshot(), pair[1].snapshot()}
		for _, d := range others {
			d.killProcess()
		}
		absent.start()
		pair[0].commitsWithin(time.Minute)
		absent.killProcess()
		for i, d := range pair {
			d.crash()
			d.fs = old[i]
		}
		for _, d := range c.devices[1:] {
			d.start()
		}
		time.Sleep(2 * time.Minute)
		others[0].wantNoQuorum()
		absent.start()
		others[0].awaitFresh(2)
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/restarts.md.
func TestAMajorityOfFourOrSixGoesOnThoughSomeOfItHasRebooted(t *testing.T) {
	for voters, rebooted := range map[int]int{4: 1, 6: 2} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			run(t, voters, 0, func(c *cluster) {
				c.devices[0].killProcess()
				sound := c.devices[voters-1]
				sound.commitsWithin(time.Minute)
				for _, d := range c.devices[1 : 1+rebooted] {
					d.crash()
				}
				for _, d := range c.devices[1 : 1+rebooted] {
					d.start()
				}
				time.Sleep(2 * time.Minute)
				if _, err := sound.exec(increment); err == nil {
					c.Error(faultIsGone)
				}
			})
		})
	}
}

// This test is expected to fail: it passes only for as long as the fault is there.
func TestTwoRunningCopiesOfAPhoneBothGetTheirAnswers(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		phone := w.admit(w.foundWith(3)[0], w.newNode(), "write")
		time.Sleep(10 * time.Second)
		twin := &device{cluster: w.cluster, name: "twin", fs: phone.snapshot()}
		w.devices, w.hosts[twin] = append(w.devices, twin), w.newHost()
		w.restartWith(twin)
		load := &timedLoad{phones: []*device{phone, twin}}
		if p99 := load.pay(10 * time.Second); p99() < time.Second {
			w.Error(faultIsGone)
		}
	})
}
