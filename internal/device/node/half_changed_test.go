package node_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// loseLeaderAfterARemoval takes one of four voters out. The leader then crashes, and some of the two that are left
// have the change in their logs, but have not heard that it committed.
func (c *cluster) loseLeaderAfterARemoval(unaware int) (leader *device, left []*device) {
	leader = c.leader()
	others := slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d == leader })
	removed, left := others[0], others[1:]
	sent := map[ids.Device]bool{} // the network's lock guards it
	c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		lost := sent[to] && slices.ContainsFunc(left[:unaware], func(d *device) bool { return d.id == to })
		sent[to] = sent[to] || changesSeat(message, raftpb.ConfChangeRemoveNode)
		return oneWay, lost
	})
	c.must(leader.op(roster.Unseat(removed.id.String())))
	c.awaitVoters(3, leader)
	time.Sleep(10 * time.Second)
	leader.crash()
	c.net.SetFate(healthy)
	return leader, left
}

// Which of the two has the first turn is chance, hence the repeats.
func TestAVoterThatCannotWinLetsAnotherStand(t *testing.T) {
	for history := range 8 {
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			run(t, 4, 0, func(c *cluster) {
				_, left := c.loseLeaderAfterARemoval(1)
				left[1].commitsWithin(time.Minute)
			})
		})
	}
}

func TestTwoOfThreeVotersGoOnThoughNeitherHeardThatTheFourthHadLeft(t *testing.T) {
	run(t, 4, 0, func(c *cluster) {
		leader, left := c.loseLeaderAfterARemoval(2)
		left[0].commitsWithin(15 * time.Second)
		want, err := left[1].count(strand.Fresh)
		c.must(err)
		leader.start()
		leader.awaitCount(want)
	})
}

func TestTwoOfThreeVotersGoOnThoughTheFourthHasLeftUnheardAndIsOff(t *testing.T) {
	run(t, 4, 0, func(c *cluster) {
		leader, left := c.loseLeaderAfterARemoval(2)
		for _, d := range c.devices {
			if d != leader && !slices.Contains(left, d) {
				d.stop()
			}
		}
		left[0].commitsWithin(15 * time.Second)
		want, err := left[1].count(strand.Fresh)
		c.must(err)
		leader.start()
		leader.awaitCount(want)
	})
}

// A removal from four reaches only one follower, so it has not committed. The strand is then split in each way into two pairs.
func TestOnlyOnePairGoesOnWhileARemovalFromFourIsUndecided(t *testing.T) {
	for partner := range 3 {
		t.Run(fmt.Sprint(partner), func(t *testing.T) {
			run(t, 4, 0, func(c *cluster) {
				leader := c.leader()
				others := slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d == leader })
				leaver, holder := others[0], others[1]
				var proposed atomic.Bool
				c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if changesSeat(message, raftpb.ConfChangeRemoveNode) {
						proposed.Store(true)
						return oneWay, to != holder.id
					}
					return oneWay, proposed.Load()
				})
				c.must(leader.op(roster.Unseat(leaver.id.String())))
				c.eventually("the proposal", proposed.Load)
				time.Sleep(time.Second)
				leader.killProcess()
				pair := []ids.Device{holder.id, []*device{leader, leaver, others[2]}[partner].id}
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, slices.Contains(pair, from) != slices.Contains(pair, to)
				})
				leader.start()
				time.Sleep(time.Minute)
				var commits int64
				for _, d := range c.devices {
					if slices.Contains(pair, d.id) != slices.Contains(pair, leaver.id) {
						d.commitsWithin(15 * time.Second)
						commits++
					} else {
						d.wantNoQuorum()
					}
				}
				c.net.SetFate(healthy)
				for _, d := range c.devices {
					d.awaitCount(commits)
				}
			})
		})
	}
}

// One of three voters is to be replaced while another lags, so that the removal could follow straight on the promotion.
// The laggard never hears that the promotion has committed, and so takes itself and the leaver for a majority.
func TestTwoOfTheFormerThreeVotersElectNobodyBesideTwoOfTheNextThree(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		leader, joiner := c.leader(), c.devices[3]
		others := slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })
		leaver, laggard := others[0], others[1]
		isFormer := func(d ids.Device) bool { return d == leaver.id || d == laggard.id }
		var promoted, split atomic.Bool
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if changesSeat(message, raftpb.ConfChangeRemoveNode) {
				split.Store(true)
			}
			switch {
			case split.Load():
				return oneWay, isFormer(from) != isFormer(to)
			case to == laggard.id:
				return oneWay, promoted.Swap(promoted.Load() || changesSeat(message, raftpb.ConfChangeAddNode))
			default:
				return oneWay, from == laggard.id && raftMessage(message).GetType() == raftpb.MsgAppResp
			}
		})
		c.must(leader.op(roster.Unseat(leaver.id.String())))
		c.must(leader.op(roster.Grant(joiner.id.String(), caps.MustParse("write,storage"))))
		c.eventually("the removal is proposed", split.Load)
		term := leader.strand().Admission().Replica.State().Term
		leader.killProcess()
		leader.start()
		joiner.commitsWithin(time.Minute)
		laggard.wantNoQuorum()
		if laggard.strand().Admission().Replica.State().Term != term {
			t.Error("both pairs have elected a leader")
		}
		c.net.SetFate(healthy)
		for _, d := range c.devices {
			d.awaitCount(1)
		}
	})
}

// An only voter commits alone up to and including another's promotion, for which that need only be nearly up to date.
func TestABackupDoesNotResumeOnTheWordOfAVoterThatLacksItsOwnPromotion(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		first, former, second := c.devices[0], c.devices[1], c.join("write")
		backup := first.image()
		first.commitsWithin(time.Minute)
		c.must(first.op(roster.Unseat(former.id.String())))
		c.awaitVoters(1, first)
		var caughtUp atomic.Bool
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if m := raftMessage(message); from == second.id && m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
				caughtUp.Store(true)
				return 500 * time.Millisecond, false
			}
			return oneWay, caughtUp.Load() && to == second.id
		})
		c.must(first.op(roster.Grant(second.id.String(), caps.MustParse("write,storage"))))
		c.eventually("a learner", caughtUp.Load)
		first.mustExec(increment)
		c.awaitVoters(2, first)
		c.eventually("the news", func() bool {
			_, _ = former.count(strand.Stale) // which keeps its feed going
			return len(former.strand().Admission().Replica.State().Council().GetDevices()) == 2
		})
		time.Sleep(5 * time.Second)
		first.stop()
		original := first.fs
		c.net.SetFate(healthy)
		first.restore(backup)
		time.Sleep(2 * time.Minute)
		first.wantNoQuorum()
		first.stop()
		first.fs = original
		first.start()
		second.awaitCount(2)
	})
}
