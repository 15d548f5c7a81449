package courier

import (
	"cmp"
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Reads that arrive while a round is out share the next, which follows after a part of the delay, or minRoundGap at least.
const roundsPerTrip, minRoundGap = 8, 5 * time.Millisecond

const (
	// ProbeLife is how long the network tries to deliver a probe, or its answer.
	ProbeLife = timing.Search + crowdPatience
)

// probed is the latest probe that was sent to a voter.
type probed struct {
	round round
	need  wire.Probe_Need
	// owed is the first of the rounds in a row, up to that one, that were sent with no answer in between.
	owed round
}

// round names a round of probes by when it was sent, in nanoseconds since the machine's birth. No two are equal, and none is 0.
type round int64

// rounds is the state of the search for a confirmed round.
type rounds struct {
	born time.Time
	// A probe carries its round plus mark. That is random, so answers to an earlier run of the node match nothing.
	mark uint64
	// awaited tells the network whether any request still waits for the answers to the rounds that were sent for requests.
	awaited *atomic.Bool
	// issued is the latest round of any kind, and asked the latest that was sent for a request.
	// Answers to rounds up to forgotten are ignored.
	issued, asked, forgotten round
	// queriesNeed is the round that would answer all queries, and doubt the one that would show that a silent leader is there.
	queriesNeed, doubt round

	// retryAt is when the round that is out becomes overdue. retries counts the rounds sent for that reason, in a row.
	retryAt time.Time
	retries int
	// narrow says that only the quickest voters have been asked, and partial that some were left out for having a probe already.
	narrow, partial bool
	probed          map[ids.Device]probed
	// insist says that the leader has fallen silent, so the next round has the other voters start their clocks.
	insist bool
	// polledAt is when a round was last sent for no request.
	polledAt time.Time
	// writingAt is when a transaction was last said to be coming.
	writingAt time.Time
	// expectedUntil is how long rounds are sent for a write that has not begun.
	expectedUntil time.Time

	// unansweredSince is when the first round was sent that a majority has yet to answer.
	unansweredSince time.Time
	lookedUpAt      time.Time
	// strangers were found at relays. They are probed, but believed only for what they prove.
	strangers []ids.Device
}

func (r *rounds) timeOf(n round) time.Time {
	if n == 0 {
		return time.Time{}
	}
	return r.born.Add(time.Duration(n - 1))
}

// roundAt returns the first round that can have been sent at or after a time.
func (r *rounds) roundAt(t time.Time) round { return round(max(t.Sub(r.born), 0)) + 1 }

func (r *rounds) restartSearch() { r.asked, r.retries, r.narrow = 0, 0, false }

func (m *machine) roundConfirmed(now time.Time) {
	m.retries, m.insist, m.retryAt = 0, false, now.Add(m.probePatience())
	if m.partial {
		m.asked = 0 // the latest round can't be counted on
	}
}

// probePatience is how long a round may take. With no estimate of the delay, a handshake is likely to come first.
func (m *machine) probePatience() time.Duration {
	return min(max(minPatience, 2*cmp.Or(m.delay, minPatience*3/4)), timing.Search/2)
}

// needed returns the round whose confirmation would let every request go on, or 0.
func (m *machine) needed(now time.Time) round {
	need := m.queriesNeed
	if m.flying.Len() > 0 {
		need = max(need, m.doubt, 1)
	} else if m.line.Len() > 0 {
		need = max(need, m.doubt)
	}
	proof := max(m.confirmed+1, m.roundAt(now.Add(-timing.Search))) // one that is on its way will do
	if m.renewalDue(now) {
		need = max(need, proof)
	}
	wants := func(d *delivery) {
		if !m.proven(now, d.began) {
			need = max(need, proof)
		}
	}
	each(&m.parked, wants)
	if newest := m.line.Back(); newest != nil {
		wants(deliveryAt(newest))
	}
	return need
}

// probe sends a round if requests need one, and none that is on its way will do.
func (m *machine) probe(now time.Time) {
	need := m.needed(now)
	if need <= m.confirmed {
		return
	}
	if m.asked > m.confirmed && now.Sub(m.retryAt) > freshFor {
		m.restartSearch() // nobody was waiting for the last one when it failed
		m.quickest = nil
	}
	nextRound := m.timeOf(m.asked).Add(max(m.delay/roundsPerTrip, minRoundGap))
	switch {
	case m.asked <= m.confirmed:
		m.startSearch(now)
	case !now.Before(m.retryAt):
		m.retry(now, need)
	case need <= m.asked || m.retries > 0:
	case now.Before(nextRound):
		m.wakeBy(nextRound)
	default:
		m.firstTry(now)
	}
	m.wakeBy(m.retryAt)
}

func (m *machine) startSearch(now time.Time) {
	m.measureDelay()
	m.retries, m.retryAt = 0, now.Add(m.probePatience())
	m.firstTry(now)
}

// firstTry asks a bare majority. That will do if nothing has changed, and to a device that has just woken each voter is a handshake.
func (m *machine) firstTry(now time.Time) {
	targets, need := council.Devices(m.council), wire.Probe_EXPECTANT
	m.narrow = !m.insist && !m.quickestSleep && len(m.quickest) == council.Majority(m.council) && len(m.quickest) < len(targets) && m.stillQuickest(targets)
	if m.narrow {
		targets = m.quickest
	}
	if m.insist {
		need = wire.Probe_INSISTENT
	}
	m.askFor(now, targets, need, func(d ids.Device) bool {
		return now.Sub(m.timeOf(m.probed[d].round)) < m.probePatience() || !m.isDelivering(now, d)
	})
}

// stillQuickest reports whether none of the quickest voters has turned clearly slower than one of the rest. The network
// knows that from all the device's strands, so a quiet one needn't wait for a slow voter to find out.
func (m *machine) stillQuickest(voters []ids.Device) bool {
	var slowest time.Duration
	for _, d := range m.quickest {
		slowest = max(slowest, m.paths.Estimate(d).Wait())
	}
	return !slices.ContainsFunc(voters, func(d ids.Device) bool {
		spared := m.paths.Estimate(d).Wait()
		return !slices.Contains(m.quickest, d) && spared > 0 && link.ClearlyLonger(slowest, spared)
	})
}

// askFor sends a round for the requests to those of the voters that are worth asking.
func (m *machine) askFor(now time.Time, voters []ids.Device, need wire.Probe_Need, worthAsking func(ids.Device) bool) {
	targets := slices.DeleteFunc(slices.Clone(voters), func(d ids.Device) bool { return !worthAsking(d) })
	m.asked, m.partial = m.sendRound(now, targets, need), len(targets) < len(voters)
	for i := range targets {
		m.messages[len(m.messages)-1-i].Awaited = m.awaited
	}
}

// isDelivering reports whether the network may still be trying to bring a voter its latest probe.
func (m *machine) isDelivering(now time.Time, d ids.Device) bool {
	sent := m.probed[d].round
	age := now.Sub(m.timeOf(sent))
	if sent <= m.answers[d].round || age >= ProbeLife || !m.paths.Delivering(d, link.Early) {
		return false
	}
	// Between two servers the lane is seldom empty. If it is flowing, what it holds by now is other strands' messages.
	flowing := m.paths.Unsent(d, link.Early) == 0 && now.Sub(m.paths.Heard(d)) < minPatience
	return !flowing || age < max(answerLife, 4*m.paths.Delay(d))
}

// worthAsking reports whether another probe could get more from a voter than its last one has, or will.
func (m *machine) worthAsking(now time.Time, d ids.Device, wanted round, need wire.Probe_Need) bool {
	last := m.probed[d]
	old := last.round == 0 || now.Sub(m.timeOf(last.round)) >= max(answerLife, m.probePatience())
	if last.round > m.answers[d].round {
		return (old || m.isOvertaken(now, d)) && !m.isDelivering(now, d)
	}
	return old || last.round < wanted || last.need < need
}

// isOvertaken reports whether the leader's overdue probe, or its answer, was probably lost. To wait out answerLife would leave
// a read only two or three tries. A verdict shows that at once. Any other packet may be just the probe's acknowledgement,
// from a leader that is slow, unless it came after the probe was overdue. A leader that is busy would only be the busier for it.
func (m *machine) isOvertaken(now time.Time, d ids.Device) bool {
	sent := m.timeOf(m.probed[d].round)
	overdue := sent.Add(m.probePatience())
	return d == m.route.leader && !now.Before(overdue) && !m.isBusy(now, d) && (m.progressAt.After(sent) || m.paths.Heard(d).After(overdue))
}

// retry follows up an overdue round.
func (m *machine) retry(now time.Time, wanted round) {
	m.measureDelay()
	patience := m.probePatience()
	arrived := func(d ids.Device) bool { return !m.isDelivering(now, d) }
	// By then the network takes a peer for silent. A pool may have replaced all the quickest while the device slept.
	silentAfter := min(timing.TryElsewhere+2*m.delay, timing.Search/2)
	if m.narrow && !slices.ContainsFunc(m.quickest, arrived) && now.Sub(m.timeOf(m.asked)) < silentAfter {
		m.retryAt = now.Add(patience) // it is this device's own path that is slow, and asking the rest would load it more
		return
	}
	need, voters := wire.Probe_EXPECTANT, council.Devices(m.council)
	leads := func(d ids.Device) bool { return m.answers[d].round >= wanted && m.answers[d].GetLeading() }
	led := slices.ContainsFunc(voters, leads)
	queued := !m.insist && m.waitsForBusy(now, led)
	hasAnswered := func(d ids.Device) bool { return m.answers[d].round >= wanted }
	reached := m.answering(now) > 0 || m.onlyBusy(now) && slices.ContainsFunc(voters, hasAnswered) // they may have been spared since
	if m.insist || !queued && reached && (m.retries > 0 || !led) {
		need = wire.Probe_INSISTENT
	}
	worthAsking := func(d ids.Device) bool {
		return (!queued || !hasAnswered(d)) && m.worthAsking(now, d, wanted, need)
	}
	if slices.ContainsFunc(voters, worthAsking) {
		m.askFor(now, voters, need, worthAsking)
	} else {
		m.lookUpIfLost(now, need)
	}
	m.retries, m.narrow = m.retries+1, false
	pause := task.Backoff(m.retries, patience, max(patience, answerLife/4))
	m.retryAt = now.Add(pause + m.jitter(pause/3))
}

// expectWrite has the next round ready the leader for a transaction, and reports whether one could leave without a round.
// A busy device has its leader vouched for again before it must, by a round that nobody waits for.
func (m *machine) expectWrite(now time.Time) (proven bool) {
	m.writingAt, proven = now, m.proven(now, now)
	switch {
	case !proven || now.Sub(m.timeOf(m.confirmed)) < trustedFor/2:
	case m.asked <= m.confirmed:
		m.startSearch(now)
	case now.Sub(m.timeOf(m.asked)) >= freshFor && m.needed(now) <= m.confirmed:
		m.quickest = nil // nobody was waiting for the last round when it failed
		m.startSearch(now)
	}
	return proven
}

// poll asks the voters how things stand, for no request, unless a round has just been sent.
func (m *machine) poll(now time.Time, need wire.Probe_Need) {
	if now.Sub(task.Later(m.polledAt, m.timeOf(m.asked))) < m.probePatience() {
		return
	}
	m.polledAt = now
	m.sendRound(now, slices.DeleteFunc(council.Devices(m.council), func(d ids.Device) bool { return !m.worthAsking(now, d, m.issued+1, need) }), need)
}

// introduce probes a device that may know of newer voters, or a voter that has been found at another relay.
func (m *machine) introduce(now time.Time, d ids.Device) {
	if !council.Has(m.council, d) && !slices.Contains(m.strangers, d) {
		m.strangers = append(m.strangers[max(len(m.strangers)+1-council.MaxVoters, 0):], d)
	}
	if !m.isDelivering(now, d) {
		m.sendProbes(now, []ids.Device{d}, wire.Probe_INSISTENT)
	}
}

func (m *machine) sendRound(now time.Time, targets []ids.Device, need wire.Probe_Need) round {
	m.lookUpIfLost(now, need)
	m.unansweredSince = timing.Earlier(m.unansweredSince, now)
	return m.sendProbes(now, targets, need)
}

// lookUpIfLost turns to the relays and to strangers once most voters have long been silent. It waits longer while the
// network is still trying to reach one, which may only be slow.
func (m *machine) lookUpIfLost(now time.Time, need wire.Probe_Need) {
	wait := max(freshFor, 2*m.delay)
	if slices.ContainsFunc(council.Devices(m.council), func(d ids.Device) bool { return m.isDelivering(now, d) }) {
		wait = max(wait, timing.Search*5/8)
	}
	lost := !m.unansweredSince.IsZero() && now.Sub(m.unansweredSince) > wait && m.answering(now) < council.Majority(m.council)
	if !lost || now.Sub(m.lookedUpAt) < answerLife || m.onlyBusy(now) {
		return
	}
	if m.lookUp, m.lookedUpAt = true, now; len(m.strangers) > 0 {
		m.sendProbes(now, m.strangers, need)
		m.strangers = nil
	}
}

func (m *machine) sendProbes(now time.Time, targets []ids.Device, need wire.Probe_Need) round {
	m.issued = max(m.issued+1, m.roundAt(now))
	reading := slices.ContainsFunc(m.queries, func(q *query) bool { return q.kind == forIndex })
	probe := &wire.Probe{
		Epoch: m.council.GetEpoch(), Number: m.council.GetNumber(), Need: need, Sent: m.mark + uint64(m.issued),
		Reading: reading, WaitedS: uint32(m.longestQuery(now) / time.Second), Wide: len(targets) > council.Majority(m.council),
		// A voter with a full disk counts for a read but not for a write, so one that is only expected must not spoil a read.
		Writing: m.line.Len()+m.parked.Len() > 0 || now.Sub(m.writingAt) < freshFor || m.expects(now) && !reading,
	}
	for _, d := range targets {
		if council.Has(m.council, d) {
			owed := m.probed[d].owed
			if owed <= m.answers[d].round {
				owed = m.issued
			}
			m.probed[d] = probed{m.issued, need, owed}
		}
		m.messages = append(m.messages, Message{
			To: d, Lane: link.Early, Envelope: &wire.Envelope{Body: &wire.Envelope_Probe{Probe: probe}},
			// A newer probe replaces an older one that asks as much.
			Deadline: now.Add(ProbeLife), Key: (m.mark + uint64(need)) | 1<<63,
		})
	}
	return m.issued
}

// each visits the deliveries in a list, any of which the visit may move or end.
func each(l *list.List, visit func(*delivery)) {
	for e := l.Front(); e != nil; {
		d := deliveryAt(e)
		e = e.Next()
		visit(d)
	}
}

func deliveryAt(e *list.Element) *delivery { return e.Value.(*delivery) } //nolint:forcetypeassert // the lists hold nothing else
