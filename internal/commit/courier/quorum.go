package courier

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Why a confirmed round gives a read index
//
// Say that a read began before a round was sent, and that leader L of term T answered it with commit index c, having
// applied an entry of its own term. Then c covers whatever was committed in T or before. A commit in a later term needs
// a leader of a later term, so it is enough to show that none had been elected when the read began.
//
// If some had, take the one with the lowest term. L changes one voter at a time, and proposes a change only once it has
// applied the one before. So that leader was elected by a majority of the voters that L had applied when it answered, or
// of a set one change away, and any such majority meets every majority of L's voters. But a majority of L's voters
// answered after the read began with terms of at most T, and a voter's term never falls.
//
// That is Raft's own ReadIndex, with the device counting the answers in place of the leader. It counts them by the Raft
// ids that L lists, because an old copy of a device may still run under an id that has been replaced. It also wants
// a majority of the council that it knows by signature, so that an ex-voter can't name itself the only voter.
// A term does fall if a disk is rolled back, so the device also leaves out any voter whose stamp L would refuse.
// Nor is a term that of the seat if a copy of the disk has claimed it, so such a disk neither leads nor counts.
//
// A device may count a commit of term T before L does, so L first waits until c covers any such: see package early.

// answerLife is how long a voter counts as answering. It is not asked the same again sooner: if it wins an election
// meanwhile, it says so unasked.
const answerLife = 1500 * time.Millisecond

// route is a leader that a majority has vouched for.
type route struct {
	leader ids.Device
	term   uint64
}

// answer is a voter's reply to the latest round that it has answered.
type answer struct {
	*wire.Standing
	round round
	at    time.Time
	// follows is the leader that the voter named when it was last asked insistently.
	follows []byte
}

// quorum is what the device knows of the voters.
type quorum struct {
	council *wire.Council
	answers map[ids.Device]answer
	route   route
	// confirmed is the latest round that has been confirmed for the route.
	confirmed round
	// provenUntil is when the proof that the route has a quorum lapses, and progressAt when such proof last arrived.
	provenUntil, progressAt time.Time
	// quickest is the leader, and the voters that were first to make a majority with it.
	quickest []ids.Device
	// quickestSleep says that one of them is a laptop. If that has shut, a round for them alone would wait for it in vain.
	quickestSleep bool
	clocks        clocks
	// relayAwaitedAt is when an only voter last said that a relay holds it up.
	relayAwaitedAt time.Time
}

// adopt takes a council, if it is news, and reports whether it was.
func (m *machine) adopt(next *wire.Council) bool {
	if next == nil || m.council != nil && council.Compare(next, m.council) <= 0 {
		return false
	}
	if council.History(next) != council.History(m.council) {
		m.switchTo(next)
		return true
	}
	if !council.Has(next, m.route.leader) {
		m.dropRoute()
	}
	m.council, m.quickest = next, nil
	clear(m.probed)
	clear(m.putOffAt)
	for d, a := range m.answers {
		if !m.isVoter(d, a.Standing) {
			delete(m.answers, d)
		}
	}
	m.restartSearch()
	return true
}

// switchTo takes a council of another history.
func (m *machine) switchTo(next *wire.Council) {
	m.dropRoute()
	m.council, m.quickest = next, nil
	m.forget()
}

func (m *machine) isVoter(d ids.Device, s *wire.Standing) bool {
	return council.Has(m.council, d) && s.GetTerm()>>council.EpochShift == m.council.GetEpoch()
}

// standing takes an answer to a probe, and reports whether it came from a voter.
func (m *machine) standing(now time.Time, from ids.Device, s *wire.Standing) bool {
	if !m.isVoter(from, s) {
		return false
	}
	r := round(s.GetProbeSent() - m.mark)
	if r <= m.forgotten || r > m.issued {
		return true
	}
	if latest := m.answers[from]; r < latest.round {
		// The winner of an election answers the probe that asked for a leader again, whatever it has answered since.
		if !s.GetLeading() || latest.GetLeading() || s.GetTerm() < latest.GetTerm() {
			return true
		}
		m.probed[from] = probed{r, m.probed[from].need, r}
	}
	follows := s.GetFollows()
	if follows == nil && s.GetTerm() == m.answers[from].GetTerm() {
		follows = m.answers[from].follows
	}
	m.answers[from] = answer{s, r, now, follows}
	if s.GetAwaitsRelay() && len(m.council.GetDevices()) == 1 {
		m.relayAwaitedAt = now
	} else if s.GetDisowned() || s.GetUnwitnessed() {
		m.relayAwaitedAt = time.Time{}
	}
	if s.GetCrowded() && s.GetLeading() && s.GetTerm() >= m.route.term {
		m.turnAway(now)
	}
	if m.timeOf(m.answeredByMajority(anyTerm)).Compare(m.unansweredSince) >= 0 {
		m.unansweredSince = time.Time{}
	}
	changed := s.GetTerm() != m.route.term
	if m.elect(now); changed && m.narrow {
		m.retryAt = now // the voters that were spared are needed after all
	}
	m.answerPolls(now)
	return true
}

