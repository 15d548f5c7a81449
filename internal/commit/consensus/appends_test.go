package consensus

import (
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/wire"
)

func TestAnAppendWhoseEntriesDoNotFollowOneAnotherIsDropped(t *testing.T) {
	for _, c := range []struct {
		after   Position
		entries []Position
		sound   bool
	}{
		{Position{2, 5}, nil, true},
		{Position{2, 5}, []Position{{2, 6}, {3, 7}}, true},
		{Position{2, 5}, []Position{{2, 6}, {2, math.MaxUint64}}, false},
		{Position{2, 5}, []Position{{2, 5}}, false},
		{Position{2, 5}, []Position{{1, 6}}, false},
		{Position{2, 5}, []Position{{4, 6}}, false},
		{Position{2, math.MaxUint64}, []Position{{2, 0}}, false},
	} {
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), Term: new(uint64(3)), LogTerm: &c.after.Term, Index: &c.after.Index}
		for _, e := range c.entries {
			m.Entries = append(m.Entries, &raftpb.Entry{Term: &e.Term, Index: &e.Index})
		}
		if head, entries, ok := decodeRPC(wire.Append(nil, m)); !ok || acceptable(head, entries) != c.sound {
			t.Errorf("%+v", c)
		}
	}
}
