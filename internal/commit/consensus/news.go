package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

// Raft tells each follower of each commit in a message of its own, which is a third of all that voters exchange.
// A leader holds that back from a follower whose replica nobody is waiting for, since the next entry says as much.
// To Raft this is a slow network, so it can delay only that follower's applying. If the leader goes meanwhile, the others
// find out by electing another. Where they couldn't, nothing is held.

// News is held for newsHeld and up to a beat more, so that many strands' leaves in one packet.
const newsHeld = 2 * beat

// news is what a leader holds back.
type news struct {
	// unsent has at most one append for each member, and none with entries. It is empty outside a tenure.
	unsent []*raftpb.Message
	// awaited lists the seats that have asked for news at once, in their last acknowledgement or since.
	// Until promptUntil all get it so.
	awaited     []uint64
	promptUntil time.Time
	// repairing says that Raft is answering a member that may lack entries, for which an empty append is a question.
	repairing bool
}

// holdsBack reports whether an append is only news that can wait, and if so keeps it.
func (g *Group) holdsBack(m *raftpb.Message) bool {
	g.takeUnsent(m.GetTo()) // this one has the same commit index or a later
	prompt := len(m.GetEntries()) > 0 || !g.leading || g.repairing || g.changeIndex > g.Applied || slices.Contains(g.awaited, m.GetTo())
	if prompt || time.Now().Before(g.promptUntil) || !g.othersAreAMajority() {
		if len(g.unsent) == 0 {
			g.teller.Cancel()
		}
		return false
	}
	g.unsent = append(g.unsent, m)
	if len(g.unsent) == 1 {
		g.teller.KickAt(time.Now().Add(task.OnGrid(newsHeld, beat)))
	}
	return true
}

func (g *Group) othersAreAMajority() bool {
	return g.countVoters(func(seat uint64) bool { return seat != g.Seat && !g.Liveness.Away(g.devices[seat]) }) > g.voters()/2
}

func (g *Group) takeUnsent(seat uint64) (m *raftpb.Message) {
	if i := slices.IndexFunc(g.unsent, func(held *raftpb.Message) bool { return held.GetTo() == seat }); i >= 0 {
		m = g.unsent[i]
		g.unsent = slices.Delete(g.unsent, i, i+1)
	}
	return m
}

// tell sends what has been held back.
func (g *Group) tell() {
	for _, m := range g.unsent {
		g.transmit(m)
	}
	clear(g.unsent)
	g.unsent = g.unsent[:0]
}

// hearOfReader takes a member's word that its replica has gained a reader.
func (g *Group) hearOfReader(from ids.Device) {
	for _, seat := range g.Config.GetSeats() {
		if g.devices[seat.GetId()] == from {
			g.noteAwaited(seat.GetId(), true)
		}
	}
}

// noteAwaited takes what a member says of its readers.
func (g *Group) noteAwaited(seat uint64, awaited bool) {
	g.awaited = slices.DeleteFunc(g.awaited, func(other uint64) bool { return other == seat })
	if awaited {
		g.awaited = append(g.awaited, seat)
		if m := g.takeUnsent(seat); m != nil {
			g.transmit(m)
		}
	}
}

// Announce has a leader tell every member of its commits at once, for a while.
func (g *Group) Announce() { g.do(g.announce) }

func (g *Group) announce() {
	g.promptUntil = time.Now().Add(overdue)
	g.tell()
}
