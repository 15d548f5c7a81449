package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func carriesEntries(message []byte) bool {
	m := new(raftpb.Message)
	return proto.Unmarshal(envelopeOf(message).GetPeer().GetRaft(), m) == nil && len(m.GetEntries()) > 0
}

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
