package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A burst waits for room, and so do a fixed number of callers, who slow down with the strand by themselves. Refusing those
// would only give a program errors to handle. Transactions are refused only from a standing line: one that goes on
// growing while the path is congested, so that some must fail whatever is done.
const (
	// No line stands before its oldest has waited timing.BurstWait. In one that does, each waits only standingWait.
	standingWait = 50 * time.Millisecond
	// A line of fewer than shortLine is soon served.
	shortLine = 2 * freeBurst
	// A line that has stood for lastingAfter proves an overload.
	lastingAfter = 1500 * time.Millisecond
	// A growing line of more than floodLine stands in half the time, or its first refusals would be late.
	floodLine = 128
	// A caller that has waited for patientAfter has shown that it is patient. One that merely states no deadline has not.
	patientAfter = timing.Patience / 2
)

// shedding is what is known of the line's recent past.
type shedding struct {
	// The line stands between these times.
	standingSince, standingUntil time.Time
	// most is how many callers have waited at once since the line formed, as of measuredAt, and grewAt is when it last
	// rose. It rises only by more than a fixed number of callers comes and goes.
	most               int
	measuredAt, grewAt time.Time
	// hungUp counts the callers that have given up meanwhile. They count as waiting, or a line that loses them as fast
	// as new ones come would pass for a fixed number, and serve each one too late.
	hungUp int
	// turnedAwayUntil is when the device may try a crowded leader again.
	turnedAwayUntil time.Time
}

func (s *shedding) stands(now time.Time) bool { return now.Before(s.standingUntil) }

func (s *shedding) stoodLately(now time.Time) bool { return now.Sub(s.standingUntil) < timing.Search }

func (s *shedding) measure(now time.Time, callers int) {
	if now.Sub(s.measuredAt) > freshFor {
		s.most, s.hungUp = callers, 0
	}
	s.measuredAt = now
	if callers+s.hungUp > s.most+s.most/16 {
		s.most, s.grewAt = callers+s.hungUp, now
	}
}

// allowance is how long a transaction may wait its turn: the rest of its caller's time, half or patientAfter, is for the verdict.
func allowance(began, deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return timing.Patience
	}
	has := deadline.Sub(began)
	return min(max(has/2, has-patientAfter, timing.BurstWait), timing.Patience)
}

// outlastsCrowd reports whether a caller has the time to wait on its device until a crowded leader must let it in.
func outlastsCrowd(began, deadline time.Time) bool { return allowance(began, deadline) > patientAfter }

// refusal returns the error for a transaction that would only wait to be refused, or else nil.
// A standing line needs only enough in it to fill the room that the next verdicts make.
// With no proof of a quorum it can't drain, and each refusal would keep it standing for as long as the outage lasts.
func (m *machine) refusal(now, deadline time.Time) error {
	if now.Before(m.turnedAwayUntil) && !outlastsCrowd(now, deadline) {
		return m.errCrowded(now)
	}
	enough := max(shortLine, int(m.window.size)/4)
	if !m.stands(now) || !m.proven(now, now) || m.line.Len() < enough || now.Sub(deliveryAt(m.line.Front()).began) < standingWait/5 {
		return nil
	}
	return m.refuseFromLine(now)
}

// shed refuses the oldest delivery in the line if it has waited too long, which leaves the room to newer ones.
// A window that is still opening, or a leader that has paused, is no congestion.
func (m *machine) shed(now time.Time, d *delivery) bool {
	m.measure(now, m.line.Len()+m.window.used)
	// If it left now, its caller would only be left in doubt.
	if !d.deadline.IsZero() && now.Sub(d.began) > timing.BurstWait && d.deadline.Sub(now) < m.window.usualWay()+m.window.quickestCommit {
		m.end(now, d, m.errTooFast())
		return true
	}
	at, standing := d.began.Add(m.waitInStandingLine(now)), m.stands(now)
	if m.window.congestedSince.IsZero() && (!standing || m.line.Len() < freeBurst) && !m.outrunsWindow(now) && !m.isLeftInFlood(now, d) {
		return false
	}
	if !standing {
		// After a passing stall, a prompt verdict ends the congestion within a round trip.
		at = task.Later(d.began.Add(m.longestWait(now, d)), m.window.congestedSince.Add(m.window.trip()+timing.QueueTarget))
	}
	if now.Before(at) {
		m.wakeBy(at)
		return false
	}
	if m.isAloneInHaste(now, d) {
		m.callers.lose(now)
		m.end(now, d, m.errTooFast())
		return true
	}
	if !m.stoodLately(now) {
		m.standingSince = now
	}
	m.end(now, d, m.refuseFromLine(now))
	return true
}

// waitInStandingLine is longer for a few callers whose leader has room. Only the way is late then, as in others' crowd at
// a relay, and a caller that is refused at once would spend all its tries before the verdict that lets it go.
func (m *machine) waitInStandingLine(now time.Time) time.Duration {
	if m.line.Len() < shortLine && m.window.newest.queue <= timing.QueueTarget/2 && now.Sub(m.heldUntil) > freshFor {
		return timing.BurstWait
	}
	return standingWait
}

