package localtxn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/state/role"
)

// These are the rules by which an optimistic transaction gives up waiting for the replica, and leaves it to the leader
// to say whether what it read still holds.

const (
	// More than longGap entries don't fit in a session's first flight of packets. They need several round trips, unless
	// they are arriving already.
	longGap = 48
	// leastPatience keeps a busy moment on a quick network from sending transactions that are sure to conflict.
	leastPatience = 100 * time.Millisecond
	// briefPatience is enough for entries that are about to arrive by a feed.
	briefPatience = leastPatience / 8
	// contendedPatience is longer, because only the local replica can put a transaction in a chain.
	contendedPatience = 2 * time.Second
)

// miss is a committed index that the replica failed to reach in time.
type miss struct {
	index uint64
	at    time.Time
}

// behind reports whether the replica is known not to be worth waiting for.
func (m *Manager) behind() bool {
	missed := m.missed.Load()
	return m.copying() || m.strand.KeepsNoCopy() || missed != nil && m.replica.State().Index < missed.index && time.Since(missed.at) < timing.BackgroundRetry
}

// reaches waits about a round trip for the replica to hold a committed index, and reports whether it does.
// If the entries were asked for along with the index, those that have not come with it are at least a round trip away.
func (m *Manager) reaches(ctx context.Context, index uint64, askedFor bool) bool {
	if m.holds(index) {
		return true
	}
	if m.behind() {
		return false
	}
	m.feed.Need(index)
	wait, cancel := context.WithTimeout(ctx, m.patience(index, askedFor))
	defer cancel()
	_ = m.replica.Advanced().Until(wait, func() bool { return m.holds(index) || m.copying() }) // holds tells how it ended
	if m.holds(index) {
		return true
	}
	if ctx.Err() == nil {
		m.missed.Store(&miss{index, time.Now()})
	}
	return false
}

func (m *Manager) holds(index uint64) bool {
	state := m.replica.State()
	return state.Usable() && state.Index >= index
}

func (m *Manager) patience(index uint64, askedFor bool) time.Duration {
	switch trip := m.strand.Courier.Trip(); {
	case m.gate.Closed():
		return contendedPatience
	case m.farFrom(index):
		return max(trip, leastPatience) / 8
	case askedFor: // a flight of packets is paced over a part of the round trip
		return max(trip, leastPatience) / 4
	default: // if the leader has changed, a device that has just woken subscribes only once it has found the voters
		return max(trip, leastPatience)
	}
}

func (m *Manager) farFrom(index uint64) bool { return index > m.replica.State().Index+longGap }

// copying reports that no feed is about to bring the replica up to date.
func (m *Manager) copying() bool {
	next, _ := role.Next(m.strand.Facts())
	return next == role.Copying || next == role.Joining
}
