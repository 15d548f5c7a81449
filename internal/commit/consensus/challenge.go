package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A follower whose node would lead clearly faster challenges the leader, when the strand next has work. A voter that agrees
// backs it, and takes no entries for a moment, or in a busy strand its log would always be too long for it to vote for the
// challenger. That stands once a majority backs it with logs no longer than its own. So a challenge that fails costs no term,
// and one that succeeds needs nothing of the slow leader.
//
// None of this bears on safety: it only drops appends and starts an ordinary election, as Raft allows at any time.

// A large migration starts over under a new leader, and would slow that just as much. So its leader stays until payments
// are about to fail. It may send nothing for seconds, while it waits for its disk to take the pages.
const worthAnOverhaul, overhaulPause = 2 * time.Second, 2 * timing.Patience

// challenging is a member's part in moving the lead to a faster voter.
type challenging struct {
	panel *vitals.Panel
	work  vitals.Work
	// sparedUntil is how long the leader stays for anything but a severe gain. It was handed the lead for some purpose, or is amid long work.
	sparedUntil time.Time
	// overhaulUntil is how long it stays for anything but a gain of worthAnOverhaul.
	overhaulUntil time.Time
	// contest is nil unless the present leader, or the last, has been challenged.
	contest *contest
}

// contest is the challenges to one leader.
type contest struct {
	leader, term uint64
	latest       time.Time // when there last was one
	// This member has made so many, and makes no more before retryAt. The last is open until openUntil, and backers has the
	// ends of the logs of those who have backed it.
	tries              int
	retryAt, openUntil time.Time
	backers            map[uint64]Position
	// backed has those of the challengers that this member takes no entries for, until backedUntil.
	backed      map[uint64]Position
	backedUntil time.Time
}

func (g *Group) joinPanel() {
	former := g.panel
	g.panel = g.Vitals.Join(council.Devices(g.council()))
	former.Leave() // only now, so that an unchanged panel keeps its rounds
}

func (g *Group) leavePanel() {
	g.panel.Leave()
	g.panel = nil
}

// contested returns the contest of the present term, and notes that it goes on.
func (g *Group) contested(now time.Time) *contest {
	if g.contest == nil || g.contest.term != g.term {
		g.contest = &contest{leader: g.leader, term: g.term, backers: map[uint64]Position{}, backed: map[uint64]Position{}}
	}
	g.contest.latest = now
	return g.contest
}

// tookEntries follows each append. A small gain is taken only now, when the payment is on its way and needn't wait for the election.
func (g *Group) tookEntries(now time.Time, bytes int) {
	g.panel.Worked(now, g.device(g.leader), bytes)
	g.work.Add(now, bytes)
	g.challenge(now, 0)
	if g.spared(now) == 0 && g.panel.Relieves(now, g.device(g.leader), &g.work) && g.mayChallenge(now) {
		g.askForBacking(now, Short)
	}
}

// challengeIfAwaited keeps looking for a while after a device has waited in vain, since the voters take that long to compare.
// A busy strand's follower looks too: a very slow leader's next append may be seconds away.
func (g *Group) challengeIfAwaited() {
	if now := time.Now(); now.Sub(g.wanted) < timing.Search {
		g.challenge(now, 0)
		g.lookIn(2 * beat)
	} else if g.watching {
		g.challenge(now, vitals.Severe)
	}
}

// challenge is called on a follower whose strand is in use. It challenges the leader if more than the given gain is to be had.
func (g *Group) challenge(now time.Time, least time.Duration) {
	if gain := g.panel.Gain(now, g.device(g.leader)); gain > max(least, g.spared(now)) && g.mayChallenge(now) && g.panel.MayMove(now, gain) {
		g.askForBacking(now, Slow)
	}
}

// spared returns the gain that a move must exceed, for the sake of the leader's work.
func (g *Group) spared(now time.Time) time.Duration {
	switch {
	case now.Before(g.overhaulUntil):
		return worthAnOverhaul
	case now.Before(g.sparedUntil):
		return vitals.Severe
	}
	return 0
}

func (g *Group) mayChallenge(now time.Time) bool {
	if c := g.contest; c != nil && c.term == g.term && (now.Before(c.retryAt) || now.Before(c.backedUntil)) {
		return false
	}
	return g.mayLead(g.Seat) && g.Host.Fit()
}

func (g *Group) askForBacking(now time.Time, why Cause) {
	c := g.contested(now)
	c.tries, g.cause = c.tries+1, why
	c.retryAt, c.openUntil = now.Add(task.Backoff(c.tries, 2*beat, lastRecall)), now.Add(overdue)
	clear(c.backers)
	for _, seat := range g.Config.GetSeats() {
		if id := seat.GetId(); seat.GetVoting() && id != g.Seat {
			m := g.ownChallenge()
			m.NeedsLeader = g.voters() == 2 || c.tries > 1
			g.post(g.device(id), link.Urgent, &wire.Peer{Challenge: m})
		}
	}
}

