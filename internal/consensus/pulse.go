package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/task"
)

const (
	tickEvery      = 25 * time.Millisecond
	ticksPerSecond = int(time.Second / tickEvery)
	heartbeatTicks = 3
	electionTicks  = 16 // Raft draws a timeout of 400 to 800 ms

	// restAfter is how long a leader stays awake with nothing to do.
	restAfter = 1500 * time.Millisecond
	// patience is how long a member looks for a leader after it was last wanted.
	patience = 15 * time.Second
	// A leader that went idle without a member calls it again after firstRecall, doubling up to lastRecall.
	firstRecall, lastRecall = 2 * time.Second, 10 * time.Minute

	// Leadership moves to a voter whose relay is under half as far, less nearerBy, for nearerFor.
	nearerBy, nearerFor = 30 * time.Millisecond, 30 * time.Second
)

// pulse is the state of a group's clock, which runs only while someone needs the strand.
type pulse struct {
	timer   *time.Timer
	awake   bool
	wanted  time.Time // when the group was last needed
	ticks   int       // since it woke
	beaten  time.Time // when it last sent a heartbeat out of turn
	recalls int
	// rival is a voter that has been much better connected than this leader since rivalSince.
	rival      uint64
	rivalSince time.Time
	quiet
	vigil
}

// Wake tells the group that someone needs a leader, and has not heard from one.
func (g *Group) Wake() { g.do(g.rouse) }

func (g *Group) rouse() {
	if g.isLeader() && !g.awake && !g.unfit() {
		g.limberUp() // if it is slow, it would be slower awake
		return
	}
	asleep := !g.awake
	g.wake()
	switch {
	case !asleep || g.isLeader():
	case g.role.Lead != raft.None:
		if !g.nodeHeard(g.role.Lead, nudgeTicks*tickEvery) {
			g.nudge()
		}
	case g.voters() == 1 || g.node.BasicStatus().GetVote() == g.Seat:
		// After a restart the last leader stands at once. The others wait their turn, so no vote is split.
		_ = g.node.Campaign() // a learner is ignored
	}
}

func (g *Group) wake() {
	g.wanted = time.Now()
	if !g.awake {
		g.awake, g.looking, g.ticks, g.vigil = true, false, 0, vigil{}
		g.after(tickEvery)
		if g.isLeader() {
			g.beat()
		}
	}
}

// beat makes a leader send its heartbeat now. Ticks would do that too, but bring Raft's check of the quorum nearer.
func (g *Group) beat() {
	g.beaten = time.Now()
	_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) // a local message can't fail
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
	switch {
	case g.awake:
		g.after(tickEvery)
		if g.ticks++; g.isLeader() {
			g.tickLeader()
		} else {
			g.tickFollower()
		}
	case !g.isLeader():
	case g.looking:
		g.lookBack()
	default:
		g.wake() // to recall a member
	}
}

func (g *Group) tickLeader() {
	if g.ticks%g.slowdown() == 0 {
		g.node.Tick()
	}
	if g.flush(); !g.isLeader() {
		return
	}
	// A failed hand-over leaves no tenure, and a stuck disk can't begin another.
	if g.diskFails() && g.node.BasicStatus().LeadTransferee == raft.None && g.handOver() {
		return
	}
	g.maybeBeginTenure()
	g.arrangeSeats()
	if g.leading && time.Since(g.wanted) > restAfter && g.Applied == g.last {
		g.rest()
	}
}

// slowdown says how many times slower a leader's clock runs, and with it both its heartbeats and Raft's count of who
// has answered them.
func (g *Group) slowdown() int {
	majority := g.voters()/2 + 1
	answered := g.countVoters(func(seat uint64) bool { return g.seatHeard(seat, nudgeTicks*tickEvery) })
	opening := g.ticks <= 2*ticksPerSecond && !g.quorumHeard()
	switch {
	case g.node.BasicStatus().LeadTransferee != raft.None:
		return 1
	case g.ticks >= nudgeTicks && answered < majority && (opening || g.nodesHeard(electionTicks*tickEvery) >= majority):
		return 8 // its circuits are yet to open, or the answers are in a queue
	case g.countVoters(g.talksElsewhere) == g.voters():
		return 4 // other strands' messages show the followers that this node lives
	default:
		return 1
	}
}

func (g *Group) diskFails() bool {
	return !g.appendDeadline.IsZero() && time.Now().After(g.appendDeadline) || g.Host.DiskFull()
}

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
