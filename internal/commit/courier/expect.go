package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// A write leaves only on recent proof of a quorum, so that its refusal can be final. An application that knows that one
// is coming can have that proof fetched now, and renewed before it lapses. The rule itself doesn't change: if the rounds
// go unanswered the proof lapses, and the write is refused like any other.

// expectedFor is how long a write is expected. It outlasts that write, since a second often follows.
const expectedFor = timing.InUse

// Expect says that a write is coming, which should then need no probe.
func (c *Courier) Expect() { c.step((*machine).expect) }

func (m *machine) expect(now time.Time) {
	if m.expectedUntil = now.Add(expectedFor); m.expects(now) {
		m.expectWrite(now)
	}
}

func (m *machine) expects(now time.Time) bool {
	if now.Before(m.expectedUntil) && !m.mayWrite() {
		m.expectedUntil = time.Time{}
	}
	return now.Before(m.expectedUntil)
}

// renewalLead is how long before the proof lapses a round leaves to renew it.
func (m *machine) renewalLead() time.Duration { return min(m.probePatience(), freshFor/2) }

// renewalDue reports whether an expected write needs a round now. If not, it has the machine woken when one will.
func (m *machine) renewalDue(now time.Time) bool {
	if !m.expects(now) {
		return false
	}
	if !m.proven(now, now.Add(m.renewalLead())) {
		return true
	}
	m.wakeBy(m.provenUntil.Add(timing.Granularity - m.renewalLead()))
	return false
}

// earlyFrom returns the seats of the followers that should tell the device of a delivery's commit, if that is worth their
// packets. They are those that answered first, so each has a session with it. See package early.
//
// Any write would gain 20 ms on broadband, but cost the relays 0.6 kB, of the 7 that volunteers' can spend. So a write asks
// only if its app has said that somebody will be waiting, or if a strand's rate depends on it. See journal/early-verdicts.md.
func (m *machine) earlyFrom(now time.Time, d *delivery) (seats []uint64) {
	if d.submit.GetOrdered() || d.lone || !d.submit.GetChain() && !m.expects(now) {
		return nil
	}
	for _, voter := range m.quickest {
		if voter != m.route.leader {
			seats = append(seats, m.answers[voter].GetSeat())
		}
	}
	return seats
}
