package node_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Unless they say otherwise these strands have no relay, so no mark helps.

func (d *device) wantVouchRefused() {
	d.Helper()
	if vouched, err := d.strand().Vouch(d.Context()); vouched || !errors.Is(err, failure.Invalid) {
		d.Fatalf("vouching for %s gave %v, %v", d.name, vouched, err)
	}
}

func TestAVoterThatIsRolledBackLosesNoCommit(t *testing.T) {
	for _, k := range []struct {
		reboots, trusted bool
		kills            int // which must not launder the disk
	}{{true, false, 0}, {true, false, 3}, {false, false, 0}, {false, false, 3}, {false, true, 0}, {false, true, 3}} {
		t.Run(fmt.Sprintf("%+v", k), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				holder, victim, lagging := c.devices[0], c.devices[1], c.devices[2]
				lagging.killProcess()
				old := victim.snapshot()
				holder.mustExec(increment)
				holder.killProcess()
				victim.killProcess()
				victim.fs = old
				if !k.reboots {
					victim.slateFor = old
				}
				if k.trusted {
					victim.trustDisk()
				}
				for range k.kills {
					victim.start()
					victim.killProcess()
				}
				victim.start()
				lagging.start()
				if !k.reboots {
					victim.wantVouchRefused()
				}
				c.wantIncrementKept()
			})
		})
	}
}

func TestAMarkStopsAVoterThatTrustsItsDisk(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		victim := c.devices[1]
		relayed := victim.adapt
		victim.adapt = func(config *node.Config) { relayed(config); config.TrustDisk = true }
		c.rollBackUnwitnessed(func() {})
		victim.wantVouchRefused()
		c.wantIncrementKept()
	})
}

func TestAStampStopsAVoterThatIsTrustedOrVouchedFor(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		t.Run(fmt.Sprint("trusted: ", trusted), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				holder, victim, lagging := c.devices[0], c.devices[1], c.devices[2]
				old := victim.snapshot()
				holder.stop() // so that the other two talk
				for range 3 {
					c.eventually("a commit", func() bool { _, err := lagging.exec("UPDATE t SET pad = random()"); return err == nil })
					time.Sleep(time.Second)
				}
				lagging.stop()
				holder.start()
				holder.commitsWithin(time.Minute)
				holder.killProcess()
				victim.crash()
				victim.fs = old
				if trusted {
					victim.trustDisk()
				}
				victim.start()
				if !trusted {
					victim.mustVouch() // before the other can accuse it, in its answer to the roll call
				}
				lagging.start()
				time.Sleep(time.Second)
				c.wantIncrementKept()
			})
		})
	}
}

func TestALateMarkTellsARestoredFolderNothingNew(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		restored := c.devices[1]
		backup := restored.snapshot()
		restored.mustExec(increment)
		time.Sleep(5 * time.Second)
		restored.stop()
		for i := range r.addresses {
			r.setDown(i, true)
		}
		restored.restore(backup)
		restored.awaitFresh(1)
		c.isolate(restored)
		for i := range r.addresses {
			r.setDown(i, false)
		}
		c.eventually("the mark", func() bool { return !restored.strand().Status().Ready })
		restored.wantCount(strand.Stale, 1)
	})
}

func TestAnOnlyVoterNoticesARollbackWithinABoot(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		only := c.devices[0]
		old := only.snapshot()
		only.mustExec(increment)
		only.killProcess()
		only.fs, only.slateFor = old, old
		only.start()
		only.wantNoQuorum()
		only.wantVouchRefused()
	})
}

// The original's machine still answers for it, so only the saved claim stops it.
func TestAnOriginalThatReturnsAfterItsCloneHasCommittedLosesNothing(t *testing.T) {
	for _, way := range []string{"resumes", "reboots", "reboots, trusted"} {
		t.Run(way, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				holder, original, lagging := c.devices[0], c.devices[1], c.devices[2]
				time.Sleep(time.Minute) // an idle strand shows the laggard no stamp of the clone's
				original.killProcess()
				twin := original.clone()
				time.Sleep(10 * time.Second)
				lagging.killProcess()
				holder.commitsWithin(time.Minute)
				holder.killProcess()
				twin.killProcess()
				if way != "resumes" {
					original.slateFor = nil
				}
				if way == "reboots, trusted" {
					original.trustDisk()
				}
				lagging.start()
				original.start()
				if way == "reboots" {
					original.wantVouchRefused()
				}
				c.wantIncrementKept()
			})
		})
	}
}

