package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// candidacy is a member's search for a leader. Voters stand in turn and not after random waits, so that the first
// needn't wait at all and no vote is split.
type candidacy struct {
	former  uint64    // the leader that was lost, if any
	lost    Cause     // and how
	standAt time.Time // zero until the search has begun
	// waitFrom is when standAt was set, and waitUnit the election time that it went by.
	waitFrom time.Time
	waitUnit time.Duration
	attempts int
	lonely   time.Time // when the host was last told, or the search began
	// queued says that the group waits for its turn among the node's elections, and standing that it has it.
	queued, standing bool
	// isolated says that no majority lived when it last looked. It doesn't stand before graceUntil.
	isolated   bool
	graceUntil time.Time
	// yielded says that the member has promised its vote to another since it last stood.
	yielded bool
	// claim is the end of the log with which it last stood.
	claim Position
	// terms counts those that have begun with no leader heard since, of which the last began at termBegan.
	terms     int
	termBegan time.Time
}

func (g *Group) seekLeader() {
	if time.Since(g.wanted) >= timing.Pursuit {
		g.endCandidacy()
		return
	}
	now := time.Now()
	if g.standAt.IsZero() {
		g.standIn(time.Duration(g.votersAhead()) * g.electionTime())
		g.lonely = now
	}
	// A round trip that was measured during a stall would otherwise put the election off for long after it.
	if unit := g.electionTime(); unit < g.waitUnit/2 {
		wait := float64(g.standAt.Sub(g.waitFrom)) * float64(unit) / float64(g.waitUnit)
		g.standAt, g.waitUnit = g.waitFrom.Add(time.Duration(wait)), unit
	}
	if now.Sub(g.lonely) >= overdue+g.electionTime() {
		g.lonely = now
		g.later(g.Host.Lonely)
	}
	g.lookAt(g.lonely.Add(overdue + g.electionTime()))
	if now.Before(g.standAt) {
		g.lookAt(g.standAt)
		return
	}
	g.leaveElections()
	if g.queued || !g.mayStand() {
		return
	}
	if g.queued = !g.Elections.enter(g.heatNow(), g.takeTurn); !g.queued {
		g.stand()
	}
}

func (g *Group) standIn(wait time.Duration) {
	g.waitFrom, g.waitUnit = time.Now(), g.electionTime()
	g.standAt = g.waitFrom.Add(wait)
}

// mayStand reports whether an election could be won now. If that may soon change, it sets the timer.
func (g *Group) mayStand() bool {
	if g.awaitsSuspect() || !g.votes(g.Seat) {
		return false
	}
	// Raft counts a vote only once it is on disk, so on a slow one standing again would only start over.
	if !g.appendDeadline.IsZero() && g.attempts+g.terms > 0 {
		g.lookIn(beat)
		return false
	}
	if due := g.termBegan.Add(g.votingTime()); time.Now().Before(due) {
		g.lookAt(due)
		return false
	}
	if !g.majorityLives() {
		g.isolated = true
		return false
	}
	return !g.asksSuspectAgain()
}

// asksSuspectAgain gives a lost leader one round trip to answer, once a majority is back. Whatever kept the others away
// may have kept it away too, and which of them is heard first is chance.
func (g *Group) asksSuspectAgain() bool {
	now := time.Now()
	if g.isolated && g.suspect != none {
		g.ping(g.suspect)
		g.graceUntil = now.Add(min(g.Liveness.roundTrip(g.device(g.suspect)), overdue) + grid)
	}
	g.isolated = false
	if now.Before(g.graceUntil) {
		g.lookAt(g.graceUntil)
		return true
	}
	return false
}

// votingTime is how long the voters' disks get for the votes of a term, before this member tries for another.
// It knows only how slow its own is, so it waits longer after each term that has elected nobody.
func (g *Group) votingTime() time.Duration {
	if g.terms <= 1 {
		return g.slowness
	}
	return g.slowness + task.Backoff(g.terms-1, overdue, maxSlowness)
}

// majorityLives reports whether most voters' nodes are not known to be dead. While they are, it keeps asking.
func (g *Group) majorityLives() bool {
	var next time.Time
	living := g.countVoters(func(seat uint64) bool {
		if seat == g.Seat || g.seconds(seat) {
			return true
		}
		node := g.check(seat, beat)
		if node.dead {
			next = node.next
		}
		return !node.dead
	})
	if living > g.voters()/2 {
		return true
	}
	g.lookAt(next)
	return false
}

