package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A follower keeps its leader for as long as the leader's node is heard and says that it leads. It asks only while the
// strand is busy or someone is waiting, so a dead leader of an idle strand is noticed when the strand is next needed.
const (
	// busyHeat is about how many appends a second make a strand busy.
	busyHeat = 6
	// missedQuestions is how many times in a row a leader whose node is heard may fail to say whether it leads.
	missedQuestions = 4
)

// following is a follower's watch on its leader.
type following struct {
	wanted time.Time // when someone last needed a leader
	// waitingSince is when someone first did, since the leader's last word.
	waitingSince time.Time
	word         time.Time // when the leader last spoke in this group
	// questions counts those that the leader has not answered, of which the last was at questioned.
	questions  int
	questioned time.Time
	// suspect is a leader that was given up only because its node was dead, at suspected.
	suspect   uint64
	suspected time.Time
	// watching says that appends have been coming so quickly that a pause is worth a ping.
	watching bool
	// heat counts appends, each of which fades within a few seconds. It was last brought up to date at heated.
	heat   float64
	heated time.Time
}

// waiting reports whether someone has needed a leader lately, and none has spoken since.
func (g *Group) waiting() bool {
	return g.wanted.After(g.word) && time.Since(g.wanted) < timing.Pursuit
}

func (g *Group) heatNow() float64 { return g.heat * math.Exp(-g.now.Sub(g.heated).Seconds()) }

// heardLeader follows a message from the present leader.
func (g *Group) heardLeader(m rpc, entries []*raftpb.Entry) {
	now, hasEntries := g.now, len(entries) > 0
	if !hasEntries && m.kind == raftpb.MsgApp && g.commit == g.last {
		g.Liveness.answered(g.device(m.from), g.heated) // the news of the commit answers the acknowledgement
	}
	g.word, g.questions, g.suspect = now, 0, none
	g.endCandidacy()
	if hasEntries {
		g.heat, g.heated, g.active = g.heatNow()+1, now, now
		g.watching = g.heat >= busyHeat
		g.tookEntries(now, dataBytes(entries))
	} else if m.kind == raftpb.MsgHeartbeat && g.commit == g.last {
		g.watching = false // the leader lives, and has nothing to send
	}
	switch {
	case g.watching:
		g.lookIn(beat)
	case g.commit < g.last:
		g.lookIn(overdue)
	default:
		g.stopClock()
	}
}

func (g *Group) lookAsFollower() {
	if g.leader != none {
		g.challengeIfAwaited()
		g.watchLeader()
	}
	if g.leader == none {
		g.seekLeader()
	}
}

func (g *Group) watchLeader() {
	leader := g.leader
	waiting := g.waiting() || g.commit < g.last && time.Since(g.word) < timing.Pursuit
	if g.watching = g.watching && time.Since(g.word) < g.overdueFrom(leader); !waiting && !g.watching {
		return
	}
	node := g.check(leader, beat)
	if node.dead {
		g.suspectLeader()
		return
	}
	g.lookAt(node.next)
	// The other followers are needed for an election. A busy strand's also witness one another's disks.
	for p := range g.others {
		switch {
		case p.seat == leader:
		case !node.heard:
			g.check(p.seat, beat)
		case g.watching:
			g.check(p.seat, overdue)
		}
	}
	if waiting {
		g.question(leader, node.ping)
	}
}

// question asks a leader whose node lives whether it still leads, and gives it up if it never says.
func (g *Group) question(leader uint64, justPinged bool) {
	if time.Since(g.questioned) > timing.Pursuit {
		g.questions = 0
	}
	since := g.waitingSince
	if g.commit < g.last {
		since = g.word
	}
	if g.questioned.After(since) {
		since = g.questioned
	}
	if due := since.Add(g.overdueFrom(leader)); time.Now().Before(due) {
		g.lookAt(due)
		return
	}
	if g.Liveness.working(g.device(leader), since) {
		return
	}
	if g.questions >= missedQuestions {
		g.loseLeader(Silent)
		return
	}
	g.questions, g.questioned = g.questions+1, time.Now()
	if !justPinged {
		g.ping(leader)
	}
}

// suspectLeader gives up a leader whose node is silent, but keeps its place in case that returns.
func (g *Group) suspectLeader() {
	leader := g.leader
	g.loseLeader(Silent)
	g.suspect, g.suspected = leader, time.Now()
}

// awaitsSuspect reports whether the lost leader's node is back, and has yet to say whether it still leads.
// After an outage both its followers have given it up, and would otherwise elect each other.
func (g *Group) awaitsSuspect() bool {
	if g.suspect == none || !g.Liveness.paths.Heard(g.device(g.suspect)).After(g.suspected) {
		return false
	}
	node := g.check(g.suspect, beat)
	if time.Since(g.questioned) >= g.overdueFrom(g.suspect) {
		g.questions, g.questioned = g.questions+1, time.Now()
		if !node.ping {
			g.ping(g.suspect)
		}
	}
	switch {
	case g.questions > missedQuestions:
		g.suspect, g.questions = none, 0
	case node.dead:
		g.suspected = time.Now() // its questions stand, or one that is heard only now and then would be awaited for ever
	default:
		g.lookAt(node.next)
		return true
	}
	return false
}

// loseLeader forgets the leader, and wants another if anyone was relying on this one.
func (g *Group) loseLeader(how Cause) {
	if g.watching || g.commit < g.last {
		g.wanted = time.Now()
	}
	g.former, g.lost, g.watching, g.questions, g.suspect = g.leader, how, false, 0, none
	if g.role == asFollower {
		g.follow(g.term, none)
	}
}

// check judges a member's node, and pings it if that falls to this group.
func (g *Group) check(seat uint64, within time.Duration) verdict {
	v := g.Liveness.judge(g.device(seat), within)
	if v.ping {
		g.ping(seat)
	}
	return v
}

// ping sends a member something that it answers. A leader's is a heartbeat, which also mends any loss.
func (g *Group) ping(seat uint64) {
	if g.isLeader() {
		g.heartbeat(seat)
	} else {
		g.post(g.device(seat), link.Early, &wire.Peer{Ping: true})
	}
}

func (g *Group) overdueFrom(seat uint64) time.Duration {
	return overdue + 2*g.Liveness.roundTrip(g.device(seat))
}