// isLeftInFlood reports whether a delivery is being passed over, amid a flood that the leader has told of. The newer ones'
// verdicts may well be prompt, but it would only wait here until its caller hung up.
func (m *machine) isLeftInFlood(now time.Time, d *delivery) bool {
	return now.Sub(m.callers.othersFloodedAt) < freshFor && now.Sub(m.window.congestedAt) <= patientAfter && m.isPassedOver(now, d)
}

// outrunsWindow reports whether verdicts are coming late, and so many wait that the end of the period would be too late to act.
func (m *machine) outrunsWindow(now time.Time) bool {
	w := &m.window
	answering := now.Sub(w.steadiness.answeredAt) < timing.StandingWait && now.Sub(m.busyAt) > timing.Patience
	queueing := !w.isPrompt(w.newest) && w.lengthening.witnesses == 0
	return answering && queueing && float64(m.line.Len()) > max(floodLine, w.carries(timing.Patience/3))
}

// refuseFromLine notes that the line stands, and returns the error that says so.
func (m *machine) refuseFromLine(now time.Time) error {
	m.most, m.hungUp = 0, 0
	m.standingUntil = now.Add(freshFor)
	if m.window.isOverloaded(now) || now.Sub(m.standingSince) > lastingAfter {
		m.window.overloadAt = now
	}
	return m.errTooFast()
}

func (m *machine) errTooFast() error {
	return m.withRetryAfter(&failure.Error{
		Code: failure.Overloaded, Message: "this device is sending transactions faster than the strand can commit them; this one was not sent",
	})
}

// longestWait is how long the oldest in a congested line may wait before the line counts as a standing one.
func (m *machine) longestWait(now time.Time, d *delivery) time.Duration {
	wait := timing.BurstWait
	long, hasty := m.line.Len() > floodLine, !m.mayBePatient(now, d)
	if long && hasty {
		wait /= 2
	}
	hopeless := long && float64(m.line.Len()) > m.window.carries(timing.Patience)
	// Any load piles up while the device itself has shut the window, so with no other sign of a flood that shows none.
	since := d.began
	if !long && !m.window.isOverloaded(now) && !m.floodedLately(now) {
		since = task.Later(since, m.window.pauseOver(now))
	}
	flood := (hopeless || hasty) && m.grewAfter(since, wait)
	if flood || (m.stoodLately(now) && m.window.isOverloaded(now)) {
		return wait
	}
	return allowance(d.began, d.deadline)
}

// grewAfter reports whether the line went on growing for most of a wait after a time. A burst would have ended by then.
func (s *shedding) grewAfter(since time.Time, wait time.Duration) bool {
	return s.grewAt.Sub(since) > wait*3/4
}

// mayReturn reports whether a delivery that the leader has refused for its wait can wait here instead.
// Only the device can tell a fixed number of callers from an overload.
func (m *machine) mayReturn(now time.Time, d *delivery, refusal *wire.Failure) bool {
	if !d.inWindow || len(d.parcels) > 1 || refusal.GetRetryAfterMs() == 0 || m.stands(now) {
		return false
	}
	if now.Before(m.turnedAwayUntil) && !outlastsCrowd(d.began, d.deadline) {
		return false
	}
	if !d.deadline.IsZero() && d.deadline.Sub(m.heldUntil) < timing.BurstWait {
		return false
	}
	return m.heldUntil.Sub(d.began) < allowance(d.began, d.deadline)
}

// returnToLine puts a delivery back in the place that its age gives it.
func (m *machine) returnToLine(now time.Time, d *delivery) {
	d.inWindow, d.returns = false, d.returns+1
	m.window.free(now)
	d.moveTo(&m.line)
	for e := m.line.Front(); e != d.place; e = e.Next() {
		if !deliveryAt(e).began.Before(d.began) {
			m.line.MoveBefore(d.place, e)
			break
		}
	}
}

// forgetQueue follows a change of leader. The last one was probably replaced for being slow, and its queue went with it.
func (m *machine) forgetQueue(now time.Time) {
	m.shedding, m.heldUntil = shedding{}, time.Time{}
	clear(m.callers.lost[:])
	for _, o := range m.lingering { // they wait in no queue now, and no answer will come for them
		m.release(now, o)
	}
	m.window.reopen(now)
}

// turnAway takes the leader's word that its node is crowded. Callers who try again at once are refused here,
// which costs the network nothing. Those that have the time wait.
func (m *machine) turnAway(now time.Time) {
	m.turnedAwayUntil = now.Add(timing.StayAway + m.jitter(timing.StayAway))
	m.heldUntil = task.Later(m.heldUntil, m.turnedAwayUntil)
	each(&m.line, func(d *delivery) {
		if !outlastsCrowd(d.began, d.deadline) {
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
