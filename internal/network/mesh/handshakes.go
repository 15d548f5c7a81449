package mesh

import (
	"bytes"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/letter"
	"github.com/strandline/strandline/internal/network/session"
)

const (
	// callQueue bounds the calls that wait to be answered. Strangers may take only a quarter of it.
	callQueue              = 1024
	strangerCallsPerSecond = 1000
	strangerCallBurst      = 4000
	// A call that has waited callWait is turned away. Its caller repeats it about as often.
	callWait = timing.MaxResendGap
	// Calls are answered for callTurn in each of the turns that the loop gives to arrivals.
	callTurn = 2 * time.Millisecond
)

// job is public-key work, which runs without the lock. What it returns runs under it.
type job func() (then func(now time.Time))

// handshakes keeps public-key work away from the packets of sessions that exist.
type handshakes struct {
	// own are this device's calls, of which each peer has one or two at most. They go first.
	own []job
	// incoming has the oldest first.
	incoming  []incomingCall
	workers   int
	answering map[ids.Device]bool
	strangers *rate.Limiter
	// stamp is the latest in this device's greetings, and beforeRun the last from before it started.
	stamp, beforeRun uint64
}

// incomingCall is a call that waits to be answered.
type incomingCall struct {
	caller ids.Device
	from   route
	index  uint32
	at     time.Time
	answer job
}

func newHandshakes() handshakes {
	return handshakes{
		answering: map[ids.Device]bool{}, strangers: rate.NewLimiter(strangerCallsPerSecond, strangerCallBurst),
		beforeRun: uint64(time.Now().UnixNano() - 1),
	}
}

func (m *Mesh) startOwn(j job) {
	m.calls.own = append(m.calls.own, j)
	m.staff()
}

func (m *Mesh) staff() {
	if h, a := &m.calls, m.awake; h.workers < max(1, runtime.GOMAXPROCS(0)/2) {
		h.workers++
		a.running.Go(func() { m.work(a) })
	}
}

func (m *Mesh) work(a *awake) {
	h := &m.calls
	m.mu.Lock()
	defer m.mu.Unlock()
	endTurn := func() {}
	defer func() { endTurn() }()
	for began := time.Now(); len(h.own)+len(h.incoming) > 0; {
		j := h.next()
		m.mu.Unlock()
		then := j()
		m.mu.Lock()
		if m.awake == a {
			then(time.Now())
			m.turnAwayOldCalls(time.Now())
			m.deliver()
			m.kick()
		}
		if len(h.incoming) > 0 && time.Since(began) >= callTurn {
			m.mu.Unlock()
			endTurn()
			endTurn, _ = m.loop.Turn(a.ctx, loop.Arrivals) // if that has ended, the line is being emptied
			began = time.Now()
			m.mu.Lock()
		}
	}
	h.workers--
}

// next takes a job. Of a standing line of calls the newest go first, since the oldest would be answered too late.
func (h *handshakes) next() (j job) {
	switch last := len(h.incoming) - 1; {
	case len(h.own) > 0:
		j = h.own[0]
		h.own = slices.Delete(h.own, 0, 1)
	case time.Since(h.incoming[0].at) > timing.BurstWait:
		j = h.incoming[last].answer
		h.incoming = slices.Delete(h.incoming, last, last+1)
	default:
		j = h.incoming[0].answer
		h.incoming = slices.Delete(h.incoming, 0, 1)
	}
	return j
}

func (m *Mesh) turnAwayOldCalls(now time.Time) {
	h, old := &m.calls, 0
	for ; old < len(h.incoming) && now.Sub(h.incoming[old].at) > callWait; old++ {
		delete(h.answering, h.incoming[old].caller)
		m.turnAway(now, h.incoming[old])
	}
	h.incoming = slices.Delete(h.incoming, 0, old)
}

// turnAway says why a call isn't answered. The caller would take silence for absence.
func (m *Mesh) turnAway(now time.Time, c incomingCall) {
	m.counts.refused++
	m.reply(now, c.caller, c.from, session.Busy(c.index))
}

// greeting picks an index for a new session.
func (m *Mesh) greeting(peer ids.Device, now time.Time) session.Greeting {
	index := uint32(ids.Nonce() >> 1)
	for m.circuitAt(index) != nil || m.visits.byIndex[index] != nil {
		index++
	}
	m.calls.stamp = max(m.calls.stamp+1, uint64(now.UnixNano()))
	return session.Greeting{
		Index: index, Run: m.run, Stamp: m.calls.stamp, Token: session.TokenFor(m.key, peer, index), Flags: m.flags(), Level: m.options.Level,
	}
}

// call opens a session. Its first packet takes the Early messages from the queue, unless that is nil.
func (p *peer) call(now time.Time, way route, queue *session.Queue) *circuit {
	m := p.mesh
	greeting := m.greeting(p.id, now)
	c := &circuit{Session: session.New(greeting.Index, p.delay), caller: true}
	p.add(c, now)
	c.setRoute(now, way, true)
	frames := c.FirstFrames(now, queue)
	m.counts.handshakes++
	m.startOwn(func() func(time.Time) {
		call, err := session.NewCall(m.key, p.id, greeting, frames)
		return func(now time.Time) {
			switch {
			case c.closed:
			case err != nil:
				p.giveUp(now)
				c.close()
				p.search.problem = err.Error()
			default:
				c.call = call
				c.Dial(now, call)
				m.schedule.now(p)
			}
		}
	})
	return c
}

