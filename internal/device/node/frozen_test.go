package node_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// This is figure 8 of Raft's paper. The commit has a lower term than the recovery's last entry, and no higher an index.
func TestARecoveryFromALeaderThatNobodyFollowedTakesNoEarlierCommit(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		for _, d := range c.devices[1:] {
			c.devices[0].grant(d, "admin,storage")
		}
		first := c.leader()
		first.mustExec("UPDATE t SET pad = 1")
		time.Sleep(10 * oneWay)
		var elected atomic.Pointer[ids.Device]
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if from != first.id && raftMessage(message).GetType() == raftpb.MsgApp {
				elected.CompareAndSwap(nil, &from)
			}
			return oneWay, from != to && (from == first.id || to == first.id || elected.Load() != nil)
		})
		payment := first.queue(increment)
		others := slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d == first })
		c.eventually("an election", func() bool { _, _ = others[0].count(strand.Fresh); return elected.Load() != nil })
		founder := others[slices.Index(idsOf(others...), *elected.Load())]
		founder.mustRecover(slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d == founder })...)
		founder.stop()
		time.Sleep(10 * time.Minute) // until the calls that had already left have lapsed

		c.net.SetFate(healthy)
		if w := first.settled(payment); w.State != outbox.Committed {
			c.Fatalf("the payment is %+v", w)
		}
		founder.start()
		first.isFrozen(1)
	})
}

func TestOldVotersThatHaveOnlyTakenNewSeatsAreNotFrozen(t *testing.T) {
	run(t, 5, 0, func(c *cluster) {
		voters, admin := c.devices[:5], c.join("admin")
		admin.awaitFresh(0)
		c.isolate(admin)
		admin.mustRecover(voters...)
		admin.mustExec(increment)
		admin.stop()
		time.Sleep(10 * time.Minute) // until the calls that had already left have lapsed
		before := voters[0].strand().Status().Position
		voters[4].crash()
		voters[3].crash()
		voters[3].start()
		c.eventually("a new seat", func() bool {
			_, _ = voters[0].count(strand.Fresh)
			return voters[0].strand().Status().Position > before
		})
		time.Sleep(time.Minute)

		c.net.SetFate(healthy)
		admin.start()
		c.converge(1, voters[:4]...)
	})
}

func TestAFounderGoesBackByItselfOnlyIfItsOutboxHoldsEveryCommit(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(founder, follower *device)
		halts     bool
	}{
		"its own queued write": {func(_, _ *device) {}, false},
		"and a direct one":     {func(founder, _ *device) { founder.mustExec("UPDATE t SET pad = 1") }, true},
		"and a dismissed one": {func(founder, _ *device) {
			id := founder.queue("UPDATE t SET pad = 1")
			founder.settled(id)
			founder.must(founder.strand().Outbox().Dismiss(founder.Context(), id))
		}, true},
		"and a follower's": {func(founder, follower *device) {
			follower.follow(founder)
			follower.settled(follower.queue("UPDATE t SET pad = 1"))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, follower, founder := c.devices[0], c.devices[1], c.join("admin")
				founder.awaitFresh(0)
				c.isolate(voter)
				voter.grant(founder, "write")
				voter.mustExec("UPDATE t SET n = 1000")
				founder.mustRecover(voter)
				founder.settled(founder.queue(increment))
				test.meanwhile(founder, follower)
				c.net.SetFate(healthy)
				if test.halts {
					founder.haltsAndReturnsTo(voter)
				}
				c.converge(1001, founder, voter)
			})
		})
	}
}

func TestAHaltedDeviceSaysThatTheOldVotersHaveRemovedIt(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, founder := c.devices[0], c.join("admin")
		founder.awaitFresh(0)
		c.isolate(voter)
		voter.remove(founder)
		founder.mustRecover(voter)
		founder.mustExec(increment)
		c.net.SetFate(healthy)
		c.eventually("a halt", func() bool { return founder.warnsOf("until you choose") })
		if _, err := founder.exec(increment); !errors.Is(err, failure.Removed) {
			c.Error("a write gave", err)
		}
		founder.follow(founder) // its user may still take the voter for a thief's
		founder.mustExec(increment)
		founder.wantCount(strand.Fresh, 2)
	})
}

func TestAFollowerThatHaltedGoesBackOnceTheRecoveryHasBeenGivenUp(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, follower := c.freeze()
		founder.stop()
		c.devices[0].chooseOldWithoutClosing(nil, c.devices[0].histories()[oldSide].Name)
		c.eventually("a halt", func() bool { return follower.warnsOf("until you choose") })
		time.Sleep(10 * time.Minute)
		founder.start()
		time.Sleep(2 * timing.OutageRetry)
		c.converge(1000, c.devices...)
	})
}

