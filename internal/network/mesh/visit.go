package mesh

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/session"
)

// This is the side of a device that has woken. Package letter has the protocol, and this finds its packets a way.

const (
	// silentRepeats is how many repeats in a row may draw nothing before the device makes a call instead.
	silentRepeats = 3
	// unreservedFor is how long a device that writes letters may be awake with no reservation. Most have paid and gone by then.
	unreservedFor = timing.Patience
)

// visit is a [letter.Visit], and the relay that it goes through.
type visit struct {
	*letter.Visit
	at *relayconn.Conn
	// absentAt are those of the relays tried that have said that the host is not there.
	tried, absentAt []*relayconn.Conn
	began           time.Time
	// sentAt is when a packet last left, and silentSince when the first did that no reply has followed.
	sentAt, silentSince time.Time
	// silences counts the repeats since then.
	silences int
	// restsUntil is when a relay's word next lets a packet leave, and held says that one is waiting for that.
	restsUntil time.Time
	held       bool
	// asking says that no message has come since the latest new letter, and timed that its reply will show the round trip.
	asking, timed bool
	// givenUp says that a call is being made instead. The visit sends nothing then, unless its first reply was only late.
	givenUp bool
	// hostSilent says that the host answers nobody, by a relay's word. Calls would only wait for it, and cost it far more.
	hostSilent bool
	// firstTrip is how long that reply took.
	firstTrip time.Duration
}

// mayVisit reports whether the peer is a host to which this device would write letters.
// A first letter ends all of this run's sessions at the host, so there must be none left here that could be taken up again.
func (p *peer) mayVisit() bool {
	_, granted := p.mesh.secrets.Hosts[p.id]
	return granted && len(p.circuits) == 0 && !p.mustCall && p.mesh.directory.storing == 0 && p.is().voter
}

// outrunsCall reports whether a visit has been answered after all, and sooner than the call that was to replace it.
func (p *peer) outrunsCall(now time.Time) bool {
	return p.mustCall && p.hasVisit(now) && p.visit.Answered() && (p.current == nil || !p.current.Established())
}

// writeLetter reports whether a message has gone as a letter.
func (p *peer) writeLetter(now time.Time, message link.Message) bool {
	if !p.mayVisit() && !p.outrunsCall(now) || !p.hasVisit(now) && (message.Lane != link.Early || !p.beginVisit(now)) {
		return false
	}
	v := p.visit
	echo := v.Repeats() == 0 && (p.delay == 0 || p.delay >= timing.LongTrip)
	packet := v.Write(now, message, echo)
	if packet == nil {
		return false
	}
	overdue := !v.silentSince.IsZero() && now.Sub(v.silentSince) >= link.RepeatAfter(p.delay)
	v.asking, v.timed = true, v.silentSince.IsZero() && message.Lane == link.Early
	if overdue { // so this way may be of no use
		p.repeat(now)
	}
	if p.visit == v && !v.givenUp && (!overdue || v.sentAt != now) {
		p.post(now, packet, echo)
	}
	return true
}

func (p *peer) hasVisit(now time.Time) bool { return p.visit != nil && p.visit.Current(now) }

func (p *peer) beginVisit(now time.Time) bool {
	m, host := p.mesh, p.mesh.secrets.Hosts[p.id]
	if p.endVisit(); host.Hub {
		p.flags |= session.Hub
	}
	v := &visit{began: now}
	if v.at = p.nextRelay(now, v); v.at == nil {
		return false
	}
	v.Visit = letter.Begin(now, host.Grant, m.greeting(p.id, now))
	p.visit, m.visits.byID[v.ID()], m.visits.byIndex[v.Own.Index] = v, p, p
	return true
}

func (p *peer) endVisit() {
	if v := p.visit; v != nil {
		delete(p.mesh.visits.byID, v.ID())
		p.mesh.visits.unindex(p, v.Own.Index)
		p.visit = nil
	}
}

// nextRelay returns the relay to try next, or nil. The best is one that has been heard in this visit, and then one that
// has not been tried. Among equals, the likeliest comes first.
func (p *peer) nextRelay(now time.Time, v *visit) *relayconn.Conn {
	relays, enough := p.candidates()
	relays = slices.DeleteFunc(relays, func(c *relayconn.Conn) bool { return c.Down() || slices.Contains(v.absentAt, c) })
	if len(relays) == 0 {
		return nil
	}
	rank := func(c *relayconn.Conn) int {
		switch {
		case c == v.at:
			return 5
		case c.Suspect() || slices.Index(relays, c) >= enough && c.HeardAt().Before(v.began):
			return 4
		case c.HeardAt().After(v.began):
			return 0
		case slices.Contains(v.tried, c):
			return 3
		case c.Outdone(now):
			return 2
		default:
			return 1
		}
	}
	next := slices.MinFunc(relays, func(a, b *relayconn.Conn) int { return rank(a) - rank(b) })
	v.tried = append(v.tried, next)
	return next
}

