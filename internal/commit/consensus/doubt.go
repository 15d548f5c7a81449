package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/wire"
)

// abstained is a vote for nobody: no member has this id.
const abstained = raft.LocalAppendThread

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
func (g *Group) belowFloor(m *raftpb.Message) bool {
	asksForVote := m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgVote
	return asksForVote && Position{m.GetLogTerm(), m.GetIndex()}.Before(g.Floor)
}

// contradicts reports whether a current leader's append has another entry where this member has applied one. That takes
// a voter whose rollback nobody noticed. Raft itself would acknowledge the leader's entries as its own.
func (g *Group) contradicts(m *raftpb.Message) bool {
	theirs := Position{m.GetLogTerm(), m.GetIndex()}
	for _, e := range m.GetEntries() {
		if e.GetIndex() <= g.Applied {
			theirs = Position{e.GetTerm(), e.GetIndex()}
		}
	}
	if m.GetTerm() < g.term || theirs.Index > g.Applied {
		return false
	}
	own, err := g.Log.Term(theirs.Index)
	return err == nil && theirs.Term != 0 && own != theirs.Term
}
