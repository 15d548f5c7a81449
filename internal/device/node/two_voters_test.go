package node_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestOneOfTwoVotersTakesItsSeatBackOnceTheOtherCopyHasStopped(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		other := w.found(w.newNode(w.relays[0]))
		first := w.admit(other, w.newNode(), "write,storage")
		w.awaitVoters(2, other, first)
		backup := first.image()
		other.commitsWithin(time.Minute)
		time.Sleep(5 * time.Second)
		first.restore(backup.CrashClone(vfs.CrashCloneCfg{}))
		other.commitsWithin(time.Minute)

		second := w.newNode()
		second.restore(backup)
		time.Sleep(2 * time.Minute)
		claim := other.strand().Membership().GetClaims()[0]
		for range 10 {
			time.Sleep(30 * time.Second)
			_, _ = other.exec("UPDATE t SET pad = random()") // its messages may reach either copy
		}
		if now := other.strand().Membership().GetClaims()[0]; now.GetNumber() != claim.GetNumber() {
			w.Fatal("the seat changed hands between two running copies")
		}
		if claim.GetDisk() != second.strand().Membership().GetSeatDisk() {
			w.Fatal("the second copy doesn't have the seat")
		}
		w.kill(second)
		time.Sleep(2 * time.Minute)
		first.wantCount(strand.Fresh, 2)
		other.mustExec(increment)
	})
}

func TestOneOfTwoVotersCanBeRestoredFromAnImageWithItsClock(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		other, restored := c.devices[0], c.devices[1]
		taken, image := time.Now(), restored.image()
		time.Sleep(time.Hour)
		restored.stop()
		restored.start()
		other.commitsWithin(time.Minute)
		time.Sleep(5 * time.Second)
		restored.crash()
		restored.fs = image
		restored.clockError.Store(int64(time.Until(taken)))
		restored.start()
		restored.awaitCount(1)
		other.mustExec(increment)
	})
}

// The voter that was let go never heard that this had committed, so it still takes itself for one of two.
func TestABackupDoesNotResumeOnTheWordOfAVoterThatItsOriginalLetGo(t *testing.T) {
	for name, restored := range map[string]bool{"it is restored": true, "it is moved before the change commits": false} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
				stays, goes := c.devices[0], c.devices[1]
				backup := stays.image()
				stays.commitsWithin(time.Minute)
				var sent, answered atomic.Bool
				c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if from == goes.id {
						acknowledges := sent.Load() && raftMessage(message).GetType() == raftpb.MsgAppResp
						answered.CompareAndSwap(false, acknowledges)
						return oneWay, sent.Load() && !restored
					}
					return oneWay, !sent.CompareAndSwap(false, changesSeat(message, raftpb.ConfChangeRemoveNode))
				})
				stays.must(stays.op(roster.Unseat(goes.id.String())))
				c.eventually("the change", answered.Load)
				goes.stop()
				want := int64(1)
				if restored {
					stays.commitsWithin(time.Minute)
					time.Sleep(5 * time.Second)
					want++
				}
				stays.stop()
				c.net.SetFate(healthy)
				goes.start()
				if original := stays.snapshot(); restored {
					stays.restore(backup)
					time.Sleep(2 * time.Minute)
					stays.wantNoQuorum()
					stays.stop()
					stays.fs = original
					stays.start()
				} else {
					stays.restore(original)
				}
				stays.awaitCount(want)
				stays.mustExec(increment)
			})
		})
	}
}

func TestTwoVotersGoOnBesideASecondRunningCopyOfOne(t *testing.T) {
	for history := range 16 {
		copied, folder, relays, stopped := history&1, history&2 != 0, 1+history>>2&1*2, history>>3
		t.Run(fmt.Sprint(history), func(t *testing.T) {
			runWorld(t, relays, func(w *world) {
				voters := w.foundWith(2)
				original, phone := voters[copied], w.admit(voters[0], w.newNode(), "write")
				time.Sleep(10 * time.Second)
				twin := &device{cluster: w.cluster, name: "twin", fs: original.snapshot()}
				if folder {
					twin.copyFolder()
				}
				w.devices, w.hosts[twin] = append(w.devices, twin), w.newHost()
				w.restartWith(twin)
				for began := time.Now(); time.Since(began) < 5*time.Minute; time.Sleep(5 * time.Second) {
					for _, d := range []*device{phone, voters[1-copied]} {
						if _, err := d.exec(increment); err != nil && time.Since(began) > 2*time.Minute {
							w.Fatal(d.name, "got", err, "after", time.Since(began))
						}
					}
				}
				[]*device{original, twin}[stopped].stop()
				phone.commitsWithin(3 * time.Minute)
			})
		})
	}
}

func TestAnEmptiedVoterTakesNoSeatBesideOneThatWasRolledBack(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		other := w.found(w.newNode(w.relays[0]))
		emptied := w.admit(other, w.newNode(w.relays[0]), "write,storage")
		w.awaitVoters(2, other, emptied)
		backup := other.image()
		other.commitsWithin(time.Minute)
		time.Sleep(10 * time.Second)
		emptied.empty()
		other.restore(backup)
		emptied.start()
		time.Sleep(3 * time.Minute)
		_, _ = emptied.strand().Vouch(w.Context()) // which must not help
		other.wantNoQuorum()
	})
}

// The one that stayed has proof of its disk, and every commit of their history. Only the lost disk knew of the recovery.
func TestAVoterThatHasForgottenItsSeatRevivesNoHistoryThatItLeft(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		stayer, leaver := c.devices[0], c.join("admin")
		backup := leaver.image()
		stayer.grant(leaver, "admin,storage")
		c.awaitVoters(2, c.devices...)
		stayer.killProcess()
		time.Sleep(time.Minute)
		_, err := leaver.strand().Recover(c.Context())
		c.must(err)
		leaver.mustExec(increment)
		leaver.restore(backup)
		stayer.start()
		time.Sleep(3 * time.Minute)
		leaver.wantNoQuorum()
	})
}

// Only one of the three present voters has lost anything, and the relay has lost its marks.
func TestAFormerPairForksNoStrand(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, r *relays) {
		stayer, former := c.devices[0], c.devices[1]
		old := stayer.snapshot()
		others := []*device{c.join("write,storage"), c.join("write,storage")}
		c.awaitVoters(4, c.devices...)
		c.eventually("the withdrawal", func() bool { return stayer.op(roster.Unseat(former.id.String())) == nil })
		c.awaitVoters(3, stayer, others[0], others[1])
		stayer.mustExec(increment)
		for _, d := range c.devices {
			d.crash()
		}
		former.empty()
		stayer.fs = old
		for i := range r.addresses {
			r.restart(i, false)
		}
		former.start()
		stayer.start()
		for range 5 {
			time.Sleep(time.Minute)
			stayer.wantNoQuorum()
		}
		if len(former.node.Strands()) == 0 {
			c.Fatal("the emptied device never got a ticket")
		}
	})
}
