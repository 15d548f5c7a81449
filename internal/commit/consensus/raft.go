package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file, ballots.go, replication.go and appends.go are Raft itself, with pre-votes, learners, handovers, and changes of
// one seat at a time that count once they are applied. The rest of the package decides when to use it.
//
// It behaves as etcd's library does, whose messages it sends, and a test runs the two side by side. It is not that library
// because a host has thousands of groups, whose memory is cold at every message. See journal/own-raft.md.
//
// Whatever must outlast a crash goes through [Group.save], and whatever relies on that through [Group.promise].

const (
	// none is no seat.
	none uint64 = 0
	// abstained is a vote for nobody. No seat has this number or the one before, which etcd's library keeps for itself.
	abstained uint64 = math.MaxUint64
)

func isSeat(number uint64) bool { return number != none && number < abstained-1 }

// role is what a member is in its present term.
type role uint8

const (
	asFollower role = iota
	// A member asks asPreCandidate whether it could win the next term, before it disturbs anyone with that.
	asPreCandidate
	asCandidate
	asLeader
)

// raftState holds Raft's variables. Applied <= commit <= last, and lastTerm <= term.
type raftState struct {
	role role
	// unsaved says that the log has yet to be given the term and vote. It is false whenever the group is unlocked.
	unsaved bool
	// leader is that of the term, or none if it is unknown or has been given up.
	leader, term, vote uint64
	last               uint64 // the last index, on disk or not
	lastTerm           uint64 // of the entry there
	commit             uint64
}

func (g *Group) loadState() {
	saved := g.Log.State()
	g.raftState = raftState{
		term: saved.GetTerm(), vote: saved.GetVote(), last: saved.GetLastIndex(), lastTerm: saved.GetLastTerm(), commit: max(saved.GetCommit(), g.Applied),
	}
	if g.lastTerm > g.term {
		// The log came from a feed or a copy, so this seat has cast no vote in its last term.
		g.term, g.vote = g.lastTerm, none
	}
}

func (g *Group) isLeader() bool { return g.role == asLeader }

// end names the log's last entry.
func (g *Group) end() Position { return Position{g.lastTerm, g.last} }

// rpcTo begins a message of the present term.
func (g *Group) rpcTo(seat uint64, kind raftpb.MessageType) rpc {
	return rpc{kind: kind, to: seat, from: g.Seat, term: g.term}
}

// obey does what Raft says of a message.
func (g *Group) obey(m rpc, entries []*raftpb.Entry) {
	fromLeader := m.kind == raftpb.MsgApp || m.kind == raftpb.MsgHeartbeat
	switch {
	case m.isAnswer() && !g.isSeated(m.from): // one that has left can't depose a leader so
		return
	case m.term < g.term:
		g.correct(m, fromLeader)
		return
	case fromLeader:
		g.follow(m.term, m.from)
	case m.kind == raftpb.MsgPreVote, m.kind == raftpb.MsgPreVoteResp && !m.reject: // these name a term that has not begun
	case m.term > g.term:
		g.follow(m.term, none)
	}
	switch m.kind {
	case raftpb.MsgApp:
		g.takeAppend(m, entries)
	case raftpb.MsgHeartbeat:
		g.commitTo(m.commit)
		g.transmit(g.rpcTo(m.from, raftpb.MsgHeartbeatResp), nil)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.takeAnswer(m)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.answerCandidate(m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		g.countBallot(m)
	case raftpb.MsgTimeoutNow:
		if g.role == asFollower {
			if g.HandedOver != nil {
				g.HandedOver()
			}
			if !g.justContested() || g.contest.tries == 0 {
				g.cause = Handover
			}
			g.campaign(true)
		}
	default:
	}
}

// correct tells an outdated leader or pre-candidate of the present term. Nothing else would, if this member can't be elected.
func (g *Group) correct(m rpc, fromLeader bool) {
	if fromLeader {
		g.promise(g.rpcTo(m.from, raftpb.MsgAppResp))
	} else if m.kind == raftpb.MsgPreVote {
		refusal := g.rpcTo(m.from, raftpb.MsgPreVoteResp)
		refusal.reject = true
		g.promise(refusal)
	}
}

// follow makes this member a follower, in a term that is no earlier than its own.
func (g *Group) follow(term, leader uint64) {
	if term > g.term {
		g.beginTerm(term)
	}
	g.become(asFollower, leader)
}

func (g *Group) beginTerm(term uint64) {
	g.term, g.vote, g.unsaved = term, none, true
	g.terms, g.termBegan = g.terms+1, time.Now()
}

// become ends whatever belonged to another role or leader.
func (g *Group) become(r role, leader uint64) {
	if r == g.role && leader == g.leader {
		return
	}
	if leader != g.leader && leader != none {
		g.Logger.Info("new leader", "leader", g.device(leader).Short(), "term", g.term)
		g.endContest(leader)
	}
	led := g.isLeader()
	g.role, g.leader, g.leadership, g.held = r, leader, leadership{}, nil
	g.endTenure()
	if led && g.awake() {
		g.wanted = time.Now()
		g.lookIn(0)
	}
}

// commitTo takes an index up to which this member's log is known to be committed.
func (g *Group) commitTo(index uint64) {
	if index > g.last {
		panic("consensus: an entry that the log lacks was taken for committed")
	}
	if index > g.commit {
		g.commit = index
		g.applySoon()
	}
}
