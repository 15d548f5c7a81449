package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func carriesEntries(message []byte) bool { return len(raftOf(message).GetEntries()) > 0 }

// Writes arrive while a voter is being removed, and only that voter can be reached with them. The leader dies before it
// has synced them, and is cloned. Its original and the removed voter later hold an election in the same term as the clone's.
func TestWritesDuringARemovalGiveAnOriginalNoBetterLog(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		original, stayer, removed := c.devices[0], c.devices[1], c.devices[2]
		var proposed, hung atomic.Bool
		original.hangWhile(&hung)
		for l := c.leader(); l != original; l = c.leader() {
			l.strand().Resign()
			time.Sleep(time.Second)
		}
		const late = 300 * time.Millisecond
		var committing atomic.Bool
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			switch {
			case proposesChangeOfSeats(message) && !committing.Load():
				proposed.Store(true)
				return oneWay, false
			case !proposed.Load() || from == to:
				return oneWay, false
			case from == stayer.id:
				return late, to == removed.id
			case to == stayer.id:
				return oneWay, from == removed.id || carriesEntries(message)
			default:
				return oneWay, from == removed.id || committing.Load()
			}
		})
		c.must(original.op(roster.Unseat(removed.id.String())))
		for !proposed.Load() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(late / 6) // for the leader to sync the removal
		hung.Store(true)
		var writing sync.WaitGroup
		for range 8 {
			writing.Go(func() { _, _ = original.exec("UPDATE t SET n = n + 100") })
			time.Sleep(late / 15)
		}
		committing.Store(true)
		time.Sleep(3 * time.Second)
		c.net.Unplug(original.id)
		image, memory := original.snapshot(), original.slate.Clone()
		removed.killProcess()
		hung.Store(false)
		writing.Wait()
		original.crash()
		original.killedAt(image, memory)

		c.net.SetFate(healthy)
		twin := original.clone()
		stayer.commitsWithin(2 * time.Minute)
		want, err := stayer.count(strand.Fresh)
		c.must(err)
		twin.killProcess()
		c.isolate(stayer)
		original.start()
		removed.start()
		removed.wantNoQuorum()
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, envelopeOf(message).GetFeed() != nil // which would show the original that its log has gone astray
		})
		time.Sleep(time.Minute)
		c.net.SetFate(healthy)
		var n int64
		c.eventually("an answer", func() bool {
			n, err = stayer.count(strand.Fresh)
			return err == nil
		})
		if n != want {
			c.Errorf("it read %d, want %d", n, want)
		}
	})
}

func raftOf(message []byte) *raftpb.Message {
	m := new(raftpb.Message)
	_ = proto.Unmarshal(envelopeOf(message).GetPeer().GetRaft(), m) // any other message stays empty
	return m
}

// removeUnheard has a leader propose a voter's removal, and perhaps commit it. Both others hold the entry, and are killed before they hear more.
func (c *cluster) removeUnheard(leader, stayer, leaver *device, commit bool) {
	for l := c.leader(); l != leader; l = c.leader() {
		l.strand().Resign()
		time.Sleep(time.Second)
	}
	var proposed atomic.Bool
	c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if proposesChangeOfSeats(message) {
			proposed.Store(true)
			return oneWay, false
		}
		return oneWay, proposed.Load() && (to != leader.id || !commit)
	})
	c.must(leader.op(roster.Unseat(leaver.id.String())))
	c.eventually("the change", proposed.Load)
	time.Sleep(5 * oneWay)
	stayer.killProcess()
	leaver.killProcess()
	c.net.SetFate(healthy)
}

