package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// These tests show when a voter that has started again goes on, and when it waits. restart_proof_test.go shows what that buys.

func (d *device) trustDisk() { d.adapt = func(c *node.Config) { c.TrustDisk = true } }

func (d *device) mustVouch() {
	d.Helper()
	if vouched, err := d.strand().Vouch(d.Context()); !vouched || err != nil {
		d.Fatalf("vouching for %s gave %v, %v", d.name, vouched, err)
	}
}

func (d *device) seatID() uint64 {
	d.Helper()
	r, err := d.strand().Roster()
	d.must(err)
	return r.Devices.Get(d.id).Seat
}

// hangWhile restarts a device on a disk whose syncs wait for as long as a flag is set.
func (d *device) hangWhile(hung *atomic.Bool) {
	d.inject(func(op errorfs.Op) error {
		for hung.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
}

func TestWhichRestartsNeedAVoterThatIsAway(t *testing.T) {
	ways := map[string]func(*device){
		"killed":            (*device).killProcess,
		"rebooted":          (*device).crash,
		"rebooted, trusted": func(d *device) { d.crash(); d.trustDisk() },
	}
	for _, k := range []struct {
		voters, away, restarted int
		rebootWaits             bool
	}{
		{1, 0, 1, false}, {2, 0, 2, false}, {3, 0, 1, false}, {3, 0, 3, false}, {3, 1, 1, true}, {3, 1, 2, true},
		{4, 1, 1, true}, {5, 1, 1, false}, {5, 0, 5, false}, {5, 2, 1, true}, {5, 1, 4, true},
	} {
		for way, end := range ways {
			t.Run(fmt.Sprintf("%d voters, %d away, %d %s", k.voters, k.away, k.restarted, way), func(t *testing.T) {
				run(t, k.voters, 1, func(c *cluster) {
					away, restarted, phone := c.devices[:k.away], c.devices[k.away:k.away+k.restarted], c.devices[k.voters]
					for _, d := range away {
						d.killProcess()
					}
					phone.commitsWithin(time.Minute)
					for _, d := range restarted {
						end(d)
					}
					for _, d := range restarted {
						d.start()
					}
					if k.rebootWaits && way == "rebooted" {
						time.Sleep(2 * time.Minute)
						phone.wantNoQuorum()
						for _, d := range away {
							d.start()
						}
					}
					began := time.Now()
					phone.awaitFresh(1)
					t.Log("a fresh read worked after", time.Since(began))
					if time.Since(began) > 8*time.Second {
						t.Error("that is too long")
					}
					c.awaitVoters(k.voters, restarted...)
					phone.commitsWithin(time.Minute)
				})
			})
		}
	}
}

func TestAVoterThatWaitsSaysForWhomAndGoesOnAtItsOperatorsWord(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		away, rebooted, phone := c.devices[0], c.devices[1], c.devices[3]
		rebooted.crash() // so that its seat has a claim
		rebooted.start()
		c.awaitVoters(3, rebooted)
		if vouched, err := rebooted.strand().Vouch(c.Context()); vouched || err != nil {
			c.Fatal("with nothing to wait for, vouching gave", vouched, err)
		}
		away.crash()
		for range 2 { // the word is for once
			rebooted.crash()
			rebooted.start()
			time.Sleep(time.Minute)
			for _, d := range c.devices[1:] {
				_, err := d.exec(increment)
				if !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), "waits for "+away.id.Short()+" to") || !strings.Contains(err.Error(), "vouch") {
					c.Fatal(d.name, "was told:", err)
				}
			}
			if !rebooted.warnsOf("waits for "+away.id.Short()) || rebooted.warnsOf("recover") {
				c.Fatal("it warns:", rebooted.strand().Status().Warnings)
			}
			if _, err := rebooted.count(strand.Stale); err != nil {
				c.Fatal("a stale read gave", err)
			}
			rebooted.mustVouch()
			phone.mustExec(increment)
			rebooted.killProcess()
			rebooted.start()
			phone.commitsWithin(time.Minute)
		}
	})
}

func TestAVoterThatHasDeletedTheStrandHoldsUpNoRollCall(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		rebooted, host := c.devices[1], c.addHost()
		c.awaitVoters(3, c.devices...)
		c.isolate(host)
		_, err := host.node.Host().Evict(c.Context(), host.strand(), true)
		c.must(err)
		c.net.SetFate(healthy)
		rebooted.crash()
		rebooted.start()
		rebooted.commitsWithin(time.Minute)
	})
}

func TestAFullOrHungDiskHoldsUpARollCallOnlyUntilTheCallerHasANewSeat(t *testing.T) {
	for name, breakable := range map[string]func(*device) *atomic.Bool{
		"full": (*device).fillable,
		"hung": func(d *device) *atomic.Bool {
			hung := new(atomic.Bool)
			d.hangWhile(hung)
			return hung
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 5, 0, func(c *cluster) {
				rebooted, writer := c.devices[1], c.devices[2]
				broken := breakable(c.devices[4])
				writer.commitsWithin(time.Minute)
				time.Sleep(time.Minute)
				broken.Store(true)
				defer broken.Store(false)
				seat := rebooted.seatID()
				rebooted.crash()
				rebooted.start()
				began := time.Now()
				c.awaitVoters(5, rebooted)
				t.Log("it voted after", time.Since(began))
				if time.Since(began) > 15*time.Second || rebooted.seatID() == seat {
					t.Error("that is too long, or its seat is the old one")
				}
				c.devices[0].crash() // so that each commit needs it
				writer.commitsWithin(time.Minute)
			})
		})
	}
}

