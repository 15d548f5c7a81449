package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/link"
)

// transmit chooses how one of Raft's messages travels, and drops it if nobody needs it.
func (g *Group) transmit(m rpc, entries []*raftpb.Entry) {
	p := g.participant(m.to)
	if p == nil || g.belowFloor(m) {
		return
	}
	out := Message{To: p.device, Lane: link.Urgent}
	if m.kind != raftpb.MsgApp && m.kind != raftpb.MsgAppResp {
		out.Deadline = g.expiry(p.device)
	}
	switch m.kind {
	case raftpb.MsgApp:
		if g.absent(m.to) {
			return // it is called later, and then sent what it lacks
		}
		// The news of a commit has no answer on which the network's acknowledgement could ride.
		out.Lane, out.Unhurried = link.Steady, len(entries) == 0 && g.commit == g.last && g.leading
		if out.MayWait = g.late; len(entries) > 0 {
			out.After = Position{m.term, m.at.Index}
		}
	case raftpb.MsgHeartbeat:
		out.Lane = link.Early
	case raftpb.MsgAppResp:
		// Raft answers the news of each commit with the acknowledgement that it has already sent.
		// If that one was lost, the leader sends a heartbeat. One of no index is something else: it deposes an outdated leader.
		if !m.reject && m.at.Index > 0 && g.acknowledged == (Position{m.term, m.at.Index}) {
			return
		}
		if g.acknowledged = (Position{}); !m.reject {
			g.acknowledged = Position{m.term, m.at.Index}
		}
	case raftpb.MsgHeartbeatResp:
		g.acknowledged = Position{}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.answeredCandidate(m)
	case raftpb.MsgPreVote:
		g.claim, out.Lane = m.at, link.Early
	default:
	}
	g.decide(effect{message: out, rpc: m, entries: entries})
}
