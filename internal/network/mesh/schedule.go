package mesh

import (
	"container/heap"
	"time"
)

// schedule says which peers have something to do now, and when the others will.
type schedule struct {
	// Fellow voters have a line of their own, which gets every other turn. Behind a server's thousand phones,
	// their one window a round would hold up every commit.
	ready, voters line
	votersNext    bool
	timers        timers
}

// turn is a peer's place in the schedule.
type turn struct {
	ready bool
	at    time.Time
	// timer is one more than its index among the timers, or zero.
	timer int
}

func (s *schedule) now(p *peer) {
	switch {
	case p.turn.ready:
	case p.current != nil && p.current.Quorum:
		p.turn.ready, s.voters = true, append(s.voters, p)
	default:
		p.turn.ready, s.ready = true, append(s.ready, p)
	}
}

func (s *schedule) hasReady() bool { return len(s.ready)+len(s.voters) > 0 }

// at replaces a peer's timer. The zero time removes it.
func (s *schedule) at(p *peer, at time.Time) {
	before := p.turn.at
	p.turn.at = at
	switch set := p.turn.timer > 0; {
	case set && at.IsZero():
		heap.Remove(&s.timers, p.turn.timer-1)
	case set && !at.Equal(before):
		heap.Fix(&s.timers, p.turn.timer-1)
	case !set && !at.IsZero():
		heap.Push(&s.timers, p)
	}
}

// next returns a peer to serve, or nil. They take turns.
func (s *schedule) next(now time.Time) *peer {
	for len(s.timers) > 0 && !now.Before(s.timers[0].turn.at) {
		s.now(heap.Pop(&s.timers).(*peer))
	}
	if s.votersNext = !s.votersNext; len(s.voters) > 0 && (s.votersNext || len(s.ready) == 0) {
		return s.voters.take()
	}
	return s.ready.take()
}

// line is peers that are ready, in order.
type line []*peer

// take returns nil if there is none.
func (l *line) take() *peer {
	peers := *l
	if len(peers) == 0 {
		return nil
	}
	p := peers[0]
	peers[0], p.turn.ready = nil, false
	if len(peers) == 1 {
		*l = peers[:0] // which keeps the array, where a device with one busy peer would allocate for each packet
	} else {
		*l = peers[1:]
	}
	return p
}

func (s *schedule) due() time.Time {
	if len(s.timers) == 0 {
		return time.Time{}
	}
	return s.timers[0].turn.at
}

// timers is a heap whose top is due first.
type timers []*peer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].turn.at.Before(t[j].turn.at) }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].turn.timer, t[j].turn.timer = i+1, j+1
}

func (t *timers) Push(x any) {
	*t = append(*t, x.(*peer))
	x.(*peer).turn.timer = len(*t)
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	p := (*t)[last]
	(*t)[last], p.turn.timer = nil, 0
	*t = (*t)[:last]
	return p
}