func (p *peer) post(now time.Time, packet []byte, echo bool) {
	v, class := p.visit, hop.Live
	if p.restrainVisit(now) {
		return
	}
	if p.yields(now) {
		class = hop.Feed
	}
	v.sentAt, v.silentSince, p.usedAt = now, cmp.Or(v.silentSince, now), now
	p.mesh.counts.letters++
	v.at.Post(now, hop.Frame{Type: hop.TypeCall, Class: class, ToStorage: true, Device: p.id, Body: packet}, echo && !p.isSlow(now))
}

// isDelivering is false of a nil visit, and of one whose host is known not to be where the letters went.
func (v *visit) isDelivering(lane link.Lane) bool {
	return v != nil && !v.Over(time.Now()) && !slices.Contains(v.absentAt, v.at) && v.Lacks(time.Now(), lane)
}

// Repeat implements [link.Network].
func (m *Mesh) Repeat(to ids.Device) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collect()
	now := time.Now()
	if p := m.peers.byID[to]; p != nil && p.visit != nil && m.awake != nil && !m.standsAside(now) {
		p.repeat(now)
		m.kick()
	}
}

// repeat follows up letters whose answer is overdue. A relay that has shown that it works gets the first repeat,
// or a slow host would send all its visitors to other relays.
func (p *peer) repeat(now time.Time) {
	v := p.visit
	switch {
	case v.Over(now), v.Resumed() && !v.asking:
		p.endVisit()
		return
	case v.givenUp, now.Sub(v.sentAt) < timing.FirstRetry: // another strand's courier has just asked
		return
	case v.at.IsOpening() && now.Sub(v.began) < timing.TryElsewhere: // nothing has left yet
		v.sentAt = now
		return
	case p.restrainVisit(now):
		return
	case p.isSlow(now) && now.Sub(v.sentAt) < timing.SlowResend:
		v.restsUntil = v.sentAt.Add(timing.SlowResend)
		return
	case v.Repeats() == letter.MaxRepeats && v.silentSince.IsZero(): // the host is only slow
		p.spillProbes(now)
		return
	case v.Repeats() == letter.MaxRepeats && now.Sub(v.silentSince) < link.RepeatAfter(v.firstTrip) && v.Answered(): // or the way is
		return
	case v.silences == silentRepeats && !v.Answered() && !v.hostSilent || v.Repeats() == letter.MaxRepeats:
		p.abandonVisit(now)
		return
	}
	if p.trustsRelay(now) {
		p.sendRepeat(now)
		return
	}
	if v.silences > 0 || v.at.HeardAt().Before(v.began) || slices.Contains(v.absentAt, v.at) {
		if v.at.HeardAt().Before(v.sentAt) {
			v.at.Check(now) // which finds a relay that has died, or a network that blocks UDP
		}
		if !p.moveVisit(now) {
			p.abandonVisit(now)
			return
		}
	}
	v.silences++
	p.sendRepeat(now)
}

// moveVisit reports whether there was a relay to go on at.
func (p *peer) moveVisit(now time.Time) bool {
	next := p.nextRelay(now, p.visit)
	p.visit.at = cmp.Or(next, p.visit.at)
	return next != nil
}

// spillProbes has a session bring the host those that no repeat would.
func (p *peer) spillProbes(now time.Time) {
	for _, message := range p.visit.Salvage(now) {
		message.Letter = false
		p.enqueue(now, message)
	}
}

func (p *peer) sendRepeat(now time.Time) {
	v := p.visit
	if v.sentAt, v.timed = now, false; v.Overflows(now) {
		p.spillProbes(now)
	}
	for _, packet := range v.Repeat(now) {
		p.mesh.counts.resentBytes += int64(len(packet))
		p.post(now, packet, false)
	}
}

// abandonVisit begins afresh. If the host has never answered, and is not said to be busy, that is by a handshake, which has every way to find a peer.
// One that has may only be overloaded, and is spared that work. A transaction stays behind, since it may have arrived.
// Its courier will ask after it.
func (p *peer) abandonVisit(now time.Time) {
	probes := p.visit.Salvage(now)
	p.mustCall = !p.visit.Answered() && !p.isBusy(now)
	if p.visit.givenUp = p.mustCall; !p.mustCall {
		p.endVisit()
	}
	for _, message := range probes {
		p.enqueue(now, message)
	}
	p.mesh.schedule.now(p)
}

