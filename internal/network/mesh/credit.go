package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/relayconn"
)

// fellowship is how a host's fellow voters have lately been heard. Visitors may come by relays that have room, and then only
// the host knows that their entries have none.
type fellowship struct {
	// jammed is the relay of the latest that came through a jam, and clearAt when one last came another way.
	jammed  *relayconn.Conn
	clearAt time.Time
}

// heardBy notes a fellow's packet. The relay is nil for a direct path or a forwarder.
func (f *fellowship) heardBy(now time.Time, at *relayconn.Conn) {
	if at != nil && at.Jam(now) > 0 {
		f.jammed = at
	} else {
		f.clearAt = now
	}
}

// jam is how long every entry now waits at a relay. Only the host's own relays count, and only while no fellow is clear of
// them, or whoever supplied one strand's relay and fellow could hold up the visitors of all.
func (m *Mesh) jam(now time.Time) time.Duration {
	f := &m.fellowship
	if f.jammed == nil || f.jammed.Jam(now) == 0 || now.Sub(f.clearAt) < timing.Jam {
		return 0
	}
	if !slices.Contains(m.relays.Conns(m.directory.parse(m.options.Relays)), f.jammed) {
		return 0
	}
	return f.jammed.Jam(now)
}

// pull paces a host's visitors by the wait that a payment would meet, and returns when to do so again.
func (m *Mesh) pull(now time.Time) time.Time {
	if m.directory.storing == 0 {
		return time.Time{}
	}
	wait := m.loop.Lag() + m.jam(now)
	// Strangers take no credit, so holding members back would not shorten their line.
	if i := slices.IndexFunc(m.calls.incoming, func(c incomingCall) bool { return m.directory.knows(c.caller) }); i >= 0 {
		wait += now.Sub(m.calls.incoming[i].at)
	}
	return m.relays.Pull(now, wait)
}
