package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// moveAfterACrash starts a copy of a voter's folder, and returns the original, which knows nothing of that.
func (d *device) moveAfterACrash() (original *vfs.MemFS) {
	d.crash()
	original = d.snapshot()
	d.copyFolder()
	d.start()
	return original
}

// wantNoMajorityWith brings an original back beside one other voter, and fails if either comes to lead.
func (c *cluster) wantNoMajorityWith(moved *device, original *vfs.MemFS, third *device) {
	c.Helper()
	moved.crash()
	copied := moved.fs
	moved.fs = original
	c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if len(raftMessage(message).GetEntries()) > 0 {
			c.Errorf("%s leads with the original's vote", from.Short())
		}
		return oneWay, isRollCall(message)
	})
	moved.start()
	third.start()
	for range 10 {
		for _, d := range []*device{moved, third} {
			if _, err := d.exec("UPDATE t SET n = n + 10"); err == nil {
				c.Fatal("the original voted under the seat that its copy had taken")
			}
		}
	}
	moved.crash()
	c.net.SetFate(healthy)
	moved.fs = copied
	moved.start()
}

func raftMessage(message []byte) *raftpb.Message {
	m := new(raftpb.Message)
	_ = proto.Unmarshal(envelopeOf(message).GetPeer().GetRaft(), m) // what is malformed counts as empty
	return m
}

// changesSeat reports whether a message holds an entry that makes a kind of change to the group.
func changesSeat(message []byte, kind raftpb.ConfChangeType) bool {
	return slices.ContainsFunc(raftMessage(message).GetEntries(), func(e *raftpb.Entry) bool {
		change := new(raftpb.ConfChange)
		return e.GetType() == raftpb.EntryConfChange && proto.Unmarshal(e.GetData(), change) == nil && change.GetType() == kind
	})
}

func TestALearnerThatMissedItsPromotionShutsAnOriginalOut(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		moved, other, third := c.devices[0], c.devices[1], c.join("write")
		promoted := false // the network's lock guards it
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			promoted = promoted || changesSeat(message, raftpb.ConfChangeAddNode)
			return oneWay, promoted && to == third.id && envelopeOf(message).GetPeer() != nil
		})
		moved.grant(third, "write,storage")
		c.awaitVoters(3, moved, other)
		moved.mustExec("UPDATE t SET pad = 1")
		time.Sleep(5 * time.Second)
		if third.strand().Admission().Replica.State().Seat(third.strand().Membership().GetSeat()).GetVoting() {
			c.Fatal("the learner has its promotion")
		}
		original := moved.moveAfterACrash()
		other.awaitCount(0)
		other.mustExec(increment)
		other.crash()
		third.crash()
		c.wantNoMajorityWith(moved, original, third)
		other.start()
		third.awaitCount(1)
	})
}

func TestAVoterThatIsPromotedAfterAClaimShutsTheOriginalOut(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		moved, other, third := c.devices[0], c.devices[1], c.join("write")
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, to == third.id && envelopeOf(message).GetPeer() != nil
		})
		moved.grant(third, "write,storage")
		time.Sleep(time.Minute) // it stays a learner
		original := moved.moveAfterACrash()
		moved.awaitCount(0)
		c.net.SetFate(healthy)
		c.awaitVoters(3, c.devices...)
		other.mustExec("UPDATE t SET pad = 1")
		time.Sleep(time.Minute)
		third.crash()
		other.mustExec(increment)
		other.crash()
		c.wantNoMajorityWith(moved, original, third)
		other.start()
		third.awaitCount(1)
	})
}

// An original that was paused while it led is in the same term as a voter that has missed the next election.
func TestAnOustedLeaderConfirmsNoRead(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		original := c.leader()
		other, lagging := c.followers(original)[0], c.followers(original)[1]
		original.mustExec("UPDATE t SET pad = 1")
		time.Sleep(5 * time.Second)
		original.node.Suspend()
		replug := c.net.Detach(original.id)
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, to == lagging.id && envelopeOf(message).GetPeer() != nil
		})
		twin := &device{cluster: c, name: "copy", fs: original.snapshot(), adapt: original.adapt}
		twin.copyFolder()
		other.moveAfterACrash() // so that no sounder majority can give the twin a new seat
		twin.start()
		other.awaitCount(0)
		other.mustExec(increment)
		twin.crash()
		other.crash()
		replug()
		original.node.Resume()
		if n, err := original.count(strand.Fresh); err == nil {
			c.Fatal("a fresh read gave", n)
		}
	})
}

// An original stops once it hears of the claim. Until then it is up to the others to ignore it.
func TestAVoterDoesNotAnswerAnOriginalThatHasNotHeardOfTheClaim(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		moved, other := c.devices[0], c.devices[1]
		memory := moved.slate.Clone()
		original := moved.moveAfterACrash()
		other.awaitCount(0)
		other.mustExec(increment)
		moved.crash()
		time.Sleep(time.Minute)
		var asked atomic.Bool
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			kind := raftMessage(message).GetType()
			if asked.CompareAndSwap(false, from == moved.id && kind == raftpb.MsgPreVote); kind == raftpb.MsgPreVoteResp && from == other.id {
				c.Error("the other voter weighed the original's candidacy")
			}
			return oneWay, isRollCall(message) || from == other.id && envelopeOf(message).GetPeer() != nil
		})
		moved.killedAt(original, memory)
		moved.start()
		if moved.wantNoQuorum(); !asked.Load() {
			c.Fatal("the original never stood")
		}
	})
}
