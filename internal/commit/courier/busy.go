package courier

import (
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/trust/council"
)

// A voter's node that has no time for a probe or a handshake says so. That vouches for nothing, and only tells an overload
// from an outage: a read then waits its turn, and whatever fails does so as overloaded. See journal/busy-voters.md.

// AskAgain is how long a probe may go unanswered before another is sent.
const AskAgain = answerLife

// Busy takes a device's word that it has had no time for a probe.
func (c *Courier) Busy(from ids.Device) {
	c.step(func(m *machine, now time.Time) { m.putOff(now, from) })
}

func (m *machine) putOff(now time.Time, by ids.Device) {
	if !council.Has(m.council, by) {
		return
	}
	if m.putOffAt == nil {
		m.putOffAt = map[ids.Device]time.Time{}
	}
	if m.putOffAt[by] = now; m.ahead != nil && m.ahead.to.leader == by {
		m.ahead = nil // it may have had no time for that either
	}
}

// isBusy believes a voter for one search, so that a request which begins in an outage still ends as soon.
func (m *machine) isBusy(now time.Time, d ids.Device) bool {
	return now.Sub(m.putOffAt[d]) < timing.Search || now.Before(m.paths.BusyUntil(d))
}

// isSurelyBusy takes a voter's own word only while it is heard. A relay takes its word back if the voter falls silent.
func (m *machine) isSurelyBusy(now time.Time, d ids.Device) bool {
	return now.Before(m.paths.BusyUntil(d)) || m.isBusy(now, d) && now.Sub(m.paths.Heard(d)) < minSilence
}

// onlyBusy reports whether some voters are busy, and make a majority with those that have answered, however slowly.
func (m *machine) onlyBusy(now time.Time) bool {
	busy, answered := 0, 0
	for _, d := range council.Devices(m.council) {
		if a := m.answers[d]; m.isBusy(now, d) {
			busy++
		} else if a.GetVoting() && now.Sub(a.at) < timing.Search {
			answered++
		}
	}
	return busy > 0 && busy+answered >= council.Majority(m.council)
}

// waitsForBusy reports whether a round lacks only the answers of busy voters. Asking the others again would then just make them
// busy too. Until a leader has answered, any that is merely silent may be a dead one. So may a busy one be, after a while.
func (m *machine) waitsForBusy(now time.Time, led bool) (waits bool) {
	for _, d := range council.Devices(m.council) {
		switch p := m.probed[d]; {
		case p.round <= m.answers[d].round:
		case m.isSurelyBusy(now, d) && now.Sub(m.timeOf(p.owed)) < timing.RelayWord:
			waits = true
		case !led:
			return false
		}
	}
	return waits
}

// waitsItsTurn reports whether a query goes on though its search is over.
func (m *machine) waitsItsTurn(now time.Time, q *query) bool {
	if !m.onlyBusy(now) || m.due(now, q.began.Add(timing.Pursuit)) {
		return false
	}
	m.due(now, now.Add(minPatience))
	return true
}

func (m *machine) longestQuery(now time.Time) time.Duration {
	if len(m.queries) == 0 {
		return 0
	}
	return now.Sub(m.queries[0].began)
}

// explainGivingUp adds to a caller's own error that its request was being refused, though only the caller has said when to stop.
func (m *machine) explainGivingUp(now time.Time, cause error) error {
	if !m.onlyBusy(now) || errors.Is(cause, failure.ErrClosed) {
		return cause
	}
	return fmt.Errorf("%w: %w", m.errBusy(), cause)
}

func (m *machine) errBusy() error {
	return m.withRetryAfter(&failure.Error{
		Code: failure.Overloaded, RetryAfter: timing.StayAway, Message: "a majority of the storage members is there, but too busy to answer",
	})
}
