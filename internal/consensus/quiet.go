package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/wire"
)

// A leader does occasional work without waking. It sends no heartbeats, and the message that tells a follower of the
// commit also tells it to stop its clock. The leader only looks back, to see that the work got done.
// Work that is merely slow doesn't wake it either, since that would cost ten times the messages just when they are dear.
const (
	// lookBackAfter is how long work may take before it is chased. Twice that is less than any election timeout.
	lookBackAfter  = 125 * time.Millisecond
	looksPerSecond = int(time.Second / lookBackAfter)
	// A leader that finds new work busyLooks times in a row wakes, since heartbeats then cost less than the work does.
	busyLooks = 2 * looksPerSecond
	// So does one whose work is still not done after maxLateLooks.
	maxLateLooks = 5 * looksPerSecond
)

// quiet is the work that a sleeping leader will look back on.
type quiet struct {
	looking       bool
	awaited, seen uint64 // the entry that must be everywhere by the next look, and the last entry at the look before
	busy, late    int    // looks in a row
}

// Warm tells the group that work is about to come. Unlike Wake, it gives a follower no reason to doubt its leader.
func (g *Group) Warm() {
	g.do(func() {
		if g.role.Lead == raft.None || g.isLeader() {
			g.rouse()
		}
	})
}

// WarmForReading is Warm for a read, which costs a sound leader no heartbeat unless a member lacks what is to be read.
func (g *Group) WarmForReading() {
	g.do(func() {
		switch {
		case g.role.Lead == raft.None || g.isLeader() && g.unfit():
			g.rouse()
		case g.isLeader() && !g.awake && !g.looking && !g.everyoneHas(g.last):
			g.beat()
			g.stir()
		}
	})
}

// limberUp opens a sleeping leader's circuits and brings it the followers' clocks, unless other work has.
func (g *Group) limberUp() {
	if !g.looking && g.nodesHeard(silentAfter) < g.voters() {
		g.beat()
		g.stir()
	}
}

// unfit reports whether a leader has trouble of its own, which it deals with only while awake.
func (g *Group) unfit() bool { return !g.leading || g.diskFails() }

// nudged answers a follower that wonders whether this member still leads.
func (g *Group) nudged(from ids.Device) {
	switch {
	case !g.isLeader():
		g.post(from, link.Urgent, &wire.Peer{NotLeading: true})
	case !g.awake && g.unfit():
		g.wake()
	case time.Since(g.beaten) >= heartbeatTicks*tickEvery:
		g.beat()
		g.stir()
	}
}

// stir follows work that a leader has given to Raft.
func (g *Group) stir() {
	if g.awake {
		g.wanted = time.Now()
	} else if g.flush(); !g.looking {
		g.quiet = quiet{looking: true, awaited: g.last, seen: g.last}
		g.after(lookBackAfter)
	}
}

func (g *Group) lookBack() {
	if g.busy++; g.seen == g.last {
		g.busy = 0
	}
	g.seen = g.last
	switch {
	case g.unfit() || g.nextChange() != nil || g.busy >= busyLooks:
		g.wake()
	case !g.finished():
		g.chase()
	case g.awaited != g.seen:
		g.awaited, g.late = g.seen, 0
		g.after(lookBackAfter)
	default:
		g.looking = false
	}
}

func (g *Group) finished() bool {
	return g.quorumHeard() && g.everyoneHas(g.awaited)
}

func (g *Group) everyoneHas(index uint64) bool {
	has := true
	g.node.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) { has = has && p.Match >= index })
	return has
}

// chase follows up late work. A heartbeat mends any loss, but is seldom needed while the followers' nodes are heard.
func (g *Group) chase() {
	g.late++
	if cutOff := g.nodesHeard(2*silentAfter) <= g.voters()/2; g.late >= maxLateLooks || cutOff && g.late >= looksPerSecond {
		g.wake()
		return
	}
	if doubled := g.late&(g.late-1) == 0; g.late%looksPerSecond == 0 || doubled && g.nodesHeard(lookBackAfter) < g.voters() {
		g.beat()
	}
	g.after(lookBackAfter)
}

// restAt returns the index at which a follower may stop its clock, or 0 if it must expect to hear more.
func (g *Group) restAt() uint64 {
	if g.awake || g.commit < g.last {
		return 0
	}
	return g.last
}
