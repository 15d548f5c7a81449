package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
)

// The tests in this file pin what the simulation, or a review of the protocol, once found.

func TestFollowerLeavesASourceThatNoLongerVotes(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1] // the phone can only be following the founder
		watcher := phone.strand().Watch()
		defer watcher.Close()
		heir := c.join("admin,storage")
		c.awaitVoters(2, heir)
		heir.remove(founder)
		time.Sleep(time.Minute)
		heir.mustExec(increment)
		c.converge(1, phone)
	})
}

func TestFollowerLeavesAVoterThatSleptThroughItsRemoval(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		watcher := phone.strand().Watch()
		defer watcher.Close()
		heir, other := c.join("admin,storage"), c.join("write,storage")
		c.awaitVoters(3, heir, other)
		time.Sleep(time.Minute)
		c.isolate(founder, phone)
		heir.remove(founder)
		c.net.SetFate(healthy)
		heir.mustExec(increment)
		c.converge(1, phone)
	})
}

func TestWritesMadeWhileAJoinIsInDoubtWaitForIt(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		invitation, phone := c.devices[0].invite("write"), c.newDevice()
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, wire.Unmarshal(message, e) != nil || e.GetVerdicts() != nil
		})
		if _, err := phone.node.Join(c.Context(), invitation, "phone"); !errors.Is(err, failure.UnknownOutcome) {
			c.Fatal("a join whose verdict was lost gave", err)
		}
		c.net.SetFate(healthy)
		queued := phone.queue(increment)
		if _, err := phone.exec(increment); !errors.Is(err, failure.CatchingUp) {
			c.Fatal("a commit before the join had ended gave", err)
		}
		if w := phone.settled(queued); w.State != outbox.Committed {
			c.Fatalf("settled as %+v", w)
		}
		c.converge(1, phone)
	})
}

func TestDeviceThatMissedItsRemovalCanJoinAgain(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		time.Sleep(time.Minute)
		c.isolate(phone)
		admin.remove(phone)
		invitation := admin.invite("write")
		time.Sleep(time.Second)
		c.net.SetFate(healthy)
		_, err := phone.node.Join(c.Context(), invitation, "again")
		c.must(err)
		phone.mustExec(increment)
		c.converge(1, phone)
	})
}

func TestJoiningAgainSurvivesAnOldQueuedWrite(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		admin.remove(phone)
		c.eventually("the phone hears", phone.strand().Removed)
		c.isolate(phone)
		queued, invitation := phone.queue("UPDATE t SET pad = 1"), admin.invite("write")
		c.net.SetFate(healthy)
		_, err := phone.node.Join(c.Context(), invitation, "again")
		c.must(err)
		phone.settled(queued)
		phone.mustExec(increment)
		c.converge(1, phone)
	})
}

func TestJoiningAgainFromALaggingDonorIsNotUndone(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		time.Sleep(time.Minute)
		lagging := c.devices[2]
		c.isolate(lagging)
		admin.remove(phone)
		c.eventually("the phone hears", func() bool { _, err := phone.exec(increment); return errors.Is(err, failure.Removed) })
		invitation := admin.invite("write")
		// Only the lagging voter gives pages, and the restart forgets how far the join had got.
		phoneID := phone.id // a restart writes it again
		c.net.SetFate(func(from, to ids.Device, lane link.Lane, _ []byte) (time.Duration, bool) {
			if from == lagging.id || to == lagging.id {
				return oneWay, from != phoneID && to != phoneID
			}
			return oneWay, lane == link.Bulk
		})
		_, err := phone.node.Join(c.Context(), invitation, "again")
		c.must(err)
		phone.crash()
		phone.start()
		time.Sleep(time.Minute)
		c.net.SetFate(healthy)
		time.Sleep(time.Minute)
		phone.mustExec(increment)
		c.converge(1, phone)
	})
}

// forgeRecovery stops a device, and returns a function that tells another, in its name, of a recovery that it has signed.
func (d *device) forgeRecovery() (tell func(*device)) {
	id := d.strand().ID()
	d.stop()
	disk, err := store.Open("/data", store.Options{FS: d.fs})
	d.must(err)
	key := disk.Key()
	d.must(disk.Close())
	forged := council.New(1, 0, d.id)
	forged.Signatures = []*wire.Signature{council.Sign(key, id, forged)}
	claim := &wire.Standing{Councils: []*wire.Council{forged}, Term: 1 << council.EpochShift, Leading: true, Voting: true}
	liar, err := d.net.Connect(key, deaf{})
	d.must(err)
	d.Cleanup(func() { liar.Close() })
	return func(to *device) {
		liar.SetCircle(id, link.Circle{Peers: []ids.Device{to.id}})
		liar.Send(to.id, link.Message{Lane: link.Urgent, Data: wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Standing{Standing: claim}})})
	}
}

func TestASleeperIgnoresAnExVotersRecovery(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, exVoter, sleeper := c.devices[0], c.devices[2], c.devices[3]
		sleeper.wantCount(strand.Fresh, 0)
		sleeper.stop()
		admin.remove(exVoter)
		lieTo := exVoter.forgeRecovery()
		c.isolate(admin, c.devices[1])
		sleeper.start()
		lieTo(sleeper)
		time.Sleep(time.Second)
		c.net.SetFate(healthy)
		sleeper.mustExec(increment)
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestASleeperIgnoresAnExAdminsRecovery(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("the voters are out of reach for ", outage), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin, exAdmin, sleeper := c.devices[0], c.join("admin"), c.join("write")
				sleeper.stop()
				admin.remove(exAdmin)
				lieTo := exAdmin.forgeRecovery()
				c.isolate(c.devices[:3]...)
				sleeper.start()
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
					if time.Since(began) >= outage {
						c.net.SetFate(healthy)
					}
					lieTo(sleeper)
				}
				sleeper.mustExec(increment)
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

type deaf struct{}

func (deaf) Displaced() {}

func (deaf) Receive(ids.Device, link.Lane, []byte) {}

func TestAnOldCommitInTheFeedIsNoSignOfAQuorum(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		phone.wantCount(strand.Fresh, 0)
		c.isolate(phone)
		leader.mustExec(increment)
		time.Sleep(500 * time.Millisecond)
		others := slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })
		leader.crash()
		others[0].crash()
		time.Sleep(3 * time.Second)
		c.net.SetFate(healthy)
		c.eventually("the survivor feeds the phone", func() bool { n, _ := phone.count(strand.Stale); return n == 1 })
		if _, err := phone.exec(increment); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("long after the majority was lost, a write gave", err)
		}
	})
}

func TestANewCommitInTheFeedSparesTheProbe(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.wantCount(strand.Fresh, 0)
		time.Sleep(3 * time.Second)
		c.leader().mustExec(increment)
		time.Sleep(5 * oneWay)
		began := time.Now()
		if phone.mustExec(increment); time.Since(began) >= 6*oneWay {
			c.Fatal("a commit took", time.Since(began))
		}
	})
}
