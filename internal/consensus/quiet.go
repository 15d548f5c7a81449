package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader does occasional work without waking. It sends no heartbeats, and the message that tells a follower of the
// commit also tells it to stop its clock. The leader only looks back once, to see that the work got done.
const (
	// lookBackAfter is how long work may take before the leader wakes. Twice that is less than any election timeout.
	lookBackAfter = 125 * time.Millisecond
	// A leader that finds new work busyLooks times in a row wakes, since heartbeats then cost less than the work does.
	busyLooks = 16
)

// quiet is the work that a sleeping leader will look back on.
type quiet struct {
	looking      bool
	index, round uint64 // the last entry and round of reads when the timer was set
	looks        int
}

// Warm tells the group that work is about to come. Unlike Wake, it gives no reason to doubt the leader.
func (g *Group) Warm() {
	g.do(func() {
		switch {
		case g.role.Lead == raft.None || g.isLeader() && (!g.leading || g.Host.DiskFull()):
			g.rouse()
		case g.isLeader() && !g.awake && !g.looking && !g.Host.InTouch():
			g.beat() // which opens circuits, and brings the followers' clocks
			g.stir()
		}
	})
}

// stir follows work that a leader has given to Raft.
func (g *Group) stir() {
	if g.awake {
		g.wanted = time.Now()
	} else if g.flush(); !g.looking {
		g.quiet = quiet{}
		g.lookLater()
	}
}

func (g *Group) lookLater() {
	g.looking, g.index, g.round = true, g.last, g.lastRound()
	g.after(lookBackAfter)
}

// lookBack wakes a leader whose work is overdue or never lets up, or which has a member to recall.
func (g *Group) lookBack() {
	g.looks++
	switch {
	case !g.finished() || g.looks >= busyLooks:
		g.wake()
	case g.last > g.index || g.lastRound() > g.round:
		g.lookLater()
	default:
		g.looking = false
	}
}

func (g *Group) finished() bool {
	done := g.looking && g.leading && g.quorumHeard() && g.nextChange() == nil && (len(g.pending) == 0 || g.pending[0].round > g.round)
	g.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) { done = done && p.Match >= g.index })
	return done
}

// restAt returns the index at which a follower may stop its clock, or 0 if it must expect to hear more.
func (g *Group) restAt() uint64 {
	if g.awake || g.commit < g.last {
		return 0
	}
	return g.last
}
