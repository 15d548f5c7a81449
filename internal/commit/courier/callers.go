package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// A pool of workers that is starting up looks just like the start of a flood, and neither states a deadline. Only time
// tells them apart: the pool stops growing, and the flood's callers hang up or become too many to serve. Until then nobody who
// has the time is refused. The newest go first instead, so that a flood's verdicts still find their callers there.
const (
	// The callers are a fixed number once fixedAfter verdicts have come without their number rising.
	fixedAfter = 16
	// fixedWindow is how many of a fixed number may always be in flight. They bound the leader's queue by themselves.
	fixedWindow = 8
	// mostToShowFlood is how many callers that run out of time show one, however many wait.
	mostToShowFlood = 8
)

// callers follows how many wait on a device at once.
type callers struct {
	// most is their recent peak, and verdicts counts those that have come since it rose.
	most, verdicts int
	arrivedAt      time.Time
	// lost is when the latest ran out of time in a wait, newest first.
	lost [mostToShowFlood]time.Time
	// othersFloodedAt is when the leader last said that members are refusing theirs.
	othersFloodedAt time.Time
}

// lose notes a caller that has run out of time.
func (c *callers) lose(now time.Time) {
	copy(c.lost[1:], c.lost[:])
	c.lost[0] = now
}

// showFlood reports whether enough have lately run out of time, if so many more do. A few may just be hastier than the
// rest, so it takes a quarter of them, and at least two.
func (c *callers) showFlood(now time.Time, more int) bool {
	return now.Sub(c.lost[min(max(c.most/4, 2), mostToShowFlood)-1-more]) < timing.Search
}

func (c *callers) arrive(now time.Time, waiting int, rested bool) {
	c.arrivedAt = now
	if rested || waiting > c.most+c.most/16 {
		c.most, c.verdicts = waiting, 0
	} else if waiting < c.most/2 {
		c.most = 2 * waiting
	}
}

// noteWait follows how long the oldest in line has waited.
func (m *machine) noteWait(now time.Time, oldest *delivery) {
	switch waited := now.Sub(oldest.began); {
	case waited < timing.BurstWait:
		m.wakeBy(oldest.began.Add(timing.BurstWait))
	case waited < patientAfter:
		m.wakeBy(oldest.began.Add(patientAfter))
	default:
		m.callers.verdicts = fixedAfter // on a crowded strand, so many would be long in coming
	}
}

// mayBePatient reports whether nothing yet says that a delivery's caller won't wait its turn.
func (m *machine) mayBePatient(now time.Time, d *delivery) bool {
	return outlastsCrowd(d.began, d.deadline) && !m.floodedLately(now)
}

func (m *machine) floodedLately(now time.Time) bool {
	return m.stoodLately(now) || m.callers.showFlood(now, 0) || now.Sub(m.callers.othersFloodedAt) < freshFor
}

// isAloneInHaste reports whether a delivery would be one of a few to run out of time, among callers who have more.
func (m *machine) isAloneInHaste(now time.Time, d *delivery) bool {
	if outlastsCrowd(d.began, d.deadline) || m.stoodLately(now) || m.callers.showFlood(now, 1) {
		return false
	}
	for e := m.line.Front(); e != nil; e = e.Next() {
		if other := deliveryAt(e); outlastsCrowd(other.began, other.deadline) {
			return true
		}
	}
	return false
}

// isOfFixedNumber reports whether a delivery's caller is one of some who each wait for an answer before they send more.
// A device's only caller is, once it has been held back, unless that was for a crowd of such devices.
func (m *machine) isOfFixedNumber(now time.Time, d *delivery) bool {
	heldBack := d.returns > 0 || now.Sub(d.began) >= timing.BurstWait
	if heldBack && m.line.Len()+m.window.used == 1 && m.turnedAwayUntil.Before(d.began) {
		return !m.floodedLately(now)
	}
	return m.callers.verdicts >= fixedAfter && m.mayBePatient(now, d)
}

// nextInLine returns the oldest, unless that has been passed over: it may be part of a flood, and has yet to show its
// patience. Such a caller may hang up at any moment, and would then be left in doubt. So it stays here while newer
// ones keep the queue full, and nextInLine may return nil.
func (m *machine) nextInLine(now time.Time) *delivery {
	oldest, newest := deliveryAt(m.line.Front()), deliveryAt(m.line.Back())
	if now.Sub(m.window.congestedAt) > patientAfter {
		return oldest
	}
	burst := m.callers.arrivedAt.Sub(oldest.began) < standingWait
	if burst || !m.isPassedOver(now, oldest) {
		return oldest
	}
	if m.isPassedOver(now, newest) || !m.proven(now, newest.began) {
		return nil
	}
	return newest
}

func (m *machine) isPassedOver(now time.Time, d *delivery) bool {
	waited := now.Sub(d.began)
	return waited > timing.BurstWait && waited < patientAfter && outlastsCrowd(d.began, d.deadline) && !m.isOfFixedNumber(now, d)
}
