package mesh

import (
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/mesh/meshpb"
	"github.com/strandline/strandline/internal/task"
)

const (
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
	hauled    int64 // bytes of feed or bulk written; belongs to the writer
	outbound  bool
	stranger  bool // counted among the strangers' sessions
	storage   bool // the other end stores a strand of this device's
	serving   bool // this end stores for the other, which stores nothing for it

	roundTrip time.Duration
	heard     time.Time // when anything last arrived
	active    time.Time // when a message last passed
	// owed is when the oldest ping that has had no answer was sent, and ackDue when this side must write.
	owed, ackDue time.Time
	writing      bool // a record with a ping is on its way into the stream
	pingWanted   bool
	inquiry      inquiry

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
		serving: !theirs.GetStorage() && p.up.directory.storesFor(p.id),
	}
}

func (s *session) start() {
	up := s.peer.up
	if (s.class == live || s.class == steady && up.hub.Load()) && s.storage && up.directory.storesFor(s.peer.id) {
		// It carries the consensus of thousands of strands, and an equal share with each of a crowd of devices is too little.
		s.stream.Overtake()
	}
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
			next.reached(s.owed.Add(s.patience() / 2))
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