// The clone commits with one voter, and its original, which has only slept, then meets the other.
func TestACloneAndItsOriginalDoNotCommitWithDifferentVoters(t *testing.T) {
	for _, met := range []bool{false, true} {
		t.Run(fmt.Sprint("the third voter has met the clone: ", met), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				original, second, third := c.devices[0], c.devices[1], c.devices[2]
				time.Sleep(time.Minute)
				if !met {
					c.isolate(third)
				}
				var acknowledged bool
				replug := original.replaceByClone(func() {
					c.isolate(third)
					for try := 0; try < 5 && !acknowledged; try++ {
						_, err := second.exec("UPDATE t SET n = 1")
						acknowledged = err == nil
					}
				})
				if acknowledged != met {
					c.Fatal("the clone helped to commit:", acknowledged)
				}
				second.crash()
				c.net.SetFate(healthy)
				replug()
				if met {
					third.wantNoQuorum()
				} else {
					third.awaitFresh(0)
				}
			})
		})
	}
}

// Of the voters that the caller knows, only one has heard of the joiner, and only from an entry that it has not applied.
func TestARollCallAsksAVoterThatAPendingChangeAdds(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		leader, other := c.leader(), c.devices[1]
		old := leader.snapshot()
		var changes atomic.Int32
		var promoted atomic.Pointer[time.Time]
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if to == other.id && promoted.Load() == nil && proposesChangeOfSeats(message) && changes.Add(1) == 2 {
				promoted.Store(new(time.Now()))
				return oneWay, false
			}
			return oneWay, promoted.Load() != nil && to == other.id && from != other.id
		})
		joiner := c.join("write,storage")
		c.awaitVoters(3, leader, joiner)
		leader.mustExec(increment)
		joiner.killProcess()
		leader.crash()
		time.Sleep(time.Minute)
		var asked atomic.Bool
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := envelopeOf(message)
			if from == leader.id && to == joiner.id && e.GetCall().GetRollCall() {
				asked.Store(true)
			}
			return oneWay, e.GetPeer() != nil
		})
		leader.fs = old
		leader.start()
		time.Sleep(time.Minute)
		if status := leader.strand().Status(); !asked.Load() || !status.Abstains {
			c.Fatalf("it has asked the joiner: %v, and abstains: %v", asked.Load(), status.Abstains)
		}
		c.net.SetFate(healthy)
		joiner.start()
		other.awaitFresh(1)
	})
}

// The original holds the removal of the third voter, and doesn't know that it has committed.
func TestAnOriginalAndARemovedVoterCommitNothing(t *testing.T) {
	for _, thirdHasIt := range []bool{false, true} {
		t.Run(fmt.Sprint(thirdHasIt), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin, original, third := c.devices[0], c.devices[1], c.devices[2]
				for l := c.leader(); l != admin; l = c.leader() {
					l.strand().Resign()
					time.Sleep(time.Second)
				}
				var proposed atomic.Pointer[time.Time]
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if proposesChangeOfSeats(message) {
						proposed.CompareAndSwap(nil, new(time.Now()))
						return oneWay, to == third.id && !thirdHasIt
					}
					at := proposed.Load()
					return oneWay, at != nil && (to != admin.id || time.Since(*at) > 3*oneWay)
				})
				c.must(admin.op(roster.Unseat(third.id.String())))
				c.eventually("the change", func() bool { return proposed.Load() != nil })
				time.Sleep(5 * oneWay)
				original.killProcess()
				third.killProcess()
				c.net.SetFate(healthy)
				twin := original.clone()
				admin.commitsWithin(2 * time.Minute)
				want, err := admin.count(strand.Fresh)
				c.must(err)
				twin.killProcess()
				c.isolate(admin)
				original.start()
				third.start()
				for range 5 {
					for _, d := range []*device{original, third} {
						if n, err := d.count(strand.Fresh); err == nil && n != want {
							c.Error(d.name, "read", n)
						}
						if _, err := d.exec("UPDATE t SET pad = 7"); err == nil {
							c.Error(d.name, "committed")
						}
					}
				}
				// The original hears of the claim, but sees nothing that would show that its own log has gone astray.
				c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					return oneWay, envelopeOf(message).GetFeed() != nil
				})
				time.Sleep(time.Minute)
				c.net.SetFate(healthy)
				admin.awaitFresh(want)
				original.awaitFresh(want)
			})
		})
	}
}