// wantElectionsToLoseNothing has a stopped voter's clone and the other voter commit a write, after many terms that elect nobody.
// The original and some former voters then get every chance to fill those terms with empty entries, which would make a longer log.
func (c *cluster) wantElectionsToLoseNothing(original, stayer *device, holdElection func(elected func() bool), former ...*device) {
	const lastTerm = 9
	var reached atomic.Uint64
	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		m := raftOf(message)
		if m.GetType() == raftpb.MsgApp {
			reached.Store(m.GetTerm())
		}
		return oneWay, m.GetType() == raftpb.MsgVoteResp && m.GetTerm() < lastTerm
	})
	stayer.killProcess()
	stayer.start()
	twin := original.clone()
	stayer.commitsWithin(10 * time.Minute)
	want, err := stayer.count(strand.Fresh)
	c.must(err)
	twin.killProcess()
	stayer.killProcess()

	trueTerm := reached.Swap(0)
	c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		m := raftOf(message)
		if m.GetType() == raftpb.MsgApp {
			reached.Store(m.GetTerm())
		}
		return oneWay, m.GetType() == raftpb.MsgApp || (m.GetType() == raftpb.MsgPreVote && from != original.id)
	})
	for _, d := range former {
		d.start()
	}
	for try := 0; try < 2*lastTerm && reached.Load() < trueTerm; try++ {
		original.start()
		before := reached.Load()
		holdElection(func() bool { return reached.Load() > before })
	}
	for _, d := range former {
		d.killProcess()
	}

	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		return oneWay, envelopeOf(message).GetFeed() != nil // which would show the original that its log has gone astray
	})
	stayer.start()
	original.slateFor = nil // a reboot, so that it holds no further election before its roll call
	original.start()
	for range 10 {
		_, _ = original.count(strand.Fresh)
		time.Sleep(10 * time.Second)
	}
	c.net.SetFate(healthy)
	stayer.awaitCount(want)
	original.awaitCount(want)
}

func TestElectionsWithARemovedVoterGiveAnOriginalNoBetterLog(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		stayer, original, removed := c.devices[0], c.devices[1], c.devices[2]
		c.removeUnheard(stayer, original, removed, true)
		c.wantElectionsToLoseNothing(original, stayer, func(func() bool) {
			_, _ = original.count(strand.Fresh) // which only asks for a leader
			original.killProcess()
		}, removed)
	})
}

// The original is killed as soon as it has said that a second voter's promotion has committed, and then after each election.
func TestElectionsOfAFormerOnlyVoterGiveItNoBetterLog(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const syncTime = 5 * time.Millisecond
		original := c.devices[0]
		var slow, committed atomic.Bool
		original.inject(func(op errorfs.Op) error {
			if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(syncTime)
			}
			return nil
		})
		kill := func() {
			image, memory := original.snapshot(), original.slate.Clone()
			slow.Store(false)
			time.Sleep(2 * oneWay) // for what it has sent to arrive
			original.crash()
			original.killedAt(image, memory)
		}
		var first, promotion atomic.Uint64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			m := raftOf(message)
			if last := m.GetIndex() + uint64(len(m.GetEntries())); proposesChangeOfSeats(message) && !first.CompareAndSwap(0, last) && last > first.Load() {
				promotion.Store(last)
			}
			committed.CompareAndSwap(false, promotion.Load() > 0 && m.GetCommit() >= promotion.Load())
			return oneWay, false
		})
		slow.Store(true)
		joiner := c.join("write,storage")
		for !committed.Load() {
			time.Sleep(time.Millisecond)
		}
		c.isolate(original)
		kill()
		c.wantElectionsToLoseNothing(original, joiner, func(elected func() bool) {
			var asking sync.WaitGroup
			s := original.strand()
			slow.Store(true)
			asking.Go(func() { _ = s.Reach(c.Context()) })
			for began := time.Now(); !elected() && time.Since(began) < 3*time.Second; {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(syncTime + time.Millisecond) // for its empty entry
			kill()
			asking.Wait()
		})
	})
}

// The other two can elect nobody without the moved voter, so they can't give it a new seat either.
func TestAVoterCanBeMovedWhileAnothersRemovalIsPending(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		moved, stayer, removed := c.devices[0], c.devices[1], c.devices[2]
		c.removeUnheard(moved, stayer, removed, false)
		moved.crash()
		moved.copyFolder()
		for _, d := range c.devices {
			d.start()
		}
		stayer.commitsWithin(2 * time.Minute)
	})
}
