package courier

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// A voter that has been removed is in the device's council until a round shows that, and knows the ids of the writes that
// it was sent. So no word on a write counts unless a majority has confirmed the council within trustedFor, and since the
// device last slept. Any other waits for the next round, and counts then if its sender is still a voter.

// mostUnvouched bounds the messages that wait. One that is dropped costs a check.
const mostUnvouched = 32

type vouching struct {
	// vouchedAt is when the last confirmed round was sent, or zero after a sleep.
	vouchedAt time.Time
	unvouched []word
}

// word is one message from a voter.
type word struct {
	from ids.Device
	list *wire.Verdicts
}

// awaitsMajority reports whether answers on transactions can't count yet, and keeps them until they can.
func (m *machine) awaitsMajority(now time.Time, from ids.Device, list *wire.Verdicts) bool {
	known := func(v *wire.Verdict) bool { return m.parcels[parcelID{v.GetIncarnation(), v.GetSequence()}] != nil }
	if !slices.ContainsFunc(list.GetVerdicts(), known) || now.Sub(m.vouchedAt) < trustedFor {
		return false
	}
	if m.confirmed > 0 && m.doubt <= m.confirmed { // or else a round is due anyway
		m.doubt = m.issued + 1
	}
	if len(m.unvouched) < mostUnvouched {
		m.unvouched = append(m.unvouched, word{from, list})
	}
	return true
}

// vouch follows each round that is confirmed.
func (m *machine) vouch(now time.Time) {
	m.vouchedAt = m.timeOf(m.confirmed)
	waiting := m.unvouched
	m.unvouched = nil
	for _, w := range waiting {
		m.verdicts(now, w.from, w.list)
	}
}

// noticeSleep precedes each event. A machine that wakes may read a message before anybody has told it that it has slept.
func (m *machine) noticeSleep(now time.Time) {
	wall := m.wall().Round(0)
	if !m.awakeAt.IsZero() && wall.Sub(m.awakeByWall) >= now.Sub(m.awakeAt)+shortestSleep {
		m.forget()
	}
	m.awakeAt, m.awakeByWall = now, wall
}
