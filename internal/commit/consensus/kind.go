package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/network/wire"
)

// Kind names a message for metrics. It reads only the Raft message's first field, which is its type.
func Kind(m *wire.Peer) string {
	if m.GetPing() || m.GetNotLeading() {
		return "ping"
	}
	if m.GetChallenge() != nil {
		return "challenge"
	}
	_, _, tag := protowire.ConsumeTag(m.GetRaft())
	kind, _ := protowire.ConsumeVarint(m.GetRaft()[max(tag, 0):])
	switch raftpb.MessageType(kind) {
	case raftpb.MsgApp, raftpb.MsgAppResp:
		return "append"
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return "heartbeat"
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return "vote"
	default:
		return "peer"
	}
}

// Decode returns a message's Raft message, or nil if that is malformed. Its usual numbers share its allocation, and are never nil.
func Decode(m *wire.Peer) *raftpb.Message {
	d := new(struct {
		raftpb.Message
		kind                                   raftpb.MessageType
		to, from, term, logTerm, index, commit uint64
	})
	d.Type, d.To, d.From, d.Term, d.LogTerm, d.Index, d.Commit = &d.kind, &d.to, &d.from, &d.term, &d.logTerm, &d.index, &d.commit
	if (proto.UnmarshalOptions{Merge: true}).Unmarshal(m.GetRaft(), &d.Message) != nil {
		return nil
	}
	return &d.Message
}
