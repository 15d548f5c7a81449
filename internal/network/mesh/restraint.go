package mesh

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayconn"
)

// restraint is what a relay has asked of this device in its dealings with a host. A relay may lie, so only the one in use is
// heeded, and only for [timing.RelayWord]. See docs/formats/visits.md.
type restraint struct {
	// by is the relay, which first spoke at since. The time is forgotten once the host shows that it hears this device.
	by    *relayconn.Conn
	since time.Time
	// Nothing is to be sent before waitUntil, and little repeated before slowUntil.
	waitUntil, slowUntil time.Time
	slowBy               *relayconn.Conn
	// detoured says that the device has left a relay that made it wait.
	detoured bool
	// held says that messages are being kept back, as they last were at heldAt.
	held   bool
	heldAt time.Time
}

// relayInUse returns the relay through which the peer is being asked, or nil.
func (p *peer) relayInUse() *relayconn.Conn {
	switch {
	case p.current != nil:
		return p.current.route.relay
	case p.visit != nil:
		return p.visit.at
	default:
		return nil
	}
}

// heed reports whether a relay's word about the peer counts, and if so until when.
func (p *peer) heed(now time.Time, at *relayconn.Conn) (until time.Time, ok bool) {
	if at != p.relayInUse() || !p.is().voter || p.isFellowVoter() {
		return until, false
	}
	r := &p.restraint
	if r.by != at {
		r.by, r.since, r.waitUntil = at, now, time.Time{}
	} else if r.since.IsZero() || now.Sub(r.since) > timing.RelayWord+timing.Search {
		r.since = now
	}
	return r.since.Add(timing.RelayWord), true
}

// toldToWait takes a relay's word that a host is pressed.
func (m *Mesh) toldToWait(now time.Time, at *relayconn.Conn, f hop.Frame) {
	p := m.peers.byID[f.Device]
	wait, ok := hop.ParseWait(f.Body)
	if p == nil || !ok && f.Type == hop.TypeWait {
		return
	}
	if at == p.relayInUse() {
		p.restraint.slowUntil, p.restraint.slowBy = now.Add(timing.RelayWord), at
		p.noteBusy(p.restraint.slowUntil)
	}
	if _, ok := p.heed(now, at); !ok {
		return
	}
	m.relays.NoteCrowd(now)
	if wait > 0 {
		p.restraint.waitUntil = now.Add(wait)
		p.noteBusy(p.restraint.waitUntil.Add(timing.ComeBack))
		m.schedule.now(p)
	}
}

// toldOfSilence takes a relay's word that a host answers nobody. That puts a call off. The host may have died, so it is busy no longer.
func (m *Mesh) toldOfSilence(at *relayconn.Conn, host ids.Device) {
	p := m.peers.byID[host]
	if p == nil {
		return
	}
	if p.visit != nil && p.visit.at == at {
		p.visit.hostSilent = true
	}
	if at == p.relayInUse() {
		p.facts.busyUntil.Store(0)
	}
}

// noteRefusals follows a relay's word that its own link is full, which holds for every host behind it. Storage is never told that.
func (m *Mesh) noteRefusals(now time.Time) {
	if refused := m.relays.TakeRefused(); refused && m.directory.storing == 0 {
		for _, p := range m.peers.byID {
			p.heldUntil(now)
		}
	}
}

func (p *peer) noteBusy(until time.Time) {
	if f, began := &p.facts.busyUntil, p.mesh.began; until.After(f.get(began)) {
		f.set(began, until)
	}
}

// noteAbsent ends all that, since the relay in use has let the device through and the peer is not there.
// A relay that has just had a pressed host's word knows better.
func (p *peer) noteAbsent(now time.Time, at *relayconn.Conn) {
	if p.isSlow(now) && at != p.restraint.slowBy {
		return
	}
	p.restraint = restraint{}
	p.facts.busyUntil.Store(0)
}

// isBusy is as of [link.Network.BusyUntil].
func (p *peer) isBusy(now time.Time) bool { return now.Before(p.facts.busyUntil.get(p.mesh.began)) }

// isSlow reports whether a late answer is likelier to be in the host's queues than lost.
func (p *peer) isSlow(now time.Time) bool { return now.Before(p.restraint.slowUntil) }

// comesBack reports whether the device has been kept from the peer, which has not been heard since.
func (p *peer) comesBack(now time.Time) bool {
	return p.restraint.heldAt.After(p.heardAt) && now.Sub(p.restraint.heldAt) < timing.Search
}

// yields reports whether the device's asks go after those of devices that can still be served in good time.
// See [hop.Frame.Yields].
func (p *peer) yields(now time.Time) bool {
	v := p.visit
	return p.comesBack(now) || v != nil && !v.Answered() && v.Repeats() > 1 && !v.Over(now)
}

