package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// loseEnvelopes loses the chosen messages. Frames of Raft's messages are shown as empty envelopes.
func (c *cluster) loseEnvelopes(chosen func(from, to ids.Device, e *wire.Envelope) bool) {
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		if wire.IsFrame(message) || wire.Unmarshal(message, e) != nil {
			e.Reset()
		}
		return oneWay, chosen(from, to, e)
	})
}

func (d *device) awaitDeletion() {
	d.Helper()
	d.eventually(d.name+" deletes the strand", func() bool {
		s, err := d.node.Strand("s")
		if err == nil {
			_ = s.Poll(d.Context())
		}
		return err != nil
	})
}

func TestAHostThatIsRemovedBeforeItHasACopyGivesBackItsRoom(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 1 << 30})
		c.loseEnvelopes(func(_, _ ids.Device, e *wire.Envelope) bool { return e.GetCall().GetPages() != nil })
		c.must(admin.enlist(host, 100<<20))
		admin.remove(host)
		c.isolate()
		host.awaitDeletion()
		c.eventually("the room is free", func() bool { _, usage := host.node.Host().HostUsage(); return usage.Bytes == 0 })
	})
}

func TestADeviceWithAFullDiskActsOnItsRemoval(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, leaver := c.devices[0], c.devices[2]
		full := leaver.fillable()
		defer full.Store(false)
		leaver.awaitFresh(0)
		full.Store(true)
		admin.remove(leaver)
		c.eventually("it knows", func() bool { _ = leaver.strand().Poll(c.Context()); return leaver.strand().Removed() })
	})
}

func TestTheFounderStopsStandingInOnceAMembersDeviceIsTheThird(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		hosts := c.standingIn()
		server := c.join("write,storage")
		c.awaitVoters(3, server, hosts[0], hosts[1])
	})
}

func TestAVoterCatchesUpInAnIdleStrandThoughItsLeaderHasRestarted(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		away := c.devices[(slices.Index(c.devices, leader)+1)%3]
		time.Sleep(time.Minute)
		c.isolate(away)
		receipt := leader.mustExec(increment)
		time.Sleep(5 * time.Second)
		leader.stop()
		leader.start()
		time.Sleep(20 * time.Second)
		c.isolate()
		time.Sleep(2 * time.Minute)
		if c.isolate(away); away.strand().Status().Position < receipt.Position {
			c.Error("the voter lacks the commit")
		}
	})
}

func TestARollCallWaitsForASlowDisk(t *testing.T) {
	rebootBesideASlowDisk(t, 2400*time.Millisecond, time.Minute)
}

func TestARollCallUsesAClaimThatADiskWasTooSlowToSaveInTime(t *testing.T) {
	rebootBesideASlowDisk(t, 7*time.Second, 3*time.Minute)
}

func rebootBesideASlowDisk(t *testing.T, sync, limit time.Duration) {
	run(t, 3, 0, func(c *cluster) {
		var slow atomic.Bool
		defer slow.Store(false)
		c.devices[2].inject(func(op errorfs.Op) error {
			if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(sync)
			}
			return nil
		})
		c.devices[2].awaitFresh(0)
		slow.Store(true)
		for _, d := range c.devices[:2] {
			d.crash()
		}
		for _, d := range c.devices[:2] {
			d.start()
		}
		c.devices[0].commitsWithin(limit)
	})
}

func TestARollCallTellsADiskThatItHasGoneBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		writer, victim := c.devices[0], c.devices[2]
		old := victim.snapshot()
		for range 5 {
			writer.mustExec(increment)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		seat := victim.strand().Membership().GetSeat()
		victim.crash()
		victim.fs = old
		c.loseEnvelopes(func(from, _ ids.Device, e *wire.Envelope) bool {
			return from == victim.id && (e.GetBody() == nil || e.GetPeer() != nil)
		})
		victim.start()
		c.eventually("it asks for a new seat", func() bool { return victim.strand().Membership().GetSeat() != seat })
	})
}

func TestVouchingOutlastsALaterRelayThatHasNoMark(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		rebooted := c.devices[1]
		c.devices[2].crash()
		rebooted.crash()
		for i := range 3 {
			r.restart(i, true)
		}
		rebooted.start()
		time.Sleep(10 * time.Second)
		rebooted.mustVouch()
		for i := range 3 {
			r.setDown(i, false)
		}
		time.Sleep(2 * time.Minute)
		c.devices[0].commitsWithin(time.Minute)
	})
}

func TestVouchingTakesBackASeatThatWasAboutToBeReplaced(t *testing.T) {
	run(t, 5, 0, func(c *cluster) {
		leader, rebooted := c.leader(), c.devices[2]
		rebooted.crash() // so that the seat has a claim
		rebooted.start()
		time.Sleep(time.Minute)
		seat := rebooted.strand().Membership().GetSeat()
		c.devices[4].crash()
		rebooted.crash()
		rebooted.start()
		for began := time.Now(); ; time.Sleep(oneWay / 2) {
			if r, err := leader.strand().Roster(); err != nil || time.Since(began) > time.Minute {
				c.Fatal("it has asked for no new seat:", err)
			} else if r.Devices.Get(rebooted.id).Seat != seat {
				break
			}
		}
		c.devices[3].crash()
		time.Sleep(10 * time.Second)
		rebooted.mustVouch()
		leader.commitsWithin(time.Minute)
		time.Sleep(time.Minute)
		leader.mustExec(increment)
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/restarts.md.
func TestVouchingBringsBackAVoterThatIsBetweenTwoSeats(t *testing.T) {
	run(t, 5, 0, func(c *cluster) {
		leader, rebooted := c.leader(), c.devices[2]
		c.devices[4].crash()
		rebooted.crash()
		rebooted.start()
		for began := time.Now(); len(leader.strand().Councils()[len(leader.strand().Councils())-1].GetDevices()) != 4; time.Sleep(oneWay / 2) {
			if time.Since(began) > time.Minute {
				c.Fatal("its old seat has not been removed")
			}
		}
		c.devices[3].crash()
		time.Sleep(10 * time.Second)
		_, err := rebooted.strand().Vouch(c.Context())
		c.must(err)
		time.Sleep(time.Minute)
		if _, err := leader.exec(increment); err == nil {
			c.Fatal(faultIsGone)
		}
		c.devices[4].start()
		c.devices[3].start()
		leader.commitsWithin(time.Minute)
	})
}