const anyTerm = ^uint64(0)

// elect takes as leader the voter that claims the highest term, unless a majority has gone past that.
// A voter that is deaf or has a stuck disk can stay alone in a later term for as long as that lasts.
func (m *machine) elect(now time.Time) {
	var best route
	for d, a := range m.answers {
		if a.GetLeading() && a.GetTerm() > best.term {
			best = route{d, a.GetTerm()}
		}
	}
	confirmed := m.confirmation(best)
	if confirmed == 0 {
		if a, answered := m.answers[m.route.leader]; answered && (!a.GetLeading() || m.answeredByMajority(anyTerm) > 0) {
			m.dropRoute()
		}
		return
	}
	if best != m.route {
		m.setRoute(best)
	}
	claim := m.answers[best.leader]
	m.clocks.read(claim.at, claim.GetTimeMs(), claim.GetClockMs())
	if confirmed > m.confirmed {
		defer m.vouch(now) // last, since what has waited for it may depose the leader
		m.confirmed, m.quickest = confirmed, m.majorityWith(best.leader, confirmed)
		m.quickestSleep = slices.ContainsFunc(m.quickest, func(d ids.Device) bool { return m.answers[d].GetSleeps() })
		if took := max(now.Sub(m.timeOf(confirmed)), 1); took < timing.Search {
			m.window.quickestRound = min(cmp.Or(m.window.quickestRound, took), took)
			// The proof dates from the arrival of its first part, so that on a slow link it isn't stale before it is whole.
			first := slices.MinFunc(m.quickest, func(a, b ids.Device) int { return m.answers[a].at.Compare(m.answers[b].at) })
			m.prove(m.timeOf(confirmed), m.answers[first].at)
			m.progressAt = now
		}
		m.noteHint()
		m.measureDelay()
		m.roundConfirmed(now)
	}
	m.answerQueries(confirmed, claim)
}

// confirmation returns the latest round that confirms a route, or 0.
func (m *machine) confirmation(r route) round {
	claim, claimed := m.answers[r.leader]
	if !claimed {
		return 0
	}
	var seatClaims wire.Claims
	for _, a := range m.answers {
		seatClaims = seatClaims.With(a.GetClaims()...)
	}
	ousted := func(a answer) bool {
		return a.GetStamp() != nil && seatClaims.Oust(a.GetSeat(), a.GetStamp())
	}
	if ousted(claim) {
		return 0
	}
	bySeat := make([]round, len(claim.GetVoters()))
	for _, a := range m.answers {
		rolledBack := slices.ContainsFunc(claim.GetWitnessed(), a.GetStamp().RolledBackFrom)
		if i := slices.Index(claim.GetVoters(), a.GetSeat()); i >= 0 && a.supports(r.term) && !rolledBack && !ousted(a) {
			bySeat[i] = max(bySeat[i], a.round)
		}
	}
	return min(claim.round, reachedByMajority(bySeat), m.answeredByMajority(r.term))
}

func (a answer) supports(term uint64) bool { return a.GetVoting() && a.GetTerm() <= term }

// answeredByMajority returns the latest round that most of the council has answered from no later term than the given one.
func (m *machine) answeredByMajority(term uint64) round {
	rounds := make([]round, len(m.council.GetDevices()))
	for i, d := range council.Devices(m.council) {
		if a := m.answers[d]; a.supports(term) {
			rounds[i] = a.round
		}
	}
	return reachedByMajority(rounds)
}

func reachedByMajority(rounds []round) round {
	if len(rounds) == 0 {
		return 0
	}
	slices.Sort(rounds)
	return rounds[(len(rounds)-1)/2]
}

// majorityWith returns the leader, and as many of the first voters to answer a round as make a majority with it.
func (m *machine) majorityWith(leader ids.Device, r round) []ids.Device {
	others := slices.DeleteFunc(council.Devices(m.council), func(d ids.Device) bool {
		return d == leader || m.answers[d].round < r || !m.answers[d].supports(m.route.term)
	})
	slices.SortStableFunc(others, func(a, b ids.Device) int { return m.answers[a].at.Compare(m.answers[b].at) })
	return append(others[:min(len(others), council.Majority(m.council)-1)], leader)
}

// setRoute has whatever was in flight sent again, since a new tenure knows nothing of it.
func (m *machine) setRoute(r route) {
	m.route, m.confirmed, m.provenUntil, m.clocks.ticks = r, 0, time.Time{}, reading{}
	m.window.base, m.window.congestedAt = 0, time.Time{}
	maps.DeleteFunc(m.answers, func(_ ids.Device, a answer) bool { return a.GetLeading() && a.GetTerm() < r.term })
	each(&m.flying, func(d *delivery) { d.moveTo(&m.parked) })
}

