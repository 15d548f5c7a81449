package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/relayconn"
)

// fellowship is how a host's fellow voters have lately been heard. Visitors may come by relays that have room, and then only
// the host knows that their entries have none.
type fellowship struct {
	// jammed is the relay of the latest that came through a jam, and clearAt when one last came another way.
	jammed  *relayconn.Conn
	clearAt time.Time
	// levelAt is when one was last heard that is not catching up.
	levelAt time.Time
	// missing is the latest that was silent, absent or catching up, at missingAt. Two different ones last were at twoMissingAt.
	missing                 ids.Device
	missingAt, twoMissingAt time.Time
}

// noteMissing says that a quorum may have to do without the peer, if that is a fellow.
func (p *peer) noteMissing(now time.Time) {
	f := &p.mesh.fellowship
	if p.mesh.directory.storing == 0 || !p.is().voter {
		return
	}
	if p.id != f.missing && now.Sub(f.missingAt) < timing.GiveUp {
		f.twoMissingAt = now
	}
	f.missing, f.missingAt = p.id, now
}

// noteFellow precedes the publishing of a packet's facts.
func (c *circuit) noteFellow(now time.Time) {
	p, f := c.peer, &c.peer.mesh.fellowship
	if p.facts.gaveUp() {
		p.returnedAt = now
	}
	if !c.Quorum {
		return
	}
	if p.isCatchingUp(now) {
		p.noteMissing(now)
	} else {
		f.levelAt = now
	}
	if at := c.route.relay; at != nil && at.Jam(now) > 0 {
		f.jammed = at
	} else {
		f.clearAt = now
	}
}

// isCatchingUp reports whether a fellow has just come back, and so is being sent all the entries that it has missed.
func (p *peer) isCatchingUp(now time.Time) bool { return now.Sub(p.returnedAt) < timing.GiveUp }

// entriesYield reports whether a fellow's entries should wait at a relay behind payments, which are committing without it.
// If another is missing too, some strand may need this one for its quorum.
func (p *peer) entriesYield(now time.Time) bool {
	f := &p.mesh.fellowship
	return p.isCatchingUp(now) && now.Sub(f.levelAt) < timing.LineWait && now.Sub(f.twoMissingAt) > timing.GiveUp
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
