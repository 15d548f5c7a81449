package mesh

import (
	"slices"
	"time"
)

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
	return m.relays.Pull(now, wait)
}
