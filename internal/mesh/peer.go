package mesh

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/shaper"
	"github.com/strandline/strandline/internal/task"
)

// class says which of a peer's sessions carries a lane. Each has its own circuit, so that none waits behind another.
type class uint8

const (
	live class = iota
	bulk
	// steady takes its lane over from live when there is much of it. Otherwise, on a lossy link, an answer would wait
	// for every lost packet of the feed ahead of it.
	steady
	// mirror carries second copies of small messages, and no lane of its own.
	mirror
	classes
)

// rank says whom a session yields to. Between voters the steady lane is what commits wait on.
func (c class) rank(serving bool) shaper.Class {
	switch {
	case c == bulk:
		return shaper.Bulk
	case c == steady && serving:
		return shaper.Feed
	default:
		return shaper.Live
	}
}

// heavySteady is how many bytes in the steady lane make a session of its own worth while.
const heavySteady = 32 << 10

// queueLimits bounds the bytes waiting for one peer in each lane.
var queueLimits = [lanes]int{link.Early: 1 << 20, link.Urgent: 16 << 20, link.Steady: 96 << 20, link.Bulk: 32 << 20, control: 4 << 10}

// What a device in no circle may cost. It is enough to redeem an invitation.
const (
	strangerMessage           = 64 << 10
	strangerQueue             = 1 << 20
	strangerMessagesPerSecond = 20
	strangerMessageBurst      = 100
	// These are for all strangers together. Only storage expects a crowd of them, when many join at once.
	strangerCallsPerSecond = 1000
	strangerCallBurst      = 4000
	strangersAtStorage     = 4000
	strangersElsewhere     = 64
)

const (
	maxSessions = 12
	// peerMemory is how long a peer with no session is remembered, for its backoff and its last problem.
	peerMemory = 2 * time.Minute
)

// peer is this device's dealings with another.
type peer struct {
	up *uplink
	id ids.Device

	mu       sync.Mutex // also guards every session
	queues   [lanes]queue
	sessions []*session // oldest first
	// current sends each class's messages. While it is nil they wait.
	current [classes]*session
	// bulkOnLive is set when no bulk session can be had.
	bulkOnLive bool
	// These count toward heavySteady and mirrorAfter.
	steadyBytes, smallMessages int
	// instance is the run of the device that spoke last. Sessions with other runs are not written to.
	instance uint64
	filter   *twinFilter // that run's
	served   bool        // this device was serving that run
	calls    [classes]calling
	punch    punching
	detoured time.Time
	slowness time.Duration
	slowAt   time.Time
	heardAt  time.Time
	problem  error
	allowed  *rate.Limiter // of a stranger's messages
	used     time.Time
	retired  bool
}

func (p *peer) classOf(lane link.Lane) class {
	switch {
	case lane == link.Bulk && !p.bulkOnLive:
		return bulk
	case lane == link.Steady && p.current[steady] != nil:
		return steady
	default:
		return live
	}
}

func (p *peer) send(lane link.Lane, message []byte) (queued, retired bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.retired {
		return false, true
	}
	return p.enqueue(lane, message), false
}

func (p *peer) enqueue(lane link.Lane, message []byte) bool {
	q, limit := &p.queues[lane], queueLimits[lane]
	if q.bytes+len(message) > strangerQueue && !p.up.directory.knows(p.id) {
		limit = strangerQueue
	}
	queued := q.push(message, limit)
	p.punch.messages++
	c := p.classOf(lane)
	s := p.current[c]
	if s != nil {
		task.Notify(s.wake)
	}
	if s == nil || s.isOutdated() {
		p.call(c)
	}
	if lane == link.Urgent && len(message) <= maxTwin {
		p.considerMirror()
	}
	if lane == link.Steady && c == live {
		if p.steadyBytes += len(message); p.steadyBytes > heavySteady {
			p.steadyBytes = 0
			p.call(steady)
		}
	}
	return queued
}

