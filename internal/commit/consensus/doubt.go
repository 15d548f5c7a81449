package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/wire"
)

// ClosedLog is a log on which no group is open.
type ClosedLog interface {
	State() *wire.LogState
	Append(entries []*raftpb.Entry, hard *raftpb.HardState) error
	Sync() error
}

// Abstain readies the log of a member that may have forgotten its votes, so that it casts none up to the given term.
func Abstain(log ClosedLog, term uint64) error {
	if saved := log.State(); saved.GetTerm() > term || saved.GetTerm() == term && saved.GetVote() != none {
		return nil
	}
	if err := log.Append(nil, &raftpb.HardState{Term: &term, Vote: new(abstained)}); err != nil {
		return err
	}
	return log.Sync()
}

// belowFloor reports whether a message asks for a vote for a log that may lack commits. See [Options.Floor].
func (g *Group) belowFloor(m rpc) bool {
	asksForVote := m.kind == raftpb.MsgPreVote || m.kind == raftpb.MsgVote
	return asksForVote && m.at.Before(g.Floor)
}

// contradicts reports whether a current leader's append has another entry where this member has applied one. That takes
// a voter whose rollback nobody noticed. Raft itself would acknowledge the leader's entries as its own.
func (g *Group) contradicts(m rpc, entries []*raftpb.Entry) bool {
	theirs := m.at
	for _, e := range entries {
		if e.GetIndex() <= g.Applied {
			theirs = Position{e.GetTerm(), e.GetIndex()}
		}
	}
	if m.term < g.term || theirs.Index > g.Applied {
		return false
	}
	own, held := g.termAt(theirs.Index)
	return held && theirs.Term != 0 && own != theirs.Term
}
