package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAVoterWaitsForTheRelayThatMayHoldItsMark(t *testing.T) {
	for _, restarts := range []int{0, 20} { // which take its count past the mark
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			runRelayed(t, 3, nil, func(c *cluster, r *relays) {
				victim, lagging := c.devices[1], c.devices[2]
				c.rollBackUnwitnessed(func() { r.restart(0, false); r.restart(1, true); r.setDown(2, true) })
				for range restarts {
					victim.stop()
					victim.start()
				}
				lagging.wantNoQuorum()
				if !victim.warnsOf("waits for " + c.devices[0].id.Short()) {
					c.Fatal("the voter waits in silence")
				}
				r.setDown(2, false)
				lagging.wantNoQuorum()
				c.devices[0].start()
				lagging.awaitFresh(1)
				c.awaitVoters(3, c.devices...)
			})
		})
	}
}

func TestVotersWithNoRelayVouchForOneAnother(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		c.rollBackUnwitnessed(func() {
			for i := range r.addresses {
				r.restart(i, true)
			}
		})
		c.devices[2].wantNoQuorum()
		c.devices[0].start()
		c.devices[2].awaitFresh(1)
		c.awaitVoters(3, c.devices...)
		c.devices[0].crash()
		c.devices[1].awaitFresh(1)
	})
}

// clone starts a copy of a running device's disk, which the file system can't tell from the original.
func (d *device) clone() *device {
	twin := &device{cluster: d.cluster, name: d.name + "'s clone", fs: d.snapshot(), adapt: d.adapt}
	d.devices = append(d.devices, twin)
	twin.start()
	return twin
}

func TestAPerfectCloneGivesWayToItsRunningOriginal(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		original := c.devices[0]
		twin := original.clone()
		original.node.Displaced() // as its relay would tell it
		for range 2 {
			if _, err := twin.exec(increment); err == nil {
				c.Fatal("the clone committed beside its original")
			}
			twin.wantNoQuorum()
			if _, err := twin.count(strand.Stale); !errors.Is(err, failure.CatchingUp) {
				c.Fatal("a stale read of the clone gave", err)
			}
			original.mustExec("UPDATE t SET pad = random()")
			twin.stop()
			twin.start()
		}
		twin.stop()
		original.stop()
		original.start()
		original.wantCount(strand.Fresh, 0)
	})
}

func TestAnOriginalThatMissedItsCloneGivesWayOnceItWorks(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		original := c.devices[0]
		twin := original.clone()
		twin.mustExec(increment)
		time.Sleep(5 * time.Second)
		_, _ = original.exec("UPDATE t SET n = 100")
		time.Sleep(time.Second)
		original.wantNoQuorum()
		for range 2 { // its own copy never went back
			_, err := original.count(strand.Stale)
			c.must(err)
			original.stop()
			original.start()
		}
		original.stop()
		twin.mustExec(increment)
		time.Sleep(5 * time.Second)
		twin.wantCount(strand.Fresh, 2)
	})
}

func TestALinkStaysExpiredWhenTheOnlyVoterRestartsWithItsClockBack(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		up, down               time.Duration
		relaysDown, joinerLies bool
	}{
		"it ran for long enough": {up: day + time.Hour, relaysDown: true, joinerLies: true},
		"the relays know":        {down: day + time.Hour, joinerLies: true},
		"the joiner knows":       {down: day + time.Hour, relaysDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				voter := c.devices[0]
				late := voter.invite("write")
				time.Sleep(test.up)
				voter.crash()
				time.Sleep(test.down)
				for i := range r.addresses {
					r.setDown(i, test.relaysDown)
				}
				voter.clockError.Store(int64(-day))
				voter.start()
				time.Sleep(5 * time.Second)
				joiner := c.newDevice()
				if test.joinerLies {
					joiner.clockError.Store(int64(-day))
				}
				joiner.isRefused(late, failure.InviteExpired)
			})
		})
	}
}

func TestALinkOutlastsTheOnlyVotersRestartWhateverTheJoinersClockSays(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		voter := c.devices[0]
		link := voter.invite("write")
		voter.crash()
		time.Sleep(23 * time.Hour)
		voter.clockError.Store(int64(-100 * time.Hour))
		voter.start()
		joiner := c.newDevice()
		joiner.clockError.Store(int64(100 * time.Hour))
		_, err := joiner.node.Join(c.Context(), link, "punctual")
		c.must(err)
	})
}
