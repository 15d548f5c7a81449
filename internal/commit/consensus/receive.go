package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// Receive takes a message from a device that the caller knows to be a storage member. It keeps the bytes of the Raft message.
func (g *Group) Receive(from ids.Device, p *wire.Peer) {
	m, entries, ok := decodeRPC(p.GetRaft())
	isRaft := len(p.GetRaft()) > 0
	if isRaft && (!ok || !acceptable(m, entries)) {
		return
	}
	g.do(func() {
		if !isRaft && p.GetAwaited() {
			g.hearOfReader(from)
		}
		switch {
		case isRaft:
			g.spareIfAsked(p, m)
			if sender := g.participant(m.from); m.kind == raftpb.MsgAppResp && sender != nil && sender.device == from {
				g.noteAwaited(sender, p.GetAwaited())
			}
			g.repairing = m.reject || m.kind == raftpb.MsgHeartbeatResp
			g.step(from, m, entries)
			g.repairing = false
		case p.GetChallenge() != nil:
			g.hearChallenge(from, p.GetChallenge())
		case p.GetEndorse() != nil:
			g.endorse(from, p.GetEndorse())
		case p.GetPing():
			g.pinged(from)
		case p.GetNotLeading() && g.leader != none && from == g.device(g.leader):
			g.loseLeader(Vacant)
			g.look()
		case p.GetNotLeading() && g.suspect != none && from == g.device(g.suspect):
			g.suspect = none
			g.look()
		}
		if g.isLeader() && !g.halted {
			g.arrangeSeats()
		}
	})
}

func (g *Group) step(from ids.Device, m rpc, entries []*raftpb.Entry) {
	if m.to != g.Seat && m.kind == raftpb.MsgHeartbeat {
		// The leader may spend all its pings of this node on the device's old seat, and must not take it for dead.
		g.post(from, link.Urgent, new(wire.Peer))
	}
	switch sender := g.participant(m.from); {
	case m.to != g.Seat || sender != nil && sender.device != from:
		return
	case sender == nil:
		g.participants = append(g.participants, participant{seat: m.from, device: from, heard: g.now})
	default:
		sender.heard = g.now
	}
	if !g.screen(m, entries) {
		return
	}
	switch {
	case g.halted:
	case g.isLeader():
		if m.kind == raftpb.MsgAppResp && m.at.Index > g.commit {
			g.hurry(m.at.Index)
		}
		if m.kind == raftpb.MsgAppResp && m.at.Index == g.last {
			g.Liveness.answered(from, g.proposed)
			g.restIfDone()
		}
	case m.from == g.leader && m.term == g.term:
		g.heardLeader(m, entries)
		g.standIfBacked(g.word)
	case g.leader == none && g.now.Sub(g.wanted) < timing.Pursuit:
		g.lookIn(beat)
	}
}

// screen gives Raft a message, unless one of this package's own rules comes first. It reports whether the sender counts as heard.
func (g *Group) screen(m rpc, entries []*raftpb.Entry) (heard bool) {
	switch {
	case m.kind == raftpb.MsgSnap:
		// Pages travel outside Raft, from whichever peer has time. The group opens again on the new state.
		if m.at.Index > g.commit {
			g.halt(Behind, errors.New("the leader's log starts after this member's ends"))
		}
	case m.kind == raftpb.MsgHeartbeat && m.term >= g.term && m.commit > g.last:
		g.halt(Forgetful, fmt.Errorf("this member acknowledged entry %d but its log ends at %d", m.commit, g.last))
	case m.kind == raftpb.MsgApp && g.contradicts(m, entries):
		g.halt(Diverged, errors.New("the leader's log lacks commits that this member has applied"))
	case g.isLeader() && m.term == g.term && (m.kind == raftpb.MsgApp || m.kind == raftpb.MsgHeartbeat):
		g.stepDown() // a voter that was rolled back has voted twice
	case g.belowFloor(m), g.isLeaversVote(m):
	case m.kind == raftpb.MsgPreVote && g.vetoes(m), m.kind == raftpb.MsgPreVoteResp && g.yielded && !m.reject:
	case len(entries) > 0 && (len(g.unsynced) > maxUnsynced || g.Log.Backlogged() || g.holdsStill(m) || !g.Host.Takes(entries, m.commit)):
		return true // the leader sends them again when it next calls
	case m.kind == raftpb.MsgVoteResp && m.term == g.term:
		// A candidate that led on the others' votes alone, before its own term was durable, could crash, win that term again,
		// and write other entries in it. So their votes wait for the disk, as its own does.
		g.promise(m)
		return true
	default:
		g.obey(m, entries)
		return true
	}
	return false
}
