package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/wire"
)

// A follower judges its leader by whether the leader's node is heard, in any strand. While it is, the group's own
// messages are only queued, and an election would lengthen the queue. A node that no longer leads says so when nudged.
const (
	// nudgeTicks is when a follower asks after a silent node, in time to avoid an election if it only missed the word to rest.
	nudgeTicks = electionTicks / 2
	// vouchTicks is how long a node's other messages stand in for the group's own.
	vouchTicks = 5 * ticksPerSecond
	// After this many ticks with no leader, every other tick is skipped, then three in four, so that slow links can elect.
	slowDownTicks = 80
)

// vigil is a follower's watch on its leader. It counts ticks, which a follower that is itself starved has fewer of.
type vigil struct {
	looked     time.Time // at the last tick
	silent     int       // since the leader's node was heard
	unheard    int       // since the leader spoke in this group
	leaderless int
}

func (g *Group) tickFollower() {
	led := g.watchLeader()
	if led && g.silent < ticksPerSecond {
		g.leaderless = 0
	} else if g.leaderless++; g.leaderless%ticksPerSecond == 0 {
		g.later(g.Host.Lonely)
	}
	if g.ticks > 2*ticksPerSecond && g.ticks%ticksPerSecond == 0 && g.unheard < ticksPerSecond {
		g.greet()
	}
	// Raft's clock can't be set back, so it is given a silence only once that is long enough to matter.
	switch {
	case led && g.silent < electionTicks:
	case led && g.silent == electionTicks:
		for range electionTicks {
			g.node.Tick()
		}
	case g.ticks%(1<<min(g.leaderless/slowDownTicks, 2)) == 0:
		g.node.Tick()
	}
	if time.Since(g.wanted) > patience {
		g.sleep()
	}
}

// watchLeader counts one tick, and reports whether there is a leader to watch.
func (g *Group) watchLeader() bool {
	if g.role.Lead == raft.None {
		return false
	}
	if word := g.Host.Heard(g.devices[g.role.Lead]); !word.Before(g.looked) && g.unheard < vouchTicks {
		g.silent = 0
	}
	g.looked = time.Now()
	g.silent++
	g.unheard++
	if g.silent == nudgeTicks || g.unheard%ticksPerSecond == 0 {
		g.nudge()
	}
	return true
}

func (g *Group) nudge() { g.post(g.devices[g.role.Lead], link.Early, &wire.Peer{Nudge: true}) }

// greet keeps a busy strand's followers connected, ready to elect, and witnesses to one another's disks.
func (g *Group) greet() {
	for _, seat := range g.Config.GetSeats() {
		if id := seat.GetId(); id != g.Seat && id != g.role.Lead {
			g.post(g.devices[id], link.Urgent, new(wire.Peer))
		}
	}
}

// beforeStep decides whether a request for a vote is to be heeded. A stopped clock would hold the leader's lease for ever.
func (g *Group) beforeStep(m *raftpb.Message) {
	switch kind := m.GetType(); {
	case kind != raftpb.MsgPreVote && kind != raftpb.MsgVote:
	case m.GetFrom() == g.role.Lead:
		_ = g.node.ForgetLeader() // it can't fail
	case g.isLeader():
		g.nudged(g.devices[m.GetFrom()])
	case g.awake:
	case g.role.Lead != raft.None && g.nodeHeard(g.role.Lead, electionTicks*tickEvery):
		g.wake()
	default:
		_ = g.node.ForgetLeader()
	}
}

// afterStep starts or stops a follower's clock, as its leader says.
func (g *Group) afterStep(m *raftpb.Message, restAt uint64) {
	if g.halted || g.isLeader() || m.GetFrom() != g.role.Lead || m.GetTerm() != g.term {
		return
	}
	g.vigil = vigil{}
	switch {
	case restAt == 0 && (m.GetType() == raftpb.MsgHeartbeat || len(m.GetEntries()) > 0):
		if !g.awake {
			defer g.after(lookBackAfter) // the word to rest mostly comes by then, and saves the ticks
		}
		g.wake()
	case restAt == 0:
	case restAt == g.commit:
		g.sleep()
	case !g.Host.DiskFull():
		g.nudge()
	}
}