// hasQueued reports whether any message is waiting for a session of the class.
func (p *peer) hasQueued(c class) bool {
	for lane := range p.queues {
		if !p.queues[lane].isEmpty() && p.classOf(link.Lane(lane)) == c {
			return true
		}
	}
	return false
}

// adopt starts a session whose handshake has just ended. The caller holds the lock.
func (p *peer) adopt(s *session) {
	s.filter = p.filterFor(s.instance)
	if s.instance != p.instance {
		p.punch.failures, p.punch.notBefore = 0, time.Time{}
	}
	if len(p.sessions) == maxSessions {
		oldest := slices.IndexFunc(p.sessions, func(s *session) bool { return p.current[s.class] != s })
		p.sessions[oldest].end()
	}
	p.sessions = append(p.sessions, s)
	p.instance, p.filter, p.problem, p.served = s.instance, s.filter, nil, s.serving
	p.calls[s.class].reset()
	p.bulkOnLive = false
	// A new session usually means that its caller has lost faith in the old.
	if current := p.current[s.class]; current == nil || s.merit() >= current.merit() {
		p.use(s.class, s)
	}
	p.choose()
	s.start()
}

// choose picks the best session of each class, and keeps the present one among equals so that order is kept.
// Then it sees that whatever is queued will leave.
func (p *peer) choose() {
	for c := range classes {
		best, merit := p.current[c], unusable
		if best != nil {
			merit = best.merit()
		}
		for _, s := range slices.Backward(p.sessions) {
			if s.class == c && s.merit() > merit {
				best, merit = s, s.merit()
			}
		}
		if merit == unusable {
			best = nil
		}
		p.use(c, best)
	}
	for c, s := range p.current {
		switch {
		case !p.hasQueued(class(c)):
		case s == nil:
			p.call(class(c))
		default:
			task.Notify(s.wake)
		}
	}
}

func (p *peer) use(c class, s *session) {
	if s != nil && s != p.current[c] {
		task.Notify(p.calls[c].answered)
	}
	p.current[c] = s
}

// admit reports whether a stranger's message is within its rate.
func (p *peer) admit() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.allowed == nil {
		p.allowed = rate.NewLimiter(strangerMessagesPerSecond, strangerMessageBurst)
	}
	return p.allowed.Allow()
}

// receive passes on a whole message.
func (p *peer) receive(lane link.Lane, message []byte, known bool) {
	switch {
	case !known && (lane == control || !p.admit()):
		p.up.metrics.refused.Add(1)
	case lane == control:
		p.receivePunch(message)
	default:
		p.up.deliver(p.id, lane, message)
	}
}

// startOver forgets past failures and doubts every session.
func (p *peer) startOver() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range p.calls {
		p.calls[c].reset()
	}
	p.punch.failures, p.punch.notBefore = 0, time.Time{}
	for _, s := range p.sessions {
		s.doubt(time.Now())
	}
	p.choose()
}

func (p *peer) retireIfIdle(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sessions) > 0 || slices.ContainsFunc(p.calls[:], calling.isBusy) || now.Sub(p.used) < peerMemory {
		return
	}
	p.retired = true
	p.up.peersMu.Lock()
	defer p.up.peersMu.Unlock()
	delete(p.up.peers, p.id)
}

func (p *peer) path() link.Path {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := cmp.Or(p.current[:]...)
	switch {
	case s == nil && p.problem != nil:
		return link.Path{Kind: link.NoPath, Problem: p.problem.Error(), Offline: errors.Is(p.problem, errOffline)}
	case s == nil:
		return link.Path{Kind: link.NoPath}
	case s.route.isDirect():
		conn := s.route.direct.conn
		return link.Path{Kind: link.Direct, Via: conn.Remote().String(), RoundTrip: conn.RoundTrip()}
	default:
		return link.Path{Kind: link.Relayed, Via: s.route.station.address.Public(), RoundTrip: s.roundTrip}
	}
}
