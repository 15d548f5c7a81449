package consensus

import (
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

// news is when a leader may hold it back.
type news struct {
	// Until promptUntil all members get it at once.
	promptUntil time.Time
	// repairing says that Raft is answering a member that may lack entries, for which an empty append is a question.
	repairing bool
	// late says that the news is being sent only since its time is up, so that it may wait to share a packet.
	late bool
	// withheld counts the members that have some held back. It is 0 outside a tenure, and the teller is due unless it is.
	withheld int
}

// heldNews is what a leader holds back from one member.
type heldNews struct {
	// unsent, unless zero, is the position of an append without entries, of the tenure's term.
	unsent Position
	// awaited says that the member has asked for news at once, in its last acknowledgement or since.
	awaited bool
}

// holdsBack reports whether an append is only news that can wait, and if so keeps it.
func (g *Group) holdsBack(p *participant, m rpc, entries []*raftpb.Entry) bool {
	prompt := len(entries) > 0 || !g.leading || g.repairing || g.changeIndex > g.Applied || p.awaited
	if prompt || g.now.Before(g.promptUntil) || !g.othersAreAMajority() {
		g.dropUnsent(p) // this one has the same commit index or a later
		return false
	}
	if g.withheld == 0 {
		g.teller.KickAt(time.Now().Add(task.OnGrid(newsHeld, beat)))
	}
	if p.unsent == (Position{}) {
		g.withheld++
	}
	p.unsent = m.at
	return true
}

func (g *Group) othersAreAMajority() bool {
	return g.countVoters(func(seat uint64) bool { return seat != g.Seat && !g.Liveness.Away(g.device(seat)) }) > g.voters()/2
}

func (g *Group) dropUnsent(p *participant) {
	if p.unsent == (Position{}) {
		return
	}
	if p.unsent, g.withheld = (Position{}), g.withheld-1; g.withheld == 0 {
		g.teller.Cancel()
	}
}

// tell sends what has been held back.
func (g *Group) tell() {
	for p := range g.seated {
		g.tellOne(p)
	}
}

func (g *Group) tellLate() {
	g.late = true
	g.tell()
	g.late = false
}

func (g *Group) tellOne(p *participant) {
	if p.unsent != (Position{}) {
		// The tenure may be ending because a later term has begun.
		g.transmit(rpc{kind: raftpb.MsgApp, to: p.seat, from: g.Seat, term: g.tenure.Term, at: p.unsent, commit: p.toldCommit}, nil)
		g.dropUnsent(p)
	}
}

// hearOfReader takes a member's word that its replica has gained a reader.
func (g *Group) hearOfReader(from ids.Device) {
	for p := range g.seated {
		if p.device == from {
			g.noteAwaited(p, true)
		}
	}
}

// noteAwaited takes what a member says of its readers.
func (g *Group) noteAwaited(p *participant, awaited bool) {
	if p.awaited = awaited; awaited {
		g.tellOne(p)
	}
}

// Announce has a leader tell every member of its commits at once, for a while.
func (g *Group) Announce() { g.do(g.announce) }

func (g *Group) announce() {
	g.promptUntil = time.Now().Add(overdue)
	g.tell()
}
