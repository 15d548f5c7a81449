package consensus

import (
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/vitals"
)

// A group never ticks Raft and sends no regular heartbeats. It has one timer, which runs only while work is unfinished,
// the strand is busy, or someone is waiting for a leader. These are all its durations.
const (
	// grid is what every timer is rounded to, so that many groups share one waking.
	grid = 25 * time.Millisecond
	// beat is the unit of waiting for a node: it is pinged after a beat of silence, and again after each further one.
	// Half the round trip to it is added to all but the first.
	beat = 100 * time.Millisecond
	// overdue is how long one strand's answer may take while its node is heard, plus two round trips. The network
	// mends loss, so a strand that is sooner asked again would only lengthen the queue that it is waiting in.
	overdue = time.Second
	// lastRecall is the longest pause between a leader's calls to a member that is behind.
	lastRecall = 10 * time.Minute
)

// clock is a group's one timer.
type clock struct {
	due time.Time // zero unless the timer runs
	// active is when the group last had work, or was asked for a leader.
	active time.Time
	// reminded is when the leader last had a write to send its followers, or else sent them heartbeats for a read.
	reminded time.Time
}

// lookAt has the group look at its state no later than t.
func (g *Group) lookAt(t time.Time) {
	if g.halted || !g.due.IsZero() && !t.Before(g.due) {
		return
	}
	g.due = t
	g.looker.KickAt(time.Now().Add(task.OnGrid(max(time.Until(t), 1), grid)))
}

func (g *Group) lookIn(d time.Duration) { g.lookAt(g.now.Add(d)) }

func (g *Group) stopClock() {
	if !g.due.IsZero() {
		g.due = time.Time{}
		g.looker.Cancel()
	}
}

// look does whatever has fallen due, and sets the timer for what has not. Looking too often does no harm.
func (g *Group) look() {
	g.stopClock()
	if g.isLeader() {
		g.lookAsLeader()
	} else {
		g.lookAsFollower()
	}
}

// Wake tells the group that someone needs a leader, and has not heard from one.
func (g *Group) Wake() { g.do(g.want) }

func (g *Group) want() {
	g.active = time.Now()
	if !g.isLeader() {
		if !g.waiting() {
			g.waitingSince = g.active
		}
		g.wanted = g.active
	}
	g.panel.Awaited(g.active, g.device(g.leader))
	g.look()
}

// Warm tells the group that work is about to come. Unlike Wake, it gives a follower no reason to doubt its leader.
func (g *Group) Warm() { g.warm(true) }

// WarmForReading is Warm for a read, for which the leader needs nothing of its followers.
func (g *Group) WarmForReading() { g.warm(false) }

func (g *Group) warm(writing bool) {
	g.do(func() {
		switch {
		case g.isLeader():
			g.prepare(writing)
		case g.leader == none || g.Liveness.dead(g.device(g.leader)):
			g.want()
		case !writing || g.panel.HoldsUpWrites(g.now, g.device(g.leader)):
			g.challenge(time.Now(), vitals.Severe)
		}
	})
}

// Recall wakes a member that knows of no leader, and holds entries that it doesn't know to be committed. A crash loses
// the news of the last commit, and only a leader can tell it again.
func (g *Group) Recall() {
	g.do(func() {
		if g.leader == none && g.commit < g.last && !g.waiting() && !g.Host.DiskFull() {
			g.want()
		}
	})
}
