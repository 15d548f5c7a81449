package courier

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/trust/council"
)

// A device that has just woken has no session, and nothing below the courier resends its letters. So what nobody waits
// for any more, such as the probe of a dead voter once the others have answered, costs nothing further.
// A repeat is the same copy of a transaction, which the leader takes at most once.

// repeatOverdue has the network follow up the letters whose answers requests are waiting for.
func (m *machine) repeatOverdue(now time.Time) {
	if m.asked > m.confirmed && m.needed(now) > m.confirmed {
		for _, d := range council.Devices(m.council) {
			if p := m.probed[d]; p.round > m.answers[d].round {
				m.repeatIfDue(now, d, m.timeOf(p.owed), link.RepeatAfter(m.paths.Delay(d)))
			}
		}
	}
	if oldest := m.flying.Front(); oldest != nil {
		d := deliveryAt(oldest)
		m.repeatIfDue(now, d.sentTo, d.sentAt, link.RepeatAfter(m.delay)+timing.AnswerAckDelay)
	}
	m.repeatedAt = now
}

// repeatIfDue asks for a repeat after a first wait, and then whenever the whole wait has doubled, or grown by a second.
func (m *machine) repeatIfDue(now time.Time, to ids.Device, sent time.Time, wait time.Duration) {
	for ; !sent.Add(wait).After(now); wait += min(wait, timing.MaxResendGap) {
		if wait > timing.Pursuit {
			return
		}
		if sent.Add(wait).After(m.repeatedAt) && (len(m.repeats) == 0 || m.repeats[len(m.repeats)-1] != to) {
			m.repeats = append(m.repeats, to)
		}
	}
	m.wakeBy(sent.Add(wait))
}
