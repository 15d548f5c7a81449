package session

import (
	"math"
	"time"
)

const ledbatTarget = 60 * time.Millisecond

// ledbat is the state of LEDBAT++'s periodic slowdowns.
type ledbat struct {
	// threshold is the size that slow start returns to after a slowdown, or zero in the first.
	threshold                int
	began, frozenUntil, next time.Time
}

// endLedbatRound sizes a window as LEDBAT++ does, but for random loss, which it tolerates as the other rule does.
func (w *window) endLedbatRound(now time.Time) {
	l, r := &w.ledbat, w.round
	w.round, w.starting, w.pauseAt = round{start: now}, false, time.Time{}
	queue := r.trip - w.base.trip()
	gain := 1 / min(16, math.Ceil(2*float64(ledbatTarget)/float64(w.base.trip())))
	size, slowStart := float64(w.size), l.next.IsZero()
	overflowed := (&window{round: r}).overflows()
	switch {
	case now.Before(l.frozenUntil):
	case slowStart && l.threshold == 0 && (overflowed || queue > ledbatTarget*3/4):
		l.next = now.Add(2 * r.trip)
	case slowStart && l.threshold > 0 && (overflowed || w.size >= l.threshold):
		l.next = now.Add(9 * now.Sub(l.began))
	case overflowed:
		w.yield(w.size / 2)
	case 2*r.flight < w.size:
	case slowStart && l.threshold > 0:
		w.resize(min(int(size*(1+gain)), l.threshold))
	case slowStart:
		w.resize(int(size * (1 + gain)))
	case !now.Before(l.next):
		*l = ledbat{threshold: w.size, began: now, frozenUntil: now.Add(2 * r.trip)}
		w.resize(2 * MaxPacket)
	default:
		excess := max(float64(queue)/float64(ledbatTarget)-1, 0)
		w.resize(max(w.size+int(max(gain*float64(MaxPacket)-size*excess, -size/2)), 2*MaxPacket))
	}
}
