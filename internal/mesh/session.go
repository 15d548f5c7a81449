package mesh

import (
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/mesh/meshpb"
	"github.com/strandline/strandline/internal/task"
)

// A session that receives data answers within ackDelay, with data or an empty record. So a sender that hears nothing
// for much longer knows that the path has stalled, and an idle session sends nothing at all.
const (
	ackDelay = 150 * time.Millisecond
	// livePatience is how long silence is borne beyond a few round trips. Then messages wait for another session.
	livePatience = 600 * time.Millisecond
	// bulkPatience allows for queues at a relay's cap.
	bulkPatience = 5 * time.Second
	// A peer that proves to have been slow, not gone, gets that much more patience for a while. New sessions would only
	// make it slower.
	maxSlowness, slownessMemory = 4 * time.Second, 20 * time.Second
	// A silent session is kept this much longer, in case it was only slow.
	relayedGrace = 10 * time.Second
	directGrace  = 3 * time.Second

	idleLife = 2 * time.Minute
	// storageIdleLife keeps the paths between voters warm. An idle relayed session costs no traffic.
	storageIdleLife = 30 * time.Minute
	// shortIdleLife is for strangers, and for sessions that another has replaced.
	shortIdleLife = 30 * time.Second
	// leavingIdleLife is for sessions through a relay that is draining.
	leavingIdleLife = 300 * time.Millisecond
)

var errStalled = errors.New("the device stopped answering")

// route is what a session runs over: a relay or a direct connection.
type route struct {
	station *station
	direct  *directPath
}

func (r route) isDirect() bool { return r.direct != nil }

func (r route) isLeaving() bool { return r.station != nil && r.station.leaving.Load() }

func (r route) retain() {
	if r.isDirect() {
		r.direct.retain()
	} else {
		r.station.retain()
	}
}

func (r route) release() {
	if r.isDirect() {
		r.direct.release()
	} else {
		r.station.release()
	}
}

// session is an encrypted channel to a peer. The peer's lock guards it.
type session struct {
	peer      *peer
	route     route
	class     class
	instance  uint64
	stream    leg.Stream
	ciphers   ciphers
	wake      chan struct{} // rouses the writer
	filter    *twinFilter
	mirroring mirroring
	outbound  bool
	stranger  bool // counted among the strangers' sessions
	storage   bool // the other end stores a strand of this device's

	roundTrip time.Duration
	heard     time.Time // when anything last arrived
	active    time.Time // when a message last passed
	// owed is when the oldest write that has had no answer was made, and ackDue when this side must write.
	owed, ackDue time.Time
	writing      bool
	pingWanted   bool

	suspect   bool
	finishing bool // this side has nothing more to say
	halves    int  // directions that have ended cleanly
	ended     bool

	timer *time.Timer
	armed time.Time
}

func (p *peer) newSession(r route, stream leg.Stream, h *handshake, c class, theirs *meshpb.Hello) *session {
	now := time.Now()
	p.up.directory.noteHub(p.id, theirs.GetHub())
	return &session{
		peer: p, route: r, class: c, instance: theirs.GetInstance(), stream: stream, ciphers: h.ciphers,
		wake: make(chan struct{}, 1), storage: theirs.GetStorage(), heard: now, active: now,
	}
}

func (s *session) start() {
	up := s.peer.up
	s.route.retain()
	up.metrics.sessions(s.route).Add(1)
	if s.stranger {
		up.strangerSessions.Add(1)
	}
	s.armed = time.Now().Add(ackDelay)
	s.timer = time.AfterFunc(ackDelay, s.tick)
	go s.writeLoop()
}

const unusable = 0

// merit ranks a peer's sessions.
func (s *session) merit() int {
	switch {
	case s.suspect || s.finishing || s.instance != s.peer.instance:
		return unusable
	case s.route.isLeaving():
		return 1
	case s.route.isDirect():
		return 3
	default:
		return 2
	}
}

// isOutdated reports whether a better session could be had.
func (s *session) isOutdated() bool {
	return s.route.isLeaving() || (s.class != live && !s.route.isDirect() && s.peer.directPath() != nil)
}

func (s *session) hasWork() bool { return s.peer.current[s.class] == s && s.peer.hasQueued(s.class) }

// arm makes tick run no later than at.
func (s *session) arm(at time.Time) {
	if !s.ended && at.Before(s.armed) {
		wait := max(time.Until(at), 0)
		s.armed = time.Now().Add(wait)
		s.timer.Reset(wait)
	}
}

func (s *session) patience() time.Duration {
	if s.class == bulk {
		return bulkPatience
	}
	patience := livePatience + 3*min(s.roundTrip, time.Second)
	if p := s.peer; p.slowness > 0 && time.Since(p.slowAt) < slownessMemory {
		patience += p.slowness
	}
	return patience
}

// expectAnswer notes a write that the other end must acknowledge.
func (s *session) expectAnswer(now time.Time) {
	if s.owed.IsZero() {
		s.owed = now
		s.arm(now.Add(s.patience()))
	}
}

