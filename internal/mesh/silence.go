package mesh

import (
	"time"

	"github.com/strandline/strandline/internal/task"
)

// A session that receives a ping answers within ackDelay, with data or an empty record. Pings ride on data, so an idle
// session sends nothing at all.
//
// A late answer may be lost or merely queued, and new sessions would only lengthen a queue. What tells the two apart
// is the first hop, whose own acknowledgements wait in no circuit: if that is silent too the session is left quickly,
// and otherwise only after much longer.
const (
	ackDelay = 150 * time.Millisecond
	// livePatience is how long silence is borne beyond a few round trips. Then messages wait for another session.
	livePatience = 600 * time.Millisecond
	// bulkPatience allows for queues at a relay's cap.
	bulkPatience = 5 * time.Second
	// queuePatience is added while the first hop works.
	queuePatience = 1500 * time.Millisecond
	// hopSlack covers a late acknowledgement on the first hop.
	hopSlack = 40 * time.Millisecond
	// servedQuiet is how long storage lets a device that it serves go unheard before it pings. Each answer is four packets.
	servedQuiet = 20 * time.Second
	// A peer that proves to have been slow, not gone, gets that much more patience for a while.
	maxSlowness, slownessMemory = 4 * time.Second, 20 * time.Second
	// A silent session is kept this much longer, in case it was only slow.
	relayedGrace = 10 * time.Second
	directGrace  = 3 * time.Second
)

// inquiry asks whether the first hop works, once an answer is late.
type inquiry struct {
	began    time.Time
	received uint64 // the hop's count then
}

// wantsAnswer reports whether data should carry a ping. A device finds out for itself when its way to storage fails.
func (s *session) wantsAnswer(now time.Time) bool {
	return !s.serving || now.Sub(s.heard) > servedQuiet
}

func (s *session) patience() time.Duration {
	if s.class == bulk {
		return bulkPatience
	}
	patience := livePatience + 3*min(s.roundTrip, time.Second)
	if s.peer.isSlow() {
		patience += s.peer.slowness
	}
	return patience
}

func (p *peer) isSlow() bool { return p.slowness > 0 && time.Since(p.slowAt) < slownessMemory }

// stages returns how long an answer may take before the first hop is asked, and how long that may then stay silent.
// A hub's way to another voter is left before Raft's 400 ms are up, since it is already connected to every other relay.
func (s *session) stages() (toInquire, toLeave time.Duration) {
	half := s.patience() / 2
	if !s.storage || s.class == bulk || s.route.isDirect() || !s.peer.up.hub.Load() || s.peer.isSlow() {
		return half, half
	}
	hop := s.stream.Conn().RoundTrip()
	return min(ackDelay+hopSlack+2*hop, half), min(hopSlack+2*hop, half)
}

// expectAnswer notes a ping.
func (s *session) expectAnswer(now time.Time) {
	if s.owed.IsZero() {
		s.owed = now
		toInquire, _ := s.stages()
		s.arm(now.Add(toInquire))
	}
}

// hear notes that bytes arrived, and whether they must be acknowledged.
func (s *session) hear(now time.Time, pinged bool, messages int) {
	p := s.peer
	if s.roundTrip == 0 && !s.owed.IsZero() { // the caller's first record, which answers the handshake
		s.roundTrip = now.Sub(s.owed)
	}
	if waited := now.Sub(s.owed); s.suspect && s.class != bulk && waited > s.patience() {
		p.slowness, p.slowAt = min(waited, maxSlowness), now
	}
	if !s.owed.IsZero() && s.storage && s.class != bulk && !p.up.hub.Load() { // among a hub's peers, some are always slow
		p.up.noteAnswer(now.Sub(s.owed))
	}
	s.heard, s.owed, s.inquiry = now, time.Time{}, inquiry{}
	if s.writing || s.finishing {
		s.expectAnswer(now)
	}
	if pinged && s.ackDue.IsZero() {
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

func (s *session) watchSilence(next *earliest) {
	toInquire, toLeave := s.stages()
	allowance := s.peer.up.allowance() / 2
	if s.inquiry.began.IsZero() {
		if !next.reached(s.owed.Add(toInquire + allowance)) {
			return
		}
		s.inquiry = inquiry{next.now, s.stream.Conn().Received()}
		if !s.route.isDirect() {
			s.route.station.check()
		}
	}
	due, grace := s.inquiry.began.Add(toLeave+allowance), relayedGrace
	firstHopWorks := s.stream.Conn().Received() != s.inquiry.received
	if firstHopWorks {
		due = s.inquiry.began.Add(s.patience()/2 + allowance + queuePatience)
	}
	if s.route.isDirect() {
		grace = directGrace
	}
	switch {
	case !next.reached(due):
	case next.reached(due.Add(grace)):
		s.end()
	case !s.suspect && !s.finishing:
		s.stalled(next.now, firstHopWorks)
	}
}

// stalled doubts all that shares the session's route, and looks for another way at once.
func (s *session) stalled(now time.Time, firstHopWorks bool) {
	p := s.peer
	p.up.metrics.stalls.Add(1)
	wasCurrent := p.current[s.class] == s
	s.doubtRoute(now, nil)
	if !s.route.isDirect() && s.class != bulk {
		s.route.station.suspect()
		// One verdict serves for all its sessions, which would otherwise each wait out an allowance that the move itself
		// may raise. A hub has thousands to lose by a wrong one, and waits for the relay's own ping.
		if !firstHopWorks && !p.up.hub.Load() {
			s.route.station.giveUpOn(s.stream.Conn())
		}
	}
	if p.choose(); wasCurrent && p.current[s.class] == nil {
		p.problem = errStalled
		p.call(s.class)
	}
}
