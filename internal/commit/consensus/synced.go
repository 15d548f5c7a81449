package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
)

// These are what a device needs in order to count the voters' acknowledgements itself. Package early has the argument.

// maxOwed bounds the calls that wait for a slow disk. Any more are dropped.
const maxOwed = 64

// owing is what a member will say to others than its leader, once it has acknowledged some entries.
type owing struct {
	// synced is its latest acknowledgement, and told the latest entry for which a call has been made.
	synced, told Position
	owed         []owed
}

type owed struct {
	entry Position
	tell  func()
}

// WhenSynced calls tell once this member has acknowledged an entry, in the entry's own term. It may never, and doesn't
// if the entry is known to have committed by then. tell must not block.
func (g *Group) WhenSynced(entry Position, tell func()) {
	g.do(func() {
		if len(g.owed) < maxOwed {
			g.owed = append(g.owed, owed{entry, tell})
			g.payOwed()
		}
	})
}

// noteSynced sees each promise as it is kept. A leader acknowledges its entries to itself.
func (g *Group) noteSynced(m rpc) {
	if m.kind == raftpb.MsgAppResp && m.from == g.Seat && !m.reject {
		g.synced = Position{m.term, m.at.Index}
		g.payOwed()
	}
}

func (g *Group) payOwed() {
	g.owed = slices.DeleteFunc(g.owed, func(o owed) bool {
		if o.entry.Term < g.term || o.entry.Index <= g.commit {
			return true
		}
		if g.synced.Term != o.entry.Term || g.synced.Index < o.entry.Index {
			return false
		}
		if g.told.Before(o.entry) {
			g.told = o.entry
		}
		g.later(o.tell)
		return true
	})
}

// readIndex covers every entry that anybody can know this leader to have committed.
func (g *Group) readIndex() uint64 {
	if g.told.Term != g.term {
		return g.commit
	}
	return max(g.commit, g.told.Index)
}

// MajorityWith returns the devices of some followers' seats, if their acknowledgements and this leader's would just
// commit an entry that it has proposed. Otherwise it returns nil.
func (g *Group) MajorityWith(seats []uint64, entry Position) (followers []ids.Device) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.leading || entry.Term != g.term || entry.Index > g.last || g.changeIndex > g.Applied || len(seats) != g.voters()/2 {
		return nil
	}
	for i, seat := range seats {
		if seat == g.Seat || !g.votes(seat) || slices.Contains(seats[:i], seat) {
			return nil
		}
		followers = append(followers, g.device(seat))
	}
	return followers
}