// answered checks the answer to a call, and takes the way by which it came.
func (c *circuit) answered(from route, packet []byte) {
	if c.call == nil || c.finishing {
		return
	}
	p, m, call := c.peer, c.peer.mesh, c.call
	c.finishing, packet = true, bytes.Clone(packet)
	m.startOwn(func() func(time.Time) {
		h, err := call.Finish(packet)
		return func(now time.Time) {
			following := c.following
			if c.finishing, c.following = false, nil; err != nil || c.closed {
				return
			}
			c.Connect(now, h)
			if p.mustCall = false; p.visit != nil && p.visit.givenUp {
				p.endVisit()
			}
			m.noteHost(p.id, letter.ParseGrant(h.Grant), c.Peer.Flags)
			c.call, c.confirmed, p.stamp, m.peers.byToken[c.Peer.Token] = nil, true, max(p.stamp, c.Peer.Stamp), c
			c.setRoute(now, from, true)
			p.use(c)
			c.heard(now, &session.Arrival{Flags: c.Peer.Flags})
			for _, packet := range following {
				c.receive(now, from, packet)
			}
		}
	})
}

// keepForKeys holds a packet that has come right behind the answer, while that is being checked.
func (c *circuit) keepForKeys(packet []byte) {
	const firstWindow = 64
	if c.finishing && len(c.following) < firstWindow {
		c.following = append(c.following, bytes.Clone(packet))
	}
}

// called answers a call. The relay says who it is from, which is believed only as far as the choice of queue.
func (m *Mesh) called(now time.Time, from route, caller ids.Device, index uint32, packet []byte) {
	if session.VersionOf(packet) != session.Version {
		m.reply(now, caller, from, session.OtherVersion(index))
		// Any relay can make such a call up, so it says nothing against a peer that has spoken this version.
		if m.directory.knows(caller) && m.peer(caller, now).heardAt.IsZero() {
			m.peer(caller, now).noteVersion(now, packet)
		}
		return
	}
	// An old call may have been answered by the last run, or before its caller was forgotten. Once that has been heard, its own
	// stamps are the measure, so a clock that is behind costs it one round trip, once.
	h := &m.calls
	newest := max(h.beforeRun, uint64(now.Add(-letter.FreshFor).UnixNano()))
	if p := m.find(caller); p != nil {
		if p.answerAgain(now, from, packet) {
			return
		}
		if newest = max(newest, p.stamp); !p.heardAt.IsZero() && p.stamp != 0 { // a reply leaves no stamp
			newest = p.stamp
		}
	}
	if m.turnAwayOldCalls(now); h.answering[caller] {
		return
	}
	call := incomingCall{caller: caller, from: from, index: index, at: now}
	if len(h.incoming) >= callQueue || !m.directory.knows(caller) && (len(h.incoming) >= callQueue/4 || !h.strangers.AllowN(now, 1)) {
		m.turnAway(now, call)
		return
	}
	greeting, grant := m.greeting(caller, now), m.grantFor(now, caller)
	h.answering[caller], packet = true, bytes.Clone(packet)
	m.counts.handshakes++
	call.answer = func() func(time.Time) {
		outcome, err := session.Answer(m.key, caller, packet, greeting, newest, grant...)
		return func(now time.Time) {
			if delete(h.answering, caller); err == nil && m.circuitAt(greeting.Index) == nil {
				m.peer(caller, now).accept(now, from, greeting.Index, outcome)
			}
		}
	}
	h.incoming = append(h.incoming, call)
	m.staff()
}

// answerAgain reports whether a call has been answered before. The caller may have missed that, so it is repeated.
func (p *peer) answerAgain(now time.Time, from route, call []byte) bool {
	for _, c := range p.circuits {
		if answer, same := c.Answers(call); same {
			if answer != nil && from != c.route {
				c.setRoute(now, from, false)
				p.mesh.schedule.now(p)
			}
			p.mesh.send(now, p, from, hop.Live, answer)
			return true
		}
	}
	return false
}

// accept starts the callee's side. A call that isn't fresh may be a replay, so its session displaces none and proves
// nothing until the caller has used it.
func (p *peer) accept(now time.Time, from route, index uint32, h *session.Handshake) {
	m := p.mesh
	c := &circuit{Session: session.New(index, p.delay)}
	p.add(c, now)
	c.setRoute(now, from, false)
	m.arrival.Limits = p.limits()
	c.Accept(h, &m.arrival)
	p.stamp, m.peers.byToken[c.Peer.Token] = max(p.stamp, c.Peer.Stamp), c
	m.schedule.now(p)
	if h.Fresh {
		p.use(c)
		m.arrival.Flags = c.Peer.Flags
		c.heard(now, &m.arrival)
	}
	m.charge(p)
}

// mayBeReplay reports whether the session came of a call, and the caller has yet to use it.
func (c *circuit) mayBeReplay() bool { return !c.caller && !c.confirmed }

// isNewer reports whether one session with a run of the peer began after another.
func (p *peer) isNewer(a, b *circuit) bool {
	return a.Established() && a.Peer.Run == b.Peer.Run && a.Peer.Stamp > b.Peer.Stamp
}

// use sends new messages by an established circuit. Early ones that another may never deliver move to it too.
func (p *peer) use(c *circuit) {
	if old := p.current; old != nil && old != c && (!old.Established() || old.Peer.Run != c.Peer.Run) {
		old.Salvage(&p.queue)
	} else if old != nil && old != c {
		old.Hurry()
	}
	p.current = c
}

// winsCrossing reports whether both sides called at once, and this is the session to keep: the one that the lower id
// began. While each side sends by its own, no acknowledgement can ride in an answer.
func (c *circuit) winsCrossing() bool {
	p := c.peer
	return !c.caller && p.current.caller && p.current.Peer.Run == c.Peer.Run && !c.isReplaced() && p.id.Compare(p.mesh.key.Device) < 0
}
