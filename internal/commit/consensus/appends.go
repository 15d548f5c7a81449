package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// takeAppend makes a follower's log the same as its leader's up to the end of an append, if it is so up to the start.
// Entries beyond that stay unless one has been replaced, since the append may be an old one.
func (g *Group) takeAppend(m rpc, entries []*raftpb.Entry) {
	answer := g.rpcTo(m.from, raftpb.MsgAppResp)
	switch {
	case m.at.Index < g.commit: // so no committed entry is ever replaced
		answer.at.Index = g.commit
	case g.holds(m.at):
		answer.at.Index = m.at.Index + uint64(len(entries))
		for len(entries) > 0 && g.holds(Position{entries[0].GetTerm(), entries[0].GetIndex()}) {
			entries = entries[1:]
		}
		commit := max(g.commit, min(m.commit, answer.at.Index))
		if len(entries) > 0 {
			g.saveWith(entries, commit)
		}
		g.commitTo(commit)
	default:
		shared := g.lastUpTo(Position{m.at.Term, min(m.at.Index, g.last)})
		answer.reject, answer.at, answer.hint = true, Position{shared.Term, m.at.Index}, shared.Index
	}
	g.promise(answer)
}

func (g *Group) holds(entry Position) bool {
	term, held := g.termAt(entry.Index)
	return held && term == entry.Term
}

// termAt returns the term of an entry, if the log still has it or begins just after it.
func (g *Group) termAt(index uint64) (term uint64, held bool) {
	switch {
	case index > g.last:
		return 0, false
	case index == g.last:
		return g.lastTerm, true
	}
	term, err := g.Log.Term(index)
	return term, err == nil
}

// lastUpTo returns the last entry with no later index and no later term than another log's. The two can share none after it.
// Its term is 0 if the log doesn't reach back so far.
func (g *Group) lastUpTo(other Position) Position {
	for index := other.Index; index > 0; index-- {
		if term, held := g.termAt(index); !held || term <= other.Term {
			return Position{term, index}
		}
	}
	return Position{}
}

// eachEntry visits those from first to last.
func (g *Group) eachEntry(first, last uint64, visit func(*raftpb.Entry)) error {
	const batchBytes = 1 << 20
	for first <= last {
		entries, err := g.Log.Entries(first, last+1, batchBytes)
		if err != nil {
			return err
		}
		for _, e := range entries {
			visit(e)
		}
		first += uint64(len(entries))
	}
	return nil
}

// isAbsent tells entries that the log doesn't have from those that could not be read.
func isAbsent(err error) bool {
	return errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable)
}

func (g *Group) haltUnread(err error) { g.halt(Failed, fmt.Errorf("read the log: %w", err)) }
