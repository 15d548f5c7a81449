package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	tickEvery      = 25 * time.Millisecond
	heartbeatTicks = 3
	electionTicks  = 16 // Raft draws a timeout of 400 to 800 ms
	// After this many ticks with no leader, every other tick is skipped, then three in four, so that slow links can elect.
	slowDownTicks = 80

	// restAfter is how long a leader stays awake with nothing to do.
	restAfter = 1500 * time.Millisecond
	// patience is how long a member looks for a leader after it was last wanted.
	patience = 15 * time.Second
	// nudgeAfter is when a follower asks after its leader, in time to avoid an election if it only missed the word to rest.
	nudgeAfter = 200 * time.Millisecond
	// silentAfter is when a member counts as away.
	silentAfter = time.Second
	// A leader that went idle without a member calls it again after firstRecall, doubling up to lastRecall.
	firstRecall, lastRecall = 2 * time.Second, 10 * time.Minute

	// Leadership moves to a voter whose relay is under half as far, less nearerBy, for nearerFor.
	nearerBy, nearerFor = 30 * time.Millisecond, 30 * time.Second
)

// pulse is the state of a group's clock, which runs only while someone needs the strand.
type pulse struct {
	timer      *time.Timer
	awake      bool
	wanted     time.Time // when the group was last needed
	ticks      int       // since it woke
	leaderless int       // ticks
	recalls    int
	// rival is a voter that has been much better connected than this leader since rivalSince.
	rival      uint64
	rivalSince time.Time
	quiet
}

// Wake tells the group that someone needs a leader, and has not heard from one.
func (g *Group) Wake() { g.do(g.rouse) }

func (g *Group) rouse() {
	asleep := !g.awake
	g.wake()
	switch {
	case !asleep || g.isLeader():
	case g.role.Lead != raft.None:
		g.nudge()
	case g.voters() == 1 || g.node.BasicStatus().GetVote() == g.Seat:
		// After a restart the last leader stands at once. The others wait their turn, so no vote is split.
		_ = g.node.Campaign() // a learner is ignored
	}
}

func (g *Group) nudge() { g.Host.Send(g.devices[g.role.Lead], link.Early, &wire.Peer{Nudge: true}) }

func (g *Group) wake() {
	g.wanted = time.Now()
	if !g.awake {
		g.awake, g.looking, g.ticks, g.leaderless = true, false, 0, 0
		g.after(tickEvery)
		if g.isLeader() {
			g.beat()
		}
	}
}

// beat makes a leader send its heartbeat now.
func (g *Group) beat() {
	for range heartbeatTicks {
		g.node.Tick()
	}
}

func (g *Group) after(d time.Duration) {
	if g.timer == nil {
		g.timer = time.AfterFunc(d, func() { g.do(g.tick) })
	} else {
		g.timer.Reset(d)
	}
}

func (g *Group) sleep() {
	g.awake, g.looking = false, false
	if g.timer != nil {
		g.timer.Stop()
	}
}

func (g *Group) roleChanged() {
	if g.isLeader() {
		g.wake()
	}
}

func (g *Group) tick() {
	if !g.awake {
		if g.isLeader() {
			g.lookBack()
		}
		return
	}
	g.after(tickEvery)
	g.ticks++
	if g.isLeader() {
		g.tickLeader()
	} else {
		g.tickFollower()
	}
}

const ticksPerSecond = int(time.Second / tickEvery)

func (g *Group) tickFollower() {
	silence := time.Since(g.heard[g.role.Lead])
	if silence >= nudgeAfter && silence < nudgeAfter+2*tickEvery && g.role.Lead != raft.None {
		g.nudge()
	}
	if silence < silentAfter {
		g.leaderless = 0
	} else if g.leaderless++; g.leaderless%ticksPerSecond == 0 {
		g.Host.Lonely()
	}
	if g.ticks > 2*ticksPerSecond && g.ticks%ticksPerSecond == 0 {
		g.greet()
	}
	if g.ticks%(1<<min(g.leaderless/slowDownTicks, 2)) == 0 {
		g.node.Tick()
	}
	if time.Since(g.wanted) > patience {
		g.sleep()
	}
}

