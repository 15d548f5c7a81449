package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/network/wire"
)

func TestADraftTakesTheRemovalOfASeat(t *testing.T) {
	draft := check(quiet(newHistory(t).open(t, vfs.NewMem(), "/data")).Draft())
	defer draft.Release()
	before := len(draft.Config.GetSeats())
	for i, kind := range []raftpb.ConfChangeType{raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeRemoveNode} {
		change := &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(77)), Context: wire.Marshal(new(wire.SeatChange))}
		check(0, draft.Add(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: new(draft.Index + 1), Data: check(proto.Marshal(change))}))
		if seats := draft.Config.GetSeats(); len(seats) != before+1-i {
			t.Fatal("after", kind, "it has", seats)
		}
	}
}