func TestConfirmationNeitherWaitsForUseNorWakesAStrand(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		time.Sleep(time.Minute)
		for _, d := range c.devices {
			d.crash()
		}
		var raft, all atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			all.Add(1)
			if len(envelopeOf(message).GetPeer().GetRaft()) > 0 {
				raft.Add(1)
			}
			return oneWay, false
		})
		for _, d := range c.devices {
			d.start()
		}
		time.Sleep(time.Minute)
		t.Log("messages:", all.Load())
		if raft.Load() > 0 || all.Load() > 80 {
			c.Errorf("a power cut cost an idle strand %d messages, %d of them Raft's", all.Load(), raft.Load())
		}
		c.devices[0].crash()
		c.devices[1].commitsWithin(time.Minute)
	})
}

func TestManyStrandsThatWaitForOneVoterLookForItInTurn(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const strands = 60
		founder, away, other := c.devices[0], c.newHost(node.HostQuota{}), c.newHost(node.HostQuota{})
		var all []*strand.Strand
		voting := func() bool {
			return !slices.ContainsFunc(all, func(s *strand.Strand) bool { return len(s.Status().Storage) != 3 })
		}
		for i := range strands {
			s, err := founder.node.Create(c.Context(), fmt.Sprint("t", i), node.CreateOptions{})
			c.must(err)
			for _, host := range []*device{away, other} {
				public, key, _ := ed25519.GenerateKey(nil) // never fails
				offer := roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse("storage"), Lifetime: time.Hour}
				_, err := s.Submit(c.Context(), strand.Request{Op: roster.Invite(offer)})
				c.must(err)
				c.must(founder.node.Enlist(c.Context(), host.node.HostAddress(), invite.Link{Strand: s.ID(), Name: "t", Key: key, View: s.View()}, 0))
			}
			all = append(all, s)
		}
		c.eventually("all vote", voting)
		c.isolate(away)
		founder.crash()
		founder.start()
		all = founder.node.Strands()[1:]
		time.Sleep(5 * time.Minute)
		before := c.net.Sent()
		time.Sleep(time.Minute)
		if sent := c.net.Sent() - before; sent > 15*strands {
			c.Error("a minute's wait took", sent, "messages")
		}
		c.net.SetFate(healthy)
		time.Sleep(30 * time.Second)
		if !voting() {
			c.Error("some strands have not noticed that the voter is back")
		}
	})
}

// loseTheBestLog cuts the power while only the leader has some entry. All start again on the given network, and a minute
// later the leader dies. It returns the other voters.
func (c *cluster) loseTheBestLog(network simnet.Fate) []*device {
	leader, voters, phone := c.leader(), c.devices[:3], c.devices[3]
	phone.mustExec(increment)
	time.Sleep(time.Minute)
	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		return oneWay, len(raftMessage(message).GetEntries()) > 0
	})
	ctx, cancel := context.WithTimeout(c.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := phone.strand().Submit(ctx, strand.Request{Program: phone.program("UPDATE t SET pad = 1")}); !errors.Is(err, failure.UnknownOutcome) {
		c.Fatal("the write gave", err)
	}
	for _, d := range c.devices {
		d.crash()
	}
	c.net.SetFate(network)
	for _, d := range voters {
		d.start()
	}
	time.Sleep(time.Minute)
	leader.crash()
	c.net.SetFate(healthy)
	return slices.DeleteFunc(slices.Clone(voters), func(d *device) bool { return d == leader })
}

// The others may vote only for a log as good as the leader's, so they must get it while it is there.
func TestAnIdleStrandOutlastsTheVoterThatHadTheBestLogOfARollCall(t *testing.T) {
	run(t, 3, 1, func(c *cluster) { c.loseTheBestLog(healthy)[0].awaitFresh(1) })
}

func TestVotersThatNeverGotTheBestLogGoOnAtTheirOperatorsWord(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		others := c.loseTheBestLog(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, envelopeOf(message).GetPeer() != nil
		})
		others[0].wantNoQuorum()
		for _, d := range others {
			if !d.warnsOf("`strandline vouch`") {
				c.Fatal("it warns:", d.strand().Status().Warnings)
			}
			d.mustVouch()
		}
		others[0].awaitFresh(1)
	})
}

// A leader may send entries before it has synced them. Here only a joiner gets them, and the leader then loses power.
func TestAStrandGoesOnThoughALearnerHasTheBestLog(t *testing.T) {
	for _, promoted := range []bool{false, true} {
		t.Run(fmt.Sprint("its promotion is under way: ", promoted), func(t *testing.T) {
			run(t, 2, 0, func(c *cluster) {
				leader, other := c.devices[0], c.devices[1]
				var changes atomic.Int32
				var frozen atomic.Bool
				leader.hangWhile(&frozen)
				for c.leader() != leader {
					other.strand().Resign()
					time.Sleep(time.Second)
				}
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if frozen.Load() {
						return oneWay, to == other.id || from == other.id
					}
					if to == other.id && proposesChangeOfSeats(message) {
						frozen.Store(changes.Add(1) == 2)
						return oneWay, frozen.Load() && !promoted
					}
					return oneWay, false
				})
				c.join("write,storage")
				c.eventually("the promotion", frozen.Load)
				var writing sync.WaitGroup
				writing.Go(func() { _, _ = leader.exec(increment) })
				time.Sleep(200 * time.Millisecond)
				c.net.Unplug(leader.id)
				synced := leader.snapshot()
				c.net.SetFate(healthy)
				frozen.Store(false)
				writing.Wait()
				leader.crash()
				leader.fs = synced
				leader.start()
				other.commitsWithin(time.Minute)
			})
		})
	}
}
