package courier

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A verdict can be late for two reasons that need action. The leader may be gone, which a round shows. Or the transaction
// or its verdict was lost with a session, which a check shows. A check travels behind the transaction, and its answer
// behind the verdict, so neither can mistake a slow link or a large message for a loss.

// minSilence is the shortest silence after which the leader is asked after. The other voters take longer than that to
// replace one, so asking sooner would gain nothing.
const minSilence = 450 * time.Millisecond

// MaxIfRemoved bounds the bytes of a removed device's delivery. Voters drop a larger one unread, so it would be sent for ever.
const MaxIfRemoved = wire.MaxUrgentBytes

// watch is the state of the wait for a delivery's verdicts.
type watch struct {
	checkAt time.Time
	checks  int
	// unsent is what had yet to leave the device of a large delivery, and aliveAt when that last changed.
	unsent  int
	aliveAt time.Time
	// sawQuorum says that a quorum has been proven since it began, so that its search for one counts from the latest proof.
	sawQuorum bool
}

// verdictPatience is how long a verdict may take before the leader is asked after: its way there and back, and a quorum's.
func (m *machine) verdictPatience() time.Duration {
	return max(minSilence, 3*m.delay, 2*m.window.trip())
}

// checkPatience is longer than any queue that the window and the leader allow.
func (m *machine) checkPatience() time.Duration { return min(3*m.verdictPatience(), timing.Search) }

func (m *machine) startWatch(now time.Time, d *delivery) {
	d.checks, d.unsent, d.checkAt = 0, 0, now.Add(m.checkPatience())
	if d.submit.GetOrdered() {
		d.checks, d.checkAt = 2, now.Add(timing.Search) // nobody waits for queued writes, and a crowd may be sending theirs
	}
	m.due(now, now.Add(min(m.verdictPatience(), freshFor)))
}

// reviewDelivery ends a delivery that has waited too long, or can get no answer.
func (m *machine) reviewDelivery(now time.Time, d *delivery) {
	end := m.searchEnds(d.began)
	d.sawQuorum = d.sawQuorum || d.sends > 0 || m.proven(now, d.began)
	if d.sawQuorum {
		end = m.searchEnds(task.Later(d.began, m.progressAt))
	}
	if d.sawQuorum && (d.list == &m.line || d.inWindow) && m.doubt <= m.confirmed && m.due(now, end.Add(-timing.Search/2)) {
		m.doubt = m.issued + 1 // one that the window held back has asked nobody, so the silence proves nothing yet
	}
	if d.list == &m.flying {
		end = task.Later(end, m.progressAt.Add(timing.Search+min(m.delay, crowdPatience))) // on a slow path the verdict is still to come
	}
	if d.sends > 0 && m.resumedAt.After(d.began) { // to give up now would leave in doubt what the leader may be about to answer
		end, d.aliveAt = task.Later(end, m.searchEnds(m.resumedAt)), task.Later(d.aliveAt, m.resumedAt)
	}
	switch {
	case m.removed() && proto.Size(d.submit) > MaxIfRemoved:
		m.end(now, d, failure.New(failure.Removed, "this device has been removed from the strand"))
	case m.due(now, end):
		m.end(now, d, m.noQuorum(now))
	case m.due(now, task.Later(d.aliveAt, m.busyAt).Add(timing.Pursuit)):
		// The leader answers probes, and isn't busy with long work, but gives no verdict.
		m.end(now, d, failure.New(failure.NoQuorum, "the leader is there, but has given no verdict: its links may be slow, or a copy of this device may be running"))
	}
}

// watchLeader asks for a round when no verdict has come for a while. It does so early only if the leader's node
// is silent too: one that is heard is slow, not dead.
func (m *machine) watchLeader(now time.Time) {
	oldest := m.flying.Front()
	if oldest == nil {
		return
	}
	patience := m.verdictPatience()
	if m.doubt > m.confirmed || m.route.leader.IsZero() {
		m.due(now, now.Add(min(patience, freshFor)))
		return
	}
	// A trickle of late verdicts would hide a successor too, and the network's estimate can take seconds to show why they are late.
	trickles := now.Sub(deliveryAt(oldest).sentAt) > freshFor && m.progressAt.After(deliveryAt(oldest).sentAt)
	if m.leaderLags() || trickles && now.Sub(m.timeOf(m.issued)) >= answerLife {
		m.poll(now, wire.Probe_EXPECTANT)
	}
	since := task.Later(deliveryAt(oldest).sentAt, m.progressAt)
	silent := !m.suspected && m.due(now, task.Later(since, m.paths.Heard(m.route.leader)).Add(patience))
	if silent || m.due(now, since.Add(min(max(freshFor, patience), timing.Search/2))) {
		m.doubt, m.insist, m.suspected = m.issued+1, silent, true
		m.due(now, now.Add(min(patience, freshFor)))
	}
}

// leaderLags reports whether the way to the leader is long, and twice that to a majority of other voters. They may
// then replace it, and its late verdicts would go on hiding that. A successor tells only those who have lately asked.
func (m *machine) leaderLags() bool {
	delay := m.paths.Delay(m.route.leader)
	if delay < minSilence {
		return false
	}
	nearer := slices.DeleteFunc(council.Devices(m.council), func(d ids.Device) bool { return 2*m.paths.Delay(d) > delay })
	return len(nearer) >= council.Majority(m.council)
}

// checkOverdue asks the leader whether it has the transactions whose verdicts are overdue.
func (m *machine) checkOverdue(now time.Time) {
	if m.route.leader.IsZero() || m.doubt > m.confirmed {
		return // a round will first show whom to ask
	}
	overdue := false
	each(&m.flying, func(d *delivery) { overdue = m.due(now, d.checkAt) || overdue })
	if !overdue {
		return
	}
	// Those that are nearly overdue share the message, or a burst that has filled a link would draw one each.
	horizon := now.Add(m.checkPatience() / 2)
	var checks [link.Steady + 1][]*wire.TransactionId // by lane
	each(&m.flying, func(d *delivery) {
		if d.checkAt.After(horizon) {
			return
		}
		if !m.isLeaving(now, d) {
			d.checks++
			for i := range d.parcels {
				if p := &d.parcels[i]; p.pending() {
					id := &wire.TransactionId{Incarnation: d.submit.GetIncarnation(), Sequence: p.tx.GetSequence(), Cancel: p.tx.GetCancel()}
					checks[d.lane] = append(checks[d.lane], id)
				}
			}
		}
		d.checkAt = now.Add(task.Backoff(d.checks, m.checkPatience(), timing.Search))
		m.due(now, d.checkAt)
	})
	for lane, ids := range checks {
		if len(ids) > 0 {
			m.messages = append(m.messages, Message{
				To: m.route.leader, Lane: link.Lane(lane), Deadline: now.Add(timing.Search),
				Envelope: &wire.Envelope{Body: &wire.Envelope_Check{Check: &wire.Check{Transactions: ids}}},
			})
		}
	}
}

// isLeaving reports whether a large delivery is still on its way out of the device, so that its wait has not begun.
func (m *machine) isLeaving(now time.Time, d *delivery) bool {
	if d.lane != link.Steady {
		return false
	}
	unsent := m.paths.Unsent(d.sentTo, link.Steady)
	leaving := unsent > 0 && (d.unsent == 0 && d.checks == 0 || unsent < d.unsent)
	if d.unsent = unsent; leaving {
		d.aliveAt = now
	}
	return leaving
}