// hear notes that bytes arrived. With data among them, they must be acknowledged.
func (s *session) hear(now time.Time, data bool, messages int) {
	p := s.peer
	if s.roundTrip == 0 && !s.owed.IsZero() { // the caller's first record, which answers the handshake
		s.roundTrip = now.Sub(s.owed)
	}
	if waited := now.Sub(s.owed); s.suspect && s.class != bulk && waited > s.patience() {
		p.slowness, p.slowAt = min(waited, maxSlowness), now
	}
	s.heard, s.owed = now, time.Time{}
	if s.writing || s.finishing {
		s.expectAnswer(now)
	}
	if data && s.ackDue.IsZero() {
		s.ackDue = now.Add(ackDelay)
		s.arm(s.ackDue)
	}
	changed := s.suspect
	s.suspect = false
	if messages > 0 {
		s.active = now
		p.punch.messages += messages
		if current := p.current[s.class]; current != s {
			// The peer prefers this session, perhaps because it found the other dead.
			if current != nil && now.Sub(current.heard) > livePatience/2 {
				current.doubtRoute(now, s)
			}
			p.instance, p.filter, changed = s.instance, s.filter, true
		}
	}
	if changed {
		p.choose()
	}
}

// doubt stops using the session until it answers a ping. The caller then has the peer choose again.
func (s *session) doubt(now time.Time) {
	if !s.suspect {
		s.suspect, s.pingWanted = true, true
		s.expectAnswer(now)
		task.Notify(s.wake)
	}
}

// doubtRoute doubts every session that is likely to share this one's fate, but for one known to work.
// Two direct connections to a peer cross the same network.
func (s *session) doubtRoute(now time.Time, working *session) {
	for _, other := range s.peer.sessions {
		if other != working && other.route.station == s.route.station {
			other.doubt(now)
		}
	}
}

// finish ends the session without losing anything: each side stops writing, and reads until the other has.
func (s *session) finish() {
	if !s.finishing {
		s.finishing = true
		s.expectAnswer(time.Now())
		task.Notify(s.wake)
	}
}

// end abandons the session. The caller then has the peer choose again.
func (s *session) end() {
	if s.ended {
		return
	}
	p, up := s.peer, s.peer.up
	s.ended, s.finishing = true, true
	s.timer.Stop()
	task.Notify(s.wake)
	p.sessions = slices.DeleteFunc(p.sessions, func(other *session) bool { return other == s })
	p.used = time.Now()
	up.metrics.sessions(s.route).Add(-1)
	if s.stranger {
		up.strangerSessions.Add(-1)
	}
	s.route.release()
	if s.halves < 2 {
		go s.stream.Reset() // over TCP this may block
	}
}

// halfEnded is called by the reader and by the writer as each stops.
func (s *session) halfEnded(cleanly bool) {
	s.peer.mu.Lock()
	defer s.peer.mu.Unlock()
	if cleanly {
		s.halves++
		s.finish()
	}
	if !cleanly || s.halves == 2 {
		s.end()
	}
	s.peer.choose()
}

func (s *session) tick() {
	p := s.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.ended {
		return
	}
	now := time.Now()
	p.up.noteLag(now.Sub(s.armed))
	next := earliest{now, now.Add(storageIdleLife)}
	if s.stranger && p.up.directory.knows(p.id) {
		s.stranger = false
		p.up.strangerSessions.Add(-1)
	}
	if !s.ackDue.IsZero() && next.reached(s.ackDue) {
		task.Notify(s.wake)
	}
	if !s.owed.IsZero() {
		s.watchSilence(&next)
	}
	if !s.ended && next.reached(s.active.Add(s.idleLife())) {
		if s.isFallback() {
			next.reached(now.Add(shortIdleLife))
		} else {
			s.finish()
			next.reached(s.owed.Add(s.patience()))
		}
	}
	p.choose()
	if s == p.current[live] {
		p.punchWhenDue(&next)
	}
	if !s.ended {
		s.armed = next.at
		s.timer.Reset(next.at.Sub(now))
	}
}

func (s *session) watchSilence(next *earliest) {
	grace := relayedGrace
	if s.route.isDirect() {
		grace = directGrace
	}
	due := s.owed.Add(s.patience() + s.peer.up.allowance())
	switch {
	case !next.reached(due):
	case next.reached(due.Add(grace)):
		s.end()
	case !s.suspect && !s.finishing:
		s.stalled(next.now)
	}
}

// stalled doubts all that shares the session's route, and looks for another way at once.
func (s *session) stalled(now time.Time) {
	p := s.peer
	p.up.metrics.stalls.Add(1)
	wasCurrent := p.current[s.class] == s
	s.doubtRoute(now, nil)
	if !s.route.isDirect() {
		s.route.station.check()
	}
	if p.choose(); wasCurrent && p.current[s.class] == nil {
		p.problem = errStalled
		p.call(s.class)
	}
}

func (s *session) idleLife() time.Duration {
	switch p := s.peer; {
	case s.route.isLeaving():
		return leavingIdleLife
	case p.current[s.class] != s || !p.up.directory.knows(p.id):
		return shortIdleLife
	case s.storage && s.class == live && !s.route.isDirect() && p.up.directory.storesFor(p.id):
		return storageIdleLife
	default:
		return idleLife
	}
}

// isFallback reports whether this is the session that takes over if the direct path dies.
func (s *session) isFallback() bool {
	if s.class != live || s.peer.directPath() == nil {
		return false
	}
	for _, other := range slices.Backward(s.peer.sessions) {
		if other.class == live && !other.route.isDirect() && !other.route.isLeaving() && other.merit() != unusable {
			return other == s
		}
	}
	return false
}