// greet keeps a busy strand's followers connected, ready to elect, and witnesses to one another's disks.
func (g *Group) greet() {
	for _, seat := range g.Config.GetSeats() {
		if id := seat.GetId(); id != g.Seat && id != g.role.Lead {
			g.Host.Send(g.devices[id], link.Urgent, new(wire.Peer))
		}
	}
}

func (g *Group) tickLeader() {
	// A leader that has just woken needs time to open its circuits before Raft counts who has answered.
	if g.ticks > 2*ticksPerSecond || g.ticks < electionTicks/2 || g.quorumHeard() {
		g.node.Tick()
	} else if g.ticks%4 == 0 {
		g.node.Tick()
	}
	if g.flush(); !g.isLeader() {
		return
	}
	hung := !g.appendDeadline.IsZero() && time.Now().After(g.appendDeadline)
	// A failed hand-over leaves no tenure, and a stuck disk can't begin another.
	if (hung || g.Host.DiskFull()) && g.node.BasicStatus().LeadTransferee == raft.None && g.handOver() {
		return
	}
	g.maybeBeginTenure()
	g.arrangeSeats()
	if g.leading && time.Since(g.wanted) > restAfter && g.Applied == g.last && len(g.pending) == 0 {
		g.rest()
	}
}

func (g *Group) present(seat uint64) bool {
	return seat == g.Seat || time.Since(g.heard[seat]) < silentAfter
}

func (g *Group) quorumHeard() bool { return g.presentVoters(raft.None) > g.voters()/2 }

// rest stops the leader's clock, unless a member is still catching up, and tells the followers to stop theirs.
func (g *Group) rest() {
	var catchingUp, absent bool
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.Match < g.last {
			catchingUp, absent = catchingUp || g.present(id) && p.State == tracker.StateReplicate, true
		}
	})
	if catchingUp && time.Since(g.wanted) < patience {
		return
	}
	g.sleep()
	g.beat()
	if absent || g.nextChange() != nil {
		g.recalls++
		g.after(task.Backoff(g.recalls, firstRecall, lastRecall))
	} else {
		g.recalls = 0
	}
}

func (g *Group) beforeStep(m *raftpb.Message) {
	if kind := m.GetType(); g.awake || kind != raftpb.MsgPreVote && kind != raftpb.MsgVote {
		return
	}
	if g.isLeader() {
		g.wake()
	} else {
		_ = g.node.ForgetLeader() // a stopped clock would hold the old leader's lease for ever
	}
}

func (g *Group) afterStep(m *raftpb.Message, restAt uint64) {
	if g.halted || g.isLeader() || m.GetFrom() != g.role.Lead || m.GetTerm() != g.term {
		return
	}
	switch {
	case restAt == 0 && (m.GetType() == raftpb.MsgHeartbeat || len(m.GetEntries()) > 0):
		g.wake()
	case restAt == 0:
	case restAt == g.commit:
		g.sleep()
	case !g.Host.DiskFull():
		g.nudge()
	}
}

// handOver asks the voter that is furthest along to lead, and reports whether there was one.
func (g *Group) handOver() bool {
	var heir, match uint64
	g.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if id != g.Seat && kind == raft.ProgressTypePeer && g.present(id) && p.Match > match {
			heir, match = id, p.Match
		}
	})
	if heir == raft.None {
		return false
	}
	g.transfer(heir)
	return true
}

// compareDistance passes leadership to a voter that has been much better connected for a while.
func (g *Group) compareDistance(seat uint64, theirs time.Duration) {
	switch better := theirs > 0 && 2*theirs+nearerBy < g.Host.Distance() && council.Has(g.council(), g.devices[seat]); {
	case !g.leading || !better && seat == g.rival:
		g.rival = raft.None
	case !better:
	case g.rival == raft.None || !g.present(g.rival):
		g.rival, g.rivalSince = seat, time.Now()
	case seat == g.rival && time.Since(g.rivalSince) > nearerFor && g.caughtUp(seat):
		g.rival = raft.None
		g.transfer(seat)
	}
}

func (g *Group) transfer(heir uint64) {
	g.wake()
	g.node.TransferLeader(heir)
	g.endTenure()
}

// Resign passes a busy strand's leadership on before a shutdown, and reports whether it has begun to.
func (g *Group) Resign() (begun bool) {
	g.do(func() { begun = g.isLeader() && g.handOver() })
	return begun
}