// hangsAlone reports whether a leader's disk has stopped, and a majority's have not. Commits go on without it, so in a
// quiet strand no follower would challenge it. But it can show readers nothing new, and must leave unasked.
func (g *Group) hangsAlone() bool {
	if !g.appendLate(0) {
		return false
	}
	now, self := time.Now(), g.device(g.Seat)
	g.panel.Awaited(now, self)
	return g.appendLate(overdue) && g.countVoters(func(seat uint64) bool { return g.panel.Prefers(now, g.device(seat), self) }) > g.voters()/2
}

func (g *Group) mayLead(seat uint64) bool {
	return g.votes(seat) && !g.barred(seat) && !g.Host.Cramped(g.device(seat)) && (g.wantedSeats == nil || g.wantedSeats[g.device(seat)] == seat)
}

func (g *Group) ownChallenge() *wire.Challenge {
	return &wire.Challenge{Seat: g.Seat, Term: g.term, LastTerm: g.lastTerm, LastIndex: g.last}
}

// hearChallenge takes another voter's challenge, or its backing of this one's.
func (g *Group) hearChallenge(from ids.Device, m *wire.Challenge) {
	seat, now := m.GetSeat(), time.Now()
	if m.GetTerm() != g.term || g.leader == none || g.device(seat) != from || !g.votes(seat) {
		return
	}
	c, theirs := g.contested(now), Position{m.GetLastTerm(), m.GetLastIndex()}
	switch {
	case m.GetBacks():
		c.backers[seat] = theirs
		g.standIfBacked(now)
	case !g.mayLead(seat) || !g.agreesWith(now, from, theirs):
	case !g.isLeader():
		if !now.Before(c.backedUntil) {
			clear(c.backed)
		}
		c.backed[seat], c.backedUntil = theirs, now.Add(beat+2*g.Liveness.roundTrip(from))
		backing := g.ownChallenge()
		backing.Backs = true
		g.post(from, link.Urgent, &wire.Peer{Challenge: backing})
	case m.GetNeedsLeader() && !g.handingOver:
		g.transfer(seat)
	}
}

// agreesWith reports whether a challenge is worth backing. Relief is never worth waiting for a challenger to catch up.
func (g *Group) agreesWith(now time.Time, rival ids.Device, theirs Position) bool {
	leader := g.device(g.leader)
	return g.panel.Prefers(now, rival, leader) || theirs.Index >= g.commit && g.panel.MayRelieve(now, rival, leader)
}

// standIfBacked stands for election if a challenge can now win it, and no rival that this member has backed has a better right.
func (g *Group) standIfBacked(now time.Time) {
	c, own := g.contest, g.end()
	if c == nil || c.term != g.term || g.role != asFollower || !now.Before(c.openUntil) || own.Before(g.Floor) {
		return
	}
	votes := g.countVoters(func(seat uint64) bool {
		theirs, backs := c.backers[seat]
		return seat == g.Seat || (backs && !own.Before(theirs))
	})
	if votes <= g.voters()/2 {
		return
	}
	for seat, theirs := range c.backed {
		asLong := !theirs.Before(own) || !c.backers[seat].Before(own)
		if now.Before(c.backedUntil) && asLong && g.precedes(seat) {
			return
		}
	}
	g.Logger.Info("taking the lead from a slower storage device", "leader", g.device(c.leader).Short())
	g.campaign(true) // the backing has done the work of a pre-vote
	c.openUntil = time.Time{}
	g.wanted, g.former = now, c.leader
	g.awaitOutcome()
}

// holdsStill reports whether this member must take no entries from a leader, since it has backed a challenger.
func (g *Group) holdsStill(m rpc) bool {
	return g.contest != nil && g.contest.term == m.term && g.now.Before(g.contest.backedUntil)
}

// spareIfAsked spares a leader that is amid long work, and a candidate that its leader has chosen unchallenged.
func (g *Group) spareIfAsked(p *wire.Peer, m rpc) {
	if p.GetLongWork() {
		g.sparedUntil = task.Later(g.sparedUntil, time.Now().Add(overdue))
	}
	if p.GetOverhaul() {
		g.overhaulUntil = time.Now().Add(overhaulPause)
	}
	if m.kind == raftpb.MsgVote && m.chosen && !g.justContested() {
		g.sparedUntil = time.Now().Add(timing.Pursuit)
	}
}

func (g *Group) justContested() bool {
	return g.contest != nil && time.Since(g.contest.latest) < timing.Search
}

// endContest follows the election of a leader.
func (g *Group) endContest(winner uint64) {
	if g.justContested() {
		g.panel.Moved(time.Now(), g.device(winner), g.device(g.contest.leader))
	}
	g.contest, g.overhaulUntil = nil, time.Time{}
}
