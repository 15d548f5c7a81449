package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// A burst waits for room, and so do a fixed number of callers, who slow down with the strand by themselves. Refusing those
// would only give a program errors to handle. Transactions are refused only from a standing line: one that goes on
// growing while the path is congested, so that some must fail whatever is done.
const (
	// No line stands before its oldest has waited timing.BurstWait. In one that does, each waits only standingWait.
	standingWait = 50 * time.Millisecond
	// patientLine is how many patient callers may wait, however their line grows.
	patientLine = 128
	// After a line has stood for strictAfter, or at once behind a very long queue, the window aims at a shorter queue.
	strictAfter = 1500 * time.Millisecond
)

// shedding is what is known of the line's recent past.
type shedding struct {
	// The line stands between these times.
	standingSince, standingUntil time.Time
	// most is how many callers have waited at once since the line formed, as of measuredAt.
	// growing says that the measurement raised it by more than a fixed number of callers comes and goes.
	most       int
	measuredAt time.Time
	growing    bool
	// turnedAwayUntil is when the device may try a crowded leader again.
	turnedAwayUntil time.Time
}

func (s *shedding) stands(now time.Time) bool { return now.Before(s.standingUntil) }

func (s *shedding) measure(now time.Time, callers int) {
	switch gap := now.Sub(s.measuredAt); {
	case gap > freshFor:
		s.growing, s.most, s.measuredAt = false, callers, now
	case gap >= timing.BurstWait/4:
		s.growing, s.most, s.measuredAt = callers > s.most+s.most/16, max(s.most, callers), now
	}
}

func (d *delivery) isPatient() bool { return isPatient(d.began, d.deadline) }

func isPatient(began, deadline time.Time) bool {
	return deadline.IsZero() || deadline.Sub(began) > timing.Patience
}

// refusal returns the error for a transaction that would only wait to be refused, or else nil.
// A standing line needs only enough in it to fill the room that the next verdicts make.
// With no proof of a quorum it can't drain, and each refusal would keep it standing for as long as the outage lasts.
func (m *machine) refusal(now, deadline time.Time) error {
	if now.Before(m.turnedAwayUntil) && !isPatient(now, deadline) {
		return m.errCrowded(now)
	}
	enough := max(2*freeBurst, int(m.window.size)/4)
	if !m.stands(now) || !m.proven(now, now) || m.line.Len() < enough || now.Sub(deliveryAt(m.line.Front()).began) < standingWait/5 {
		return nil
	}
	return m.refuseFromLine(now)
}

// shed refuses the oldest delivery in the line if it has waited too long, which leaves the room to newer ones.
// A window that is still opening, or a leader that has paused, is no congestion.
func (m *machine) shed(now time.Time, d *delivery) bool {
	m.measure(now, m.line.Len()+m.window.used)
	at, standing := d.began.Add(standingWait), m.stands(now)
	if m.window.congestedSince.IsZero() && (!standing || m.line.Len() < freeBurst) {
		return false
	}
	if !standing {
		// After a passing stall, a prompt verdict ends the congestion within a round trip.
		at = task.Later(d.began.Add(m.longestWait(d)), m.window.congestedSince.Add(m.window.base+timing.QueueTarget))
		m.wakeBy(now.Add(timing.BurstWait / 4))
	}
	if now.Before(at) {
		m.wakeBy(at)
		return false
	}
	if !standing && !m.window.strict {
		m.standingSince = now
	}
	m.end(now, d, m.refuseFromLine(now))
	return true
}

// refuseFromLine notes that the line stands, and returns the error that says so.
func (m *machine) refuseFromLine(now time.Time) error {
	m.most = 0
	m.standingUntil = now.Add(freshFor)
	m.window.strict = m.window.strict || now.Sub(m.standingSince) > strictAfter || m.window.newest-m.window.base > freshFor
	return m.withRetryAfter(&failure.Error{
		Code: failure.Overloaded, Message: "this device is sending transactions faster than the strand can commit them; this one was not sent",
	})
}

// longestWait is how long the oldest in a congested line may wait before the line counts as a standing one.
func (m *machine) longestWait(d *delivery) time.Duration {
	switch {
	case m.growing && !d.isPatient() && m.line.Len() > patientLine:
		return timing.BurstWait / 2 // a flood, whose first refusals would otherwise be late
	case m.window.strict, m.growing && (!d.isPatient() || m.line.Len() > patientLine):
		return timing.BurstWait
	case d.isPatient():
		return timing.Patience
	}
	return max(d.deadline.Sub(d.began)/2, timing.BurstWait)
}

// turnAway takes the leader's word that its node is crowded. Callers who try again at once are refused here,
// which costs the network nothing. Patient ones wait.
func (m *machine) turnAway(now time.Time) {
	m.turnedAwayUntil = now.Add(timing.StayAway + m.jitter(timing.StayAway))
	m.heldUntil = task.Later(m.heldUntil, m.turnedAwayUntil)
	each(&m.line, func(d *delivery) {
		if !d.isPatient() {
			m.end(now, d, m.errCrowded(now))
		}
	})
}

func (m *machine) errCrowded(now time.Time) error {
	return &failure.Error{
		Code: failure.Overloaded, RetryAfter: max(m.turnedAwayUntil.Sub(now), time.Millisecond),
		Message: "the leader's server has more strands waiting than it can serve; this transaction was not sent",
	}
}

// withRetryAfter spreads out the times at which refused callers come back.
func (m *machine) withRetryAfter(e *failure.Error) *failure.Error {
	if e.Code == failure.Overloaded {
		e.RetryAfter = max(e.RetryAfter, timing.BurstWait/2)
		e.RetryAfter += m.jitter(2 * e.RetryAfter)
	}
	return e
}