// visitAbsent takes a relay's word that the host is not there. A hub is at every relay unless it has died, and then
// the other voters' answers are likely to make it unneeded. So it is sought further only by a repeat.
func (p *peer) visitAbsent(now time.Time, at *relayconn.Conn) {
	v := p.visit
	if v == nil || v.givenUp || v.at != at || v.silentSince.IsZero() || slices.Contains(v.absentAt, at) {
		return
	}
	v.absentAt = append(v.absentAt, at)
	p.noteAbsent(now, at)
	if wasHub := p.flags&session.Hub != 0; wasHub && len(v.absentAt) == 1 && p.queue.Len(now) == 0 {
		return
	}
	if len(v.absentAt) == likelyRelays || !p.moveVisit(now) {
		p.abandonVisit(now)
	} else {
		p.sendRepeat(now)
	}
}

// readReply takes a packet of kind [letter.Reply], [letter.LaterReply] or [letter.Unknown].
func (m *Mesh) readReply(now time.Time, from route, kind letter.Kind, id letter.ID, packet []byte) {
	p := m.visits.byID[id]
	if p == nil {
		return
	}
	v, wasAnswered := p.visit, p.visit.Answered()
	if kind == letter.Unknown {
		p.abandonVisit(now)
		return
	}
	message, next, ok := v.Read(packet)
	if !ok {
		return
	}
	if !wasAnswered {
		v.givenUp, v.firstTrip = false, now.Sub(v.began)
		m.noteHost(p.id, cmp.Or(next, m.secrets.Hosts[p.id].Grant), v.Peer.Flags)
	}
	if v.timed && message != nil {
		p.noteTrip(now, now.Sub(v.sentAt))
	}
	if message != nil || !wasAnswered || !v.silentSince.IsZero() {
		v.at, v.absentAt, v.silentSince, v.silences, v.timed = from.relay, nil, time.Time{}, 0, false
		p.heardInVisit(now)
		p.takeFromVisit(now, v.Peer, message)
	}
	if !wasAnswered && message == nil && v.Lacks(now, link.Early) { // the host's clock differs, so it takes only later letters
		p.sendRepeat(now)
	}
	if v.asking = v.asking && (message == nil || v.Lacks(now, link.Early) || v.Lacks(now, link.Urgent)); p.queue.Len(now) > 0 {
		m.schedule.now(p)
	}
}

// stay makes a session of a visit, for the messages in the queue, and begins a visit if need be. It reports false if
// only a call will do.
func (p *peer) stay(now time.Time) bool {
	switch {
	case p.reception != nil:
		return p.stayAsHost(now)
	case !p.mayVisit():
		return false
	case p.visit != nil && !p.visit.Answered() && !p.hasVisit(now):
		p.abandonVisit(now)
	case !p.hasVisit(now):
		if !p.beginVisit(now) {
			return false
		}
		p.visit.timed = true
		p.post(now, p.visit.Knock(now), false)
	case p.visit.Answered():
		p.resumeVisit(now)
	case !now.Before(p.stayDue()):
		p.repeat(now)
	}
	return !p.mustCall
}

// stayDue is when the queue has waited long enough for a visit's first reply.
func (p *peer) stayDue() time.Time {
	return task.Later(p.visit.restsUntil, p.visit.sentAt.Add(link.RepeatAfter(p.delay)<<max(p.visit.silences-1, 0)))
}

// resumeVisit names the host in the session's first packets, so that one which has forgotten the visit says so.
func (p *peer) resumeVisit(now time.Time) *circuit {
	c := p.adopt(now, p.visit.Resume(p.delay), route{relay: p.visit.at}, true)
	if c != nil && p.current == nil {
		p.use(c)
	}
	return c
}

// takeLeave has a host forget a device that is going to sleep. Its next waking needs no session.
func (p *peer) takeLeave(now time.Time) {
	p.endVisit()
	p.mustCall = false
	if _, granted := p.mesh.secrets.Hosts[p.id]; !granted || p.mesh.directory.storing > 0 {
		return
	}
	for _, c := range slices.Clone(p.circuits) {
		if c.route.isSet() && c.route.forwarder == nil {
			c.signal(now, c.route, []byte{signalGoodbye})
		}
		c.close()
	}
}

// isUnreserved reports whether the device does without a reservation, since it has only written letters, and nobody needs to call it.
func (m *Mesh) isUnreserved() bool {
	return !m.visits.reserveAt.IsZero() && !m.directory.expectsCalls() && len(m.options.Relays) == 0
}

// reserve ends that.
func (m *Mesh) reserve() {
	if !m.visits.reserveAt.IsZero() {
		m.visits.reserveAt = time.Time{}
		m.rehome()
	}
}