// Writers on both histories queue all the while, and each of their writes must commit once on the chosen one.
func TestAChoiceOutlastsAPowerCutAtAnyMoment(t *testing.T) {
	for on := range 2 {
		for keeps := range 2 {
			for wait := time.Duration(0); wait < 30*oneWay; wait += sweepStride * oneWay {
				t.Run(fmt.Sprint(on, keeps, wait), func(t *testing.T) {
					run(t, 3, 1, func(c *cluster) { c.chooseAmidPowerCut(on, keeps, wait) })
				})
			}
		}
	}
}

func (c *cluster) chooseAmidPowerCut(on, keeps int, wait time.Duration) {
	founder, follower := c.freeze()
	admin, want := []*device{c.devices[0], founder}[on], []int64{1000, 1}[keeps]
	name, chooser := admin.histories()[keeps].Name, admin.strand()
	queue := func() {
		for _, d := range []*device{c.devices[1], c.devices[3], founder, follower} {
			d.queue(increment)
			want++
		}
	}
	var choosing sync.WaitGroup
	choosing.Go(func() { _ = chooser.Choose(c.Context(), nil, name) }) // it is repeated below
	for waited := time.Duration(0); waited < wait; waited += oneWay {
		queue()
		time.Sleep(oneWay)
	}
	for _, d := range c.devices {
		d.crash()
	}
	choosing.Wait()
	for _, d := range c.devices {
		d.start()
	}
	queue()
	c.eventually("the choice", func() bool { return admin.strand().Choose(c.Context(), nil, name) == nil })
	queue()
	time.Sleep(2 * timing.OutageRetry)
	for _, d := range c.devices {
		d.awaitFresh(want)
	}
}

// A recovering admin removes the lost hosts, and a removed host deletes its copy.
func TestHostsThatARecoveryHasRemovedKeepTheirLaterCommits(t *testing.T) {
	for keeps, name := range []string{"the old one", "the recovered"} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[1]
				enlistThree := func() (hosts []*device) {
					for range 3 {
						hosts = append(hosts, c.newHost(node.HostQuota{}))
						c.must(admin.enlist(hosts[len(hosts)-1], 0))
					}
					time.Sleep(time.Minute)
					return hosts
				}
				lost := enlistThree()
				phone.awaitFresh(0)
				admin.awaitFresh(0)
				c.isolate(append(lost, phone)...)
				phone.mustExec(increment)
				admin.mustRecover(lost...)
				enlistThree()
				for _, d := range lost {
					c.must(admin.op(roster.Remove(d.id.String())))
				}
				c.net.SetFate(healthy)
				time.Sleep(time.Hour)
				phone.isFrozen(1)

				if keeps == oldSide {
					admin.chooseReadmitting(keeps, lost...)
				} else {
					admin.choose(keeps)
				}
				time.Sleep(2 * timing.OutageRetry)
				admin.awaitFresh(int64(1 - keeps))
				phone.awaitFresh(int64(1 - keeps))
				for _, d := range lost {
					if len(d.abandoned()) != keeps {
						c.Error(d.name, "has saved", d.abandoned())
					}
				}
			})
		})
	}
}

// The restored voter uses the phone's term and indexes again, so the recovery's council seems to cover them.
func TestAFollowerSavesCommitsThatARollbackLostBeforeTheRecovery(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.stop()
		image := voter.image()
		phone.commitsWithin(time.Minute)
		phone.awaitFresh(1)
		phone.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		voter.overtake(admin)
		voter.crash()
		admin.mustRecover(voter)
		phone.start()
		phone.follow(admin)
		if phone.awaitFresh(0); len(phone.abandoned()) != 1 {
			c.Error("it has saved", phone.abandoned())
		}
	})
}

// The first recovery has frozen the old history, or closed it and taken its voters along.
func TestTheSecondOfTwoAdminsThatRecoveredCanSettleEveryHistory(t *testing.T) {
	for name, test := range map[string]struct {
		oldGoesOn bool
		choices   []int
		want      int64
	}{
		"its own":                  {false, []int{recoveredSide}, 2},
		"the first":                {false, []int{oldSide}, 0},
		"its own, of three":        {true, []int{recoveredSide, recoveredSide}, 2},
		"the old history of three": {true, []int{oldSide, oldSide}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter, first, second := c.devices[0], c.join("admin"), c.join("admin")
				first.awaitFresh(0)
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return oneWay, from != to })
				if test.oldGoesOn {
					voter.mustExec("UPDATE t SET n = 1000")
				}
				first.mustRecover(voter)
				second.mustRecover(voter)
				second.mustExec("UPDATE t SET n = 2")
				c.isolate(second)
				time.Sleep(2 * timing.OutageRetry)
				c.net.SetFate(healthy)
				time.Sleep(10 * time.Minute)

				for _, side := range test.choices {
					second.choose(side)
					time.Sleep(2 * timing.OutageRetry)
				}
				for _, d := range c.devices {
					d.awaitFresh(test.want)
				}
				second.mustExec(increment)
			})
		})
	}
}