func (g *Group) takeTurn() {
	ran := g.do(func() {
		g.queued, g.standing = false, true
		if g.leader == none && !g.standAt.IsZero() && !time.Now().Before(g.standAt) && !g.awaitsSuspect() {
			g.stand()
		} else {
			g.leaveElections() // someone else has stood meanwhile, or the leader is back
		}
	})
	if !ran {
		g.Elections.leave()
	}
}

func (g *Group) stand() {
	g.standing, g.yielded, g.cause = true, false, g.lost
	g.awaitOutcome()
	g.campaign(false)
}

// awaitOutcome gives an attempt its time, before the next.
func (g *Group) awaitOutcome() {
	const slowest = 4
	g.attempts++
	wait := task.Backoff(g.attempts, g.electionTime(), slowest*g.electionTime())
	g.standIn(wait + rand.N(wait))
	g.lookAt(g.standAt)
}

func (g *Group) leaveElections() {
	if g.standing {
		g.standing = false
		g.Elections.leave()
	}
}

func (g *Group) endCandidacy() {
	g.leaveElections()
	g.candidacy = candidacy{queued: g.queued}
}

// electionTime is how long a voter is given to win: two round trips, and two writes to a disk.
func (g *Group) electionTime() time.Duration {
	var longest time.Duration
	for _, seat := range g.Config.GetSeats() {
		if id := seat.GetId(); seat.GetVoting() && id != g.Seat && id != g.former {
			longest = max(longest, g.Liveness.roundTrip(g.device(id)))
		}
	}
	return beat + 2*longest
}

// votersAhead counts the voters that stand before this one. The order differs by strand and term, which shares out a
// dead server's strands. After a restart the last leader goes first, and the others leave it room.
func (g *Group) votersAhead() int {
	ledLast := g.former == none && g.role == asFollower && g.vote == g.Seat
	if g.voters() == 1 || ledLast {
		return 0
	}
	ahead := g.countVoters(func(seat uint64) bool { return seat != g.former && g.precedes(seat) })
	if g.former == none {
		ahead++
	}
	if g.Host.DiskFull() {
		ahead += g.voters()
	}
	return ahead
}

// precedes reports whether another voter's turn to stand comes before this one's.
func (g *Group) precedes(other uint64) bool {
	rank := func(seat uint64) uint64 {
		return xxh3.HashSeed(binary.BigEndian.AppendUint64(g.Strand[:], seat), g.term)
	}
	return rank(other) < rank(g.Seat)
}

// vetoes reports whether a request for a pre-vote is to be ignored, because the leader's node is heard,
// or because this member is standing too and has the better right or may have won.
func (g *Group) vetoes(m rpc) bool {
	if m.from == g.suspect {
		g.suspect = none
	}
	switch leader := g.leader; {
	case leader == none && g.awaitsSuspect():
		return true
	case g.role == asCandidate && !g.appendDeadline.IsZero():
		return true // the answer would wait for the disk too, and depose this member just as it has won
	case leader == none:
		return g.standing && g.role == asPreCandidate && m.term == g.term+1 && g.mayYetWin() &&
			g.claim == m.at && !g.precedes(m.from)
	case leader == g.Seat:
		g.heartbeat(m.from)
		return true
	case leader == m.from:
		g.loseLeader(Vacant)
	case time.Since(g.Liveness.paths.Heard(g.device(leader))) < beat+g.Liveness.pingGap(g.device(leader)):
		g.ping(leader) // the candidate may know that it no longer leads
		return true
	default:
		g.suspectLeader()
	}
	return false
}

// mayYetWin reports whether this member's candidacy is still worth holding another back for. One that keeps failing may
// need more votes than the other, as when it has not heard that a voter has left, or may reach fewer voters.
func (g *Group) mayYetWin() bool {
	const hopeful = 3
	return g.attempts <= hopeful || time.Since(g.waitFrom) < g.electionTime()
}

// answeredCandidate follows this member's answer to a request for its vote.
func (g *Group) answeredCandidate(answer rpc) {
	if answer.reject && g.leader == none && time.Since(g.wanted) >= timing.Pursuit {
		g.wanted = time.Now() // the candidate needs a leader, and can't be that itself
	}
	switch {
	case g.leader != none || time.Since(g.wanted) >= timing.Pursuit:
	case !answer.reject:
		g.yielded = true
		g.leaveElections()
		g.standIn(2 * g.electionTime())
		g.lookAt(g.standAt)
	case g.attempts == 0:
		g.standIn(0) // the candidate's log is too short, so there is no point in waiting for it
		g.lookAt(g.standAt)
	}
}
