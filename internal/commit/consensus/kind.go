package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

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