// trustsRelay reports whether no other way to a busy host is worth trying yet.
func (p *peer) trustsRelay(now time.Time) bool {
	r := &p.restraint
	return (p.isSlow(now) || p.comesBack(now)) && r.by == p.relayInUse() && (r.since.IsZero() || now.Sub(r.since) < timing.RelayWord)
}

// askedToWait returns until when a relay would have the device keep from the peer, for that host's sake or its own.
func (p *peer) askedToWait(at *relayconn.Conn) time.Time {
	if at == p.restraint.by {
		return task.Later(at.BusyUntil(), p.restraint.waitUntil)
	}
	return at.BusyUntil()
}

// heldUntil returns the time before which no message may be sent to the peer by any route, or the zero time.
// If its relay has had its say and still asks for that, it returns another relay to go through instead.
func (p *peer) heldUntil(now time.Time) (until time.Time, instead *relayconn.Conn) {
	at := p.relayInUse()
	if at == nil || !p.askedToWait(at).After(now) {
		return until, nil
	}
	limit, ok := p.heed(now, at)
	if !ok {
		return until, nil
	}
	if !p.restraint.detoured && now.Before(at.BusyUntil()) { // only this relay may be full
		if instead = p.relayAfter(now, at); instead != nil {
			p.noteBusy(now.Add(timing.RelayWord))
			return until, instead
		}
	}
	if !now.Before(limit) {
		if instead = p.relayAfter(now, at); instead != nil {
			return until, instead
		}
		p.restraint.since, limit = now, now.Add(timing.RelayWord)
	}
	until = timing.Earlier(p.askedToWait(at), limit)
	p.restraint.heldAt = now
	p.noteBusy(until.Add(timing.ComeBack))
	return until, nil
}

// relayAfter returns the next of the peer's likely relays that could be used now, or nil.
func (p *peer) relayAfter(now time.Time, at *relayconn.Conn) *relayconn.Conn {
	relays, _ := p.candidates()
	relays = slices.DeleteFunc(relays, func(c *relayconn.Conn) bool {
		return c != at && (c.Down() || now.Before(c.BusyUntil()) || p.visit != nil && slices.Contains(p.visit.absentAt, c))
	})
	if relays = relays[:min(len(relays), likelyRelays)]; len(relays) > 0 {
		if next := relays[(slices.Index(relays, at)+1)%len(relays)]; next != at {
			return next
		}
	}
	return nil
}

// restrain reports whether the peer's sessions must keep still, and then sends only their acknowledgements, for want of
// which the host would send more. Afterwards they go on as if by a new route, since the silence was this side's own.
func (p *peer) restrain(now time.Time) bool {
	c, r := p.current, &p.restraint
	if c == nil {
		r.held = false
		return false
	}
	until, instead := p.heldUntil(now)
	wasHeld := r.held
	switch r.held = !until.IsZero() && p.hasWork(now); {
	case r.held:
		if c.Established() {
			c.AckNow(now)
			c.transmit(now, nil)
		}
		p.mesh.schedule.at(p, until)
	case instead != nil:
		r.detoured = true
		c.Reached(now)
		c.setRoute(now, route{relay: instead}, true)
	case wasHeld:
		c.Reached(now)
		c.Rerouted(now, c.Leading())
	}
	return r.held
}

// restrainVisit reports whether a visit's letters must stay back. They are then due as the wait ends, since the courier's
// next repeat may be a second later.
func (p *peer) restrainVisit(now time.Time) bool {
	until, instead := p.heldUntil(now)
	if instead != nil {
		p.restraint.detoured = true
		p.visit.at, p.restraint.by, p.restraint.since, p.restraint.waitUntil = instead, instead, now, time.Time{}
	}
	if p.visit.restsUntil, p.visit.held = until, !until.IsZero(); p.visit.held {
		p.mesh.schedule.now(p)
	}
	return p.visit.held
}

// releaseVisit sends the letters whose wait has ended, and returns when that will be. A needless one would take
// another's turn at a host or relay that has just said that it is full.
func (p *peer) releaseVisit(now time.Time) time.Time {
	v := p.visit
	if v != nil && v.held && !now.Before(v.restsUntil) {
		if v.held = false; v.IsAwaited(now) && !p.mesh.standsAside(now) {
			p.repeat(now)
		}
	}
	if v == nil || !v.held {
		return time.Time{}
	}
	return v.restsUntil
}

// dropUnawaited ends the pursuit of a peer that is absent, silent or busy, once nobody waits for what there is to send it.
func (p *peer) dropUnawaited(now time.Time) {
	c := p.current
	missed := p.restraint.held || len(p.search.asked) > 0 || !p.search.since.IsZero() || c != nil && c.Stalled()
	if missed && c != nil && c.IsUnawaited(&p.queue) {
		p.search.asked, p.search.denials, p.search.since = nil, 0, time.Time{}
		p.giveUp(now)
	}
}
