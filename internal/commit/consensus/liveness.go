package consensus

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// missedPings is how many pings in a row a node must leave unanswered to count as dead.
const missedPings = 3

// Paths is the part of [link.Network] that tells how other nodes are doing.
type Paths interface {
	Heard(peer ids.Device) time.Time
	Delay(peer ids.Device) time.Duration
}

// Liveness judges other nodes for all the groups of one node, so that a thousand strands ping a silent peer no more often
// than one does. Any packet shows that a node lives, however late it is. Liveness has no timer: groups ask while they care.
//
// It counts pings and not time, so a node that was itself paused or starved blames nobody.
type Liveness struct {
	paths Paths

	mu       sync.Mutex
	silences map[ids.Device]*silence
	queues   map[ids.Device]headway
}

// headway is how far a node has got with its queue: at answered, it answered something that was sent at asked.
type headway struct{ asked, answered time.Time }

// silence is a run of pings that a node has not answered.
type silence struct {
	began, pinged time.Time
	pings         int
	// died is when the node was first judged dead, in this run or an earlier one with nothing heard in between.
	died time.Time
}

// NewLiveness returns a Liveness that knows of no dead node.
func NewLiveness(paths Paths) *Liveness {
	return &Liveness{paths: paths, silences: map[ids.Device]*silence{}, queues: map[ids.Device]headway{}}
}

// verdict is what is known of a node. One that is neither heard nor dead is still being asked.
type verdict struct {
	heard, dead bool
	// ping says that it is the caller's turn to send the node something that it will answer.
	ping bool
	// next is when there may be more to say.
	next time.Time
}

// judge counts a node as heard if a packet has come from it within the given time.
func (l *Liveness) judge(d ids.Device, within time.Duration) verdict {
	now, heard := time.Now(), l.paths.Heard(d)
	if now.Sub(heard) < within {
		return verdict{heard: true, next: heard.Add(within)}
	}
	gap := l.pingGap(d)
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.silences[d]
	if !s.lasts(heard, gap) {
		next := &silence{began: now}
		if s != nil && heard.Before(s.died) {
			next.died = s.died
		}
		s, l.silences[d] = next, next
	}
	var v verdict
	if v.ping = !now.Before(s.nextPing(gap)); v.ping {
		s.pings, s.pinged = s.pings+1, now
	}
	v.dead, v.next = s.pings > missedPings, s.nextPing(gap)
	if v.dead && s.died.IsZero() {
		s.died = now
	}
	return v
}

// dead reports whether a node has just been judged dead. It causes no ping.
func (l *Liveness) dead(d ids.Device) bool {
	l.mu.Lock()
	s := l.silences[d]
	if s == nil || s.pings <= missedPings {
		l.mu.Unlock()
		return false
	}
	last := *s
	l.mu.Unlock()
	return last.lasts(l.paths.Heard(d), l.pingGap(d))
}

// gone reports whether a node was once judged dead, and has not been heard since, nor for a long while.
// It may have come back unnoticed, so this must only spare it messages that nobody is waiting for.
func (l *Liveness) gone(d ids.Device) bool { return l.awayFor(d, missedQuestions*overdue) }

// Away is gone, without the long while.
func (l *Liveness) Away(d ids.Device) bool { return l.awayFor(d, 0) }

func (l *Liveness) awayFor(d ids.Device, while time.Duration) bool {
	l.mu.Lock()
	s := l.silences[d]
	if s == nil || s.died.IsZero() {
		l.mu.Unlock()
		return false
	}
	died := s.died
	l.mu.Unlock()
	return time.Since(died) > while && l.paths.Heard(d).Before(died)
}

// answered notes that a node has just answered, in any group, something that was sent at the given time.
func (l *Liveness) answered(d ids.Device, asked time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if asked.After(l.queues[d].asked) {
		l.queues[d] = headway{asked, time.Now()}
	}
}

// working reports whether a node is still answering what was sent before, or just after, the given time.
// What was sent then is not lost, however long it has taken: it is in the same queue.
func (l *Liveness) working(d ids.Device, asked time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.queues[d]
	return time.Since(p.answered) < overdue && p.asked.Sub(asked) < overdue/2
}

func (l *Liveness) pingGap(d ids.Device) time.Duration { return beat + l.roundTrip(d)/2 }

// roundTrip allows a beat for a path that has not been measured, since it may have yet to open.
func (l *Liveness) roundTrip(d ids.Device) time.Duration {
	if delay := l.paths.Delay(d); delay > 0 {
		return delay
	}
	return beat
}

// lasts reports whether nothing has been heard since the silence began, and someone has kept asking.
func (s *silence) lasts(heard time.Time, gap time.Duration) bool {
	return s != nil && heard.Before(s.began) && time.Since(s.nextPing(gap)) < overdue
}

func (s *silence) nextPing(gap time.Duration) time.Time {
	if s.pings > missedPings {
		gap *= missedPings
	}
	return s.pinged.Add(gap)
}
