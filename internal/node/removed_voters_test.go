package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// recoverAndRemove leaves the lost voters stopped, and a phone asleep that knows only them.
func (c *cluster) recoverAndRemove(lost []*device) (admin, sleeper *device) {
	admin, sleeper = c.join("admin"), c.join("write")
	admin.awaitFresh(0)
	sleeper.stop()
	for _, d := range lost {
		d.crash()
	}
	admin.mustRecover(lost...)
	for _, d := range lost {
		admin.remove(d)
	}
	time.Sleep(10 * time.Minute) // until the calls on them that had already left have lapsed
	return admin, sleeper
}

func TestVotersThatARecoveryHasRemovedStopWhenTheyReturn(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			run(t, voters, 0, func(c *cluster) {
				lost := c.devices[:voters]
				admin, sleeper := c.recoverAndRemove(lost)
				for _, d := range lost {
					d.start()
				}
				time.Sleep(2 * timing.OutageRetry)
				if _, err := lost[0].exec(increment); !errors.Is(err, failure.Removed) {
					c.Error("an old voter's write gave", err)
				}
				sleeper.start()
				sleeper.settled(sleeper.queue(increment))
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestRemovedVotersThatCrashAfterConfirmingARecoveryStillFollowIt(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		lost := c.devices[:3]
		admin, _ := c.recoverAndRemove(lost)
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, wire.Unmarshal(message, e) == nil && e.GetCall().GetAppeal() != nil && from != admin.id
		})
		for _, d := range lost {
			d.start()
		}
		c.eventually("the confirmation", func() bool { return len(admin.strand().Membership().GetOpenAppeals()) == 0 })
		for _, d := range lost {
			d.crash()
		}
		c.net.SetFate(healthy)
		for _, d := range lost {
			d.start()
		}
		time.Sleep(2 * timing.OutageRetry)
		if _, err := lost[0].exec(increment); !errors.Is(err, failure.Removed) {
			c.Error("an old voter's write gave", err)
		}
	})
}

func TestVotersThatJoinedAfterARecoveryTellTheOldOnesOfIt(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		lost := c.devices[:3]
		admin, sleeper := c.recoverAndRemove(lost)
		var hosts []*device
		for range 3 {
			hosts = append(hosts, c.newHost(node.HostQuota{}))
			c.must(admin.enlist(hosts[len(hosts)-1], 0))
		}
		time.Sleep(time.Minute)
		admin.stop()
		time.Sleep(10 * time.Minute)
		for _, d := range lost {
			d.start()
		}
		time.Sleep(2 * timing.OutageRetry)
		sleeper.start()
		sleeper.settled(sleeper.queue(increment))
		hosts[0].wantCount(strand.Fresh, 1)
	})
}
