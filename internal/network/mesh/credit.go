package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/pace"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/session"
)

// maxFellows is enough for a median.
const maxFellows = 32

// fellows is what a host knows of the queues between it and the other hosts. The relay that admits a visit may not be the
// one that carries what the voters then send each other.
type fellows struct {
	circuits []*circuit
	// wait is as of at.
	wait time.Duration
	at   time.Time
}

// note is told of each circuit that has had an acknowledgement.
func (f *fellows) note(c *circuit) {
	if c.Quorum && c.peer.flags&session.Hub != 0 && len(f.circuits) < maxFellows && !slices.Contains(f.circuits, c) {
		f.circuits = append(f.circuits, c)
	}
}

// queueing is the median, since one slow fellow holds no commit up.
func (f *fellows) queueing(now time.Time) time.Duration {
	if now.Sub(f.at) < pace.Interval/10 {
		return f.wait
	}
	f.circuits = slices.DeleteFunc(f.circuits, func(c *circuit) bool { return c.closed || now.Sub(c.peer.heardAt) > timing.TryElsewhere })
	waits := make([]time.Duration, 0, maxFellows)
	for _, c := range f.circuits {
		waits = append(waits, c.Queueing())
	}
	slices.Sort(waits)
	if f.wait, f.at = 0, now; len(waits) > 0 {
		f.wait = waits[(len(waits)-1)/2]
	}
	return f.wait
}

// pull paces a host's visitors by the wait that a payment would meet, and returns when to do so again.
func (m *Mesh) pull(now time.Time) time.Time {
	if m.directory.storing == 0 {
		return time.Time{}
	}
	wait := m.loop.Lag()
	// Strangers take no credit, so holding members back would not shorten their line.
	if i := slices.IndexFunc(m.calls.incoming, func(c incomingCall) bool { return m.directory.knows(c.caller) }); i >= 0 {
		wait += now.Sub(m.calls.incoming[i].at)
	}
	return m.relays.Pull(now, max(wait, m.fellows.queueing(now)/2-m.relays.Unread(now)))
}
