package consensus

import (
	"cmp"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A leader sends entries, and then the news of their commit. It looks back a beat later, and does more only if something
// is unfinished: it pings a node that is silent, and calls a member whose answer is overdue.

// leadership is what a leader keeps for as long as its Raft role lasts.
type leadership struct {
	// firstOwn is the index of its first entry.
	firstOwn uint64
	// The entries after reseatedAt were proposed under the present seats.
	reseatedAt uint64
	laggards   map[uint64]*laggard // by seat
	// committing and applying tell how long the commit index and the replica have stood still with work to do.
	committing, applying stall
	proposed             time.Time // when the last entry was
	// doubted is when a follower asked whether this member leads, until most voters' nodes have been heard.
	doubted time.Time
	// abandoned counts the tenures in a row that ended with nothing proposed. The next begins no sooner than resumeAt.
	abandoned int
	resumeAt  time.Time
	// heir is the voter that was last asked to take over, at handedOver. handingOver says that it still may.
	heir        uint64
	handingOver bool
	handedOver  time.Time
	// passAt is when a barred leader next looks for an heir.
	passAt time.Time
	// offered says when Offer last chose each voter, if that was lately.
	offered map[ids.Device]time.Time
	// heirless is since when a leader whose disk doesn't answer has found nobody to ask.
	heirless time.Time
}

// laggard is a member that lacks something, and when it was last called.
type laggard struct {
	stall
	called time.Time
}

// stall measures how long an index has not moved.
type stall struct {
	index uint64
	since time.Time
}

// lasted returns how long index has been short of goal without moving, as far as the calls so far have shown.
func (s *stall) lasted(index, goal uint64) time.Duration {
	if index >= goal {
		*s = stall{}
		return 0
	}
	if s.since.IsZero() || s.index != index {
		*s = stall{index, time.Now()}
	}
	return time.Since(s.since)
}

// stir follows work that a leader has given to Raft.
func (g *Group) stir() {
	g.active = g.now
	g.lookAt(g.active.Add(beat))
}

// restIfDone spares a leader its look back, if that would find nothing to do.
func (g *Group) restIfDone() {
	done := g.leading && g.Applied == g.last && g.abandoned == 0 && g.doubted.IsZero()
	for p := range g.seated {
		done = done && p.match == g.last
	}
	if done && !g.unsettled() && !g.Host.DiskFull() {
		g.laggards, g.committing, g.applying = nil, stall{}, stall{}
		g.stopClock()
	}
}

// prepare readies a leader for work. It looks at once at any trouble that it had put off.
func (g *Group) prepare(writing bool) {
	if g.active = g.now; !g.leading || g.laggards != nil || g.Host.DiskFull() {
		g.look()
	}
	if !writing {
		g.remind()
		return
	}
	g.reminded = g.active // the write will do that
	// A ping opens the path to a follower and fetches its clock, unless other strands' work has.
	for p := range g.others {
		if !g.absent(p.seat) {
			g.check(p.seat, overdue)
		}
	}
}

// remind sends each follower a heartbeat now and then while the strand is only read. One that has lost its disk
// learns of the strand only by being sent something.
func (g *Group) remind() {
	if time.Since(g.reminded) < timing.OutageRetry {
		return
	}
	g.reminded = time.Now()
	for p := range g.others {
		if !g.absent(p.seat) {
			g.heartbeat(p.seat)
		}
	}
}

func (g *Group) lookAsLeader() {
	if g.cutOff() || g.deserted() {
		g.stepDown()
		return
	}
	if g.checkFitness(); !g.isLeader() {
		return
	}
	g.maybeBeginTenure()
	g.arrangeSeats()
	g.callMembers()
}

// cutOff reports whether work is overdue because most voters' nodes are dead. They may still hear this one, and wait for it.
func (g *Group) cutOff() bool {
	stalled := g.committing.lasted(g.commit, g.last)
	if g.commit == g.last || time.Since(g.active) >= timing.Pursuit {
		return false
	}
	g.lookIn(beat)
	return stalled > 0 && !g.majorityLives() && stalled >= 2*overdue
}

// deserted is cutOff for a leader that has no work. It gets none, since nobody who reaches it finds a majority, and a
// follower that hears it would keep the others from electing another for ever.
func (g *Group) deserted() bool {
	if !g.stillDoubted() {
		return false
	}
	g.lookIn(beat)
	return !g.majorityLives() && time.Since(g.doubted) >= 2*overdue
}

// stillDoubted reports whether a follower's doubt stands, and ends it if most voters' nodes have been heard since just before it.
func (g *Group) stillDoubted() bool {
	heard := func(seat uint64) bool {
		return seat == g.Seat || g.doubted.Sub(g.Liveness.paths.Heard(g.device(seat))) < overdue
	}
	if !g.doubted.IsZero() && g.countVoters(heard) > g.voters()/2 {
		g.doubted = time.Time{}
	}
	return !g.doubted.IsZero()
}

// stepDown gives up the lead within the term, unless nobody else could take it.
func (g *Group) stepDown() {
	if g.countVoters(func(seat uint64) bool { return seat != g.Seat }) == 0 {
		return
	}
	g.follow(g.term, none)
	for p := range g.others {
		g.post(p.device, link.Urgent, &wire.Peer{NotLeading: true})
	}
}

// callMembers sends a heartbeat to each member that is overdue, which has Raft send whatever it lacks.
func (g *Group) callMembers() {
	goal := g.last
	if g.unsettled() {
		goal++ // every member's word is needed
	}
	waiting := map[uint64]*laggard{}
	for p := range g.others {
		if p.match >= goal {
			continue
		}
		m := g.laggards[p.seat]
		if m == nil {
			m = &laggard{called: time.Now()}
		}
		waiting[p.seat] = m
		g.callMember(p.seat, m, m.lasted(p.match, goal))
	}
	if g.laggards = waiting; len(waiting) == 0 {
		g.laggards = nil
	}
}

func (g *Group) callMember(seat uint64, m *laggard, stalled time.Duration) {
	first := g.overdueFrom(seat)
	if g.absent(seat) {
		first = timing.Pursuit
	} else if stalled < first {
		g.lookAt(g.check(seat, beat).next)
		return
	}
	if g.Liveness.working(g.device(seat), m.since) {
		g.lookIn(overdue / 2)
		return
	}
	// The pause doubles for as long as both the member and the strand stand still.
	next := func() time.Time {
		idle := min(m.called.Sub(m.since), m.called.Sub(g.active))
		return m.called.Add(min(max(first, idle), lastRecall))
	}
	if !time.Now().Before(next()) {
		m.called = time.Now()
		g.call(seat)
		if stalled >= lastRecall/2 && time.Since(g.active) >= lastRecall/2 {
			g.later(g.Host.Lonely) // a member ignores a leader that was removed while it was cut off
		}
	}
	g.lookAt(next())
}

// absent reports whether a member's node has long been gone. Such a member, like a laptop that is shut, is sent no entries
// and is seldom called. It asks by itself when it returns, and is pinged at once if a commit has to wait for it.
func (g *Group) absent(seat uint64) bool { return g.Liveness.gone(g.device(seat)) }

// call sends a member a heartbeat, unless its node is dead.
func (g *Group) call(seat uint64) {
	if node := g.check(seat, beat); !node.ping && !node.dead {
		g.heartbeat(seat)
	}
}

// heartbeat sends a member one, and reports whether the seat is in the group.
func (g *Group) heartbeat(seat uint64) (sent bool) {
	p := g.participant(seat)
	if p == nil || !p.seated {
		return false
	}
	m := g.rpcTo(seat, raftpb.MsgHeartbeat)
	m.commit = min(p.match, g.commit) // beyond that, its entries may not be the leader's
	g.transmit(m, nil)
	return true
}

// pinged answers another member, which wants to know whether this one lives and leads.
func (g *Group) pinged(from ids.Device) {
	answered := false
	if g.isLeader() {
		for p := range g.seated {
			if p.device == from && g.heartbeat(p.seat) {
				answered = true
			}
		}
	}
	if !answered {
		g.post(from, link.Urgent, &wire.Peer{NotLeading: true})
	} else if g.doubted = cmp.Or(g.doubted, time.Now()); g.stillDoubted() {
		g.lookIn(beat)
	}
}

// checkFitness passes the lead on if this member can't do the work, and takes it back from an heir that didn't come.
func (g *Group) checkFitness() {
	if g.handingOver {
		if due := g.handedOver.Add(g.overdueFrom(g.heir) / 2); time.Now().Before(due) {
			g.lookAt(due)
			return
		}
		g.handingOver = false
	}
	if time.Since(g.active) >= timing.Pursuit {
		return
	}
	hung := g.hangsAlone()
	stuck := g.applying.lasted(g.Applied, g.commit) > missedQuestions*overdue
	heirless := g.heirless
	if g.heirless = (time.Time{}); hung || stuck || g.abandoned > 1 || g.Host.DiskFull() {
		switch {
		case g.handOver():
			g.abandoned = 0
		case !heirless.IsZero() && time.Since(heirless) >= 2*overdue:
			// The disk may be holding up the members' answers too, and they would keep a leader that goes on calling them.
			g.stepDown()
		case hung || stuck:
			g.heirless = cmp.Or(heirless, time.Now())
		}
		g.lookIn(overdue / 4)
	}
	if !g.appendDeadline.IsZero() || g.Applied < g.commit {
		g.lookIn(beat)
	}
}

func (g *Group) barred(seat uint64) bool { return g.Barred != nil && g.Barred(g.device(seat)) }

// passOn is all that a barred leader does, for as long as a leader is wanted. It may not refuse to be elected:
// its log may be the only whole one in a majority, and then only it can bring an heir up to date.
func (g *Group) passOn() {
	if time.Since(g.active) >= timing.Pursuit {
		return
	}
	if !time.Now().Before(g.passAt) {
		g.passAt = time.Now().Add(beat)
		g.handOver()
	}
	g.lookAt(g.passAt)
}

// handOver asks the voter that is furthest along to lead, and reports whether there was one.
// The one that was asked before may be unable to, so only those that are short of room come after it.
func (g *Group) handOver() bool { return g.handOverTo(func(ids.Device) bool { return true }) }

func (g *Group) handOverTo(fit func(ids.Device) bool) bool {
	var heir, best uint64
	for p := range g.others {
		if !p.votes || !g.present(p.seat) || !fit(p.device) || g.barred(p.seat) {
			continue
		}
		merit := p.match + 3
		if p.seat == g.heir {
			merit = 2
		} else if g.Host.Cramped(p.device) {
			merit = 1
		}
		if merit > best {
			heir, best = p.seat, merit
		}
	}
	if heir == none {
		for p := range g.others {
			// One that is here but unfit is not called, or each answer would bring another call.
			if p.votes && !g.present(p.seat) {
				g.call(p.seat) // the answers show the next try who is here
			}
		}
		return false
	}
	g.transfer(heir)
	return true
}

// Resign passes on the leadership of a strand that is in use, and reports whether it has begun to.
func (g *Group) Resign() (begun bool) {
	g.do(func() { begun = g.isLeader() && g.awake() && g.handOver() })
	return begun
}

// ResignTo passes on the leadership to a voter that is fit for it, and reports whether it has begun to. If none has spoken
// lately it calls them, so a later try may do better. fit is asked under the group's lock.
func (g *Group) ResignTo(fit func(ids.Device) bool) (begun bool) {
	g.do(func() { begun = g.isLeader() && g.handOverTo(fit) })
	return begun
}

// Offer is ResignTo for a cause that a member can repeat at will. Writes wait for an offer that isn't taken up,
// so no voter gets two within a pause.
func (g *Group) Offer(fit func(ids.Device) bool, pause time.Duration) (begun bool) {
	g.do(func() {
		maps.DeleteFunc(g.offered, func(_ ids.Device, at time.Time) bool { return time.Since(at) >= pause })
		if !g.isLeader() || !g.handOverTo(func(d ids.Device) bool { return g.offered[d].IsZero() && fit(d) }) {
			return
		}
		if g.offered == nil {
			g.offered = map[ids.Device]time.Time{}
		}
		g.offered[g.device(g.heir)], begun = g.handedOver, true
	})
	return begun
}
