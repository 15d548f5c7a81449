package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

func proposesChangeOfSeats(message []byte) bool {
	e, m := new(wire.Envelope), new(raftpb.Message)
	return wire.Unmarshal(message, e) == nil && proto.Unmarshal(e.GetPeer().GetRaft(), m) == nil &&
		slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange })
}

func TestLastOfTwoVotersGoesOnAfterForgettingThatTheOtherLeft(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		heir, leaver := c.devices[0], c.devices[1]
		var dying atomic.Bool
		heir.adapt = func(config *node.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				for dying.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
					time.Sleep(time.Millisecond)
				}
				return nil
			}))
		}
		heir.stop()
		heir.start()
		for c.leader() != heir {
			leaver.strand().Resign()
			time.Sleep(time.Second)
		}
		proposed := make(chan struct{}, 1)
		time.Sleep(time.Second)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if proposesChangeOfSeats(message) {
				task.Notify(proposed)
			}
			return oneWay, false
		})
		c.must(heir.op(roster.Unseat(leaver.id.String())))
		<-proposed
		// The power fails when the commit has been sent, and not yet synced.
		time.Sleep(2*oneWay - time.Millisecond)
		dying.Store(true)
		synced := heir.fs.CrashClone(vfs.CrashCloneCfg{})
		time.Sleep(2 * time.Millisecond)
		c.net.Unplug(heir.id)
		dying.Store(false)
		heir.crash()
		heir.fs = synced
		time.Sleep(time.Second)
		heir.start()
		leaver.mustExec(increment)
		c.converge(1, heir, leaver)
	})
}