func (m *machine) dropRoute() {
	if !m.route.leader.IsZero() {
		m.route, m.confirmed, m.provenUntil, m.quickest = route{}, 0, time.Time{}, nil
		m.restartSearch()
	}
}

// deposed takes a voter's word that it doesn't lead.
func (m *machine) deposed(from ids.Device) {
	if from == m.route.leader {
		delete(m.answers, from)
		m.dropRoute()
	}
}

// fed takes the news of a commit from the feed, which shows a quorum as well as a round does.
// While probes go unanswered, it is likelier a message that was long on its way.
func (m *machine) fed(now time.Time, age time.Duration) {
	if m.retries == 0 || now.Sub(m.retryAt) > freshFor {
		m.prove(time.Time{}, now.Add(-age))
	}
}

// prove takes word of a quorum, which was there at some moment between a question and the arrival of its answer.
// A crowded leader turns devices away at their probes, so one that has just been must soon ask again.
func (m *machine) prove(asked, arrived time.Time) {
	if arrived.Sub(m.turnedAwayUntil) < timing.LoadMemory {
		asked = time.Time{}
	}
	m.provenUntil = task.Later(m.provenUntil, task.Later(asked.Add(provenFor), arrived.Add(freshFor)))
}

// proven reports whether something that began at a time may be sent to the leader.
func (m *machine) proven(now, began time.Time) bool {
	return m.confirmed > 0 && now.Sub(m.timeOf(m.confirmed)) < trustedFor && !began.After(m.provenUntil)
}

// answering counts the voters that have just answered.
func (m *machine) answering(now time.Time) (n int) {
	for _, a := range m.answers {
		if a.GetVoting() && m.isRecent(now, a) {
			n++
		}
	}
	return n
}

func (m *machine) isRecent(now time.Time, a answer) bool {
	return now.Sub(a.at) < answerLife+m.delay && now.Sub(m.timeOf(a.round)) < timing.Search+answerLife
}

// answered returns the voters that have not failed to answer. One that is about to be asked again, or just has been, has not.
func (m *machine) answered(now time.Time) (voters []ids.Device) {
	for _, d := range council.Devices(m.council) {
		a, p := m.answers[d], m.probed[d]
		overdue := a.round < p.round && now.Sub(m.timeOf(p.owed)) >= m.probePatience()
		if a.GetVoting() && (m.isRecent(now, a) || !overdue && now.Sub(a.at) < timing.Search) {
			voters = append(voters, d)
		}
	}
	return voters
}

// unreachedLeader returns a voter that doesn't answer, but makes a majority with those that say that they follow it, or zero.
func (m *machine) unreachedLeader(answered []ids.Device) ids.Device {
	for _, leader := range council.Devices(m.council) {
		followers := slices.DeleteFunc(slices.Clone(answered), func(d ids.Device) bool { return !bytes.Equal(m.answers[d].follows, leader[:]) })
		if !slices.Contains(answered, leader) && len(followers)+1 >= council.Majority(m.council) {
			return leader
		}
	}
	return ids.Device{}
}

// Unled reports whether a majority has just answered, which after a failed search means that none of them leads.
// If they follow a voter that doesn't answer, it returns that too.
func (c *Courier) Unled() (leader ids.Device, unled bool) {
	leader = look(c, func(m *machine) ids.Device {
		answered := m.answered(time.Now())
		if unled = len(answered) >= council.Majority(m.council); !unled {
			return ids.Device{}
		}
		return m.unreachedLeader(answered)
	})
	return leader, unled
}

// vouched returns the voters' answers of the last trustedFor, if they are a majority.
func (m *machine) vouched(now time.Time) map[ids.Device]*wire.Standing {
	recent := map[ids.Device]*wire.Standing{}
	for device, a := range m.answers {
		if now.Sub(m.timeOf(a.round)) < trustedFor {
			recent[device] = a.Standing
		}
	}
	if len(recent) < council.Majority(m.council) {
		return nil
	}
	return recent
}

// SaidFull reports whether a voter's last answer was that it has no room.
func (c *Courier) SaidFull(voter ids.Device) bool {
	return look(c, func(m *machine) bool { return m.answers[voter].GetFull() })
}

// Absent returns the voters that have not said, since a time, that they vote.
func (c *Courier) Absent(since time.Time) []ids.Device {
	return look(c, func(m *machine) []ids.Device {
		return slices.DeleteFunc(council.Devices(m.council), func(d ids.Device) bool { return m.answers[d].GetVoting() && !m.answers[d].at.Before(since) })
	})
}
