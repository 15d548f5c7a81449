package courier

import (
	"math"
	"time"
)

const (
	firstWindow, minWindow = 16, 1.0 / 16
	// queueTarget is how long the verdicts of a device with many in flight may spend in queues, wherever those are.
	queueTarget = 100 * time.Millisecond
	// If holding nearly everything back for rebaseAfter doesn't shorten the wait, the wait is the path's own.
	rebaseAfter = 3 * time.Second

	// Whatever the window, a device may send one transaction each freeEvery, and save up freeBurst of those.
	// So someone who pays by hand on a bad link is never held back.
	freeEvery, freeBurst = 2 * time.Second, 4

	// While the path is congested a transaction waits burstWait for room. Once one has waited that long in vain,
	// the line is a standing one, and the rest wait only standingWait.
	burstWait, standingWait = 400 * time.Millisecond, 50 * time.Millisecond
)

// window bounds the transactions in flight. It needn't know whether the bottleneck is the leader, a relay or a link:
// each shows as a longer wait for verdicts. Once a round trip it is scaled to what would bring that wait to the goal,
// by Little's law. Below one it is the share of the time for which a transaction may be in flight, since many devices
// with one each can be too many.
type window struct {
	size float64
	used int
	// base is the shortest wait seen on the present route, and newest the latest.
	base, newest time.Duration
	// sentAt is when a transaction was last sent, and freeAt when one may be whatever the window.
	sentAt, freeAt time.Time
	// movedAt is when a place was last freed, or the first taken.
	movedAt time.Time

	// A period lasts until something that was sent in it has been answered.
	periodBegan time.Time
	shortest    time.Duration
	answers     int
	mostUsed    int
	refused     bool

	// congestedSince is zero unless the latest period had a queue.
	congestedSince time.Time
	// futileSince is zero unless the window is below one, and the waits are still above the goal.
	// futileWait is the wait at that time.
	futileSince time.Time
	futileWait  time.Duration
}

// room returns how many transactions may be sent now, and if none, when one may be at the latest.
func (w *window) room(now time.Time) (n int, next time.Time) {
	goal := w.goal()
	// Once no answer has come for longer than the goal, more could only lengthen a queue that the window knows nothing of yet.
	if w.used > 0 && now.Sub(w.movedAt) > goal {
		w.size = min(w.size, float64(w.used))
	}
	size := w.size
	if w.newest > goal {
		size *= float64(goal) / float64(w.newest) // behind a long queue, the end of the period would be too late
	}
	if n, next = max(int(size)-w.used, 0), w.freeAt; size < 1 && w.used == 0 {
		next = earliest(next, w.sentAt.Add(time.Duration(float64(w.newest)/size)))
	}
	if !now.Before(next) {
		n = max(n, 1)
	}
	return n, next
}

func (w *window) take(now time.Time) {
	if w.used++; w.used == 1 {
		w.movedAt = now
	}
	w.mostUsed, w.sentAt = max(w.mostUsed, w.used), now
	w.freeAt = earliest(latest(w.freeAt, now.Add(-(freeBurst-1)*freeEvery)), now).Add(freeEvery)
}

func (w *window) free(now time.Time) { w.used, w.movedAt = w.used-1, now }

// goal is the wait for a verdict below which the window grows, and above which it shrinks. A device with one transaction
// in flight puts up with three times the queue that one with very many does. All who share a queue see the same wait,
// so the busiest hold back first, and their shares even out.
func (w *window) goal() time.Duration {
	inUse := max(min(w.size, float64(w.mostUsed)), 1)
	return w.base + time.Duration(float64(max(queueTarget, w.base/2))*(1+2/math.Sqrt(inUse)))
}

// answered takes the wait for a verdict.
func (w *window) answered(now, sent time.Time) {
	w.newest = max(now.Sub(sent), 1)
	if w.base == 0 || w.newest < w.base {
		w.base = w.newest
	}
	if w.answers++; w.answers == 1 || w.newest < w.shortest {
		w.shortest = w.newest
	}
	w.endPeriod(now, sent)
}

// overloaded takes the leader's refusal of a transaction, or the lack of any answer.
func (w *window) overloaded(now, sent time.Time) {
	w.refused, w.newest = true, max(w.newest, now.Sub(sent))
	w.endPeriod(now, sent)
}

func (w *window) endPeriod(now, sent time.Time) {
	if sent.Before(w.periodBegan) {
		return
	}
	w.size = max(w.nextSize(), minWindow)
	w.congestedSince = since(w.congestedSince, now, w.refused || w.shortest > (w.base+w.goal())/2)
	w.rebase(now)
	w.periodBegan, w.answers, w.mostUsed, w.refused = now, 0, w.used, false
}

// rebase raises the base a step once holding back has proved futile, as it does when the path has become a longer one.
// A wait that is falling is a queue that drains, however slowly.
func (w *window) rebase(now time.Time) {
	w.futileSince = since(w.futileSince, now, !w.refused && w.size < 1 && w.shortest > w.goal())
	switch {
	case w.futileSince.IsZero():
	case w.futileSince.Equal(now) || w.shortest < w.futileWait*9/10:
		w.futileSince, w.futileWait = now, w.shortest
	case now.Sub(w.futileSince) > rebaseAfter:
		w.base, w.futileSince = w.goal(), time.Time{}
	}
}

// nextSize shrinks by the period's shortest wait, so that a lost packet or a passing stall counts for nothing.
// It grows by the newest, which is the first to show a queue, and by no more than the path has just carried.
// Shrinking takes a tenth more than it must, so that the queue really drains.
func (w *window) nextSize() float64 {
	inUse, goal := min(w.size, float64(w.mostUsed)), float64(w.goal())
	switch {
	case w.refused:
		return inUse / 2
	case w.shortest > w.goal():
		return inUse * 0.9 * goal / float64(w.shortest)
	case w.size > float64(max(firstWindow, 2*w.mostUsed)):
		return w.size * 15 / 16 // room that isn't used proves nothing about the path
	case w.newest > w.goal():
		return w.size
	}
	return min(w.size*goal/float64(w.newest)+math.Sqrt(w.size)/8, 2*w.size, w.size+float64(w.answers))
}

// since returns when a condition began to hold, or the zero time if it doesn't.
func since(began, now time.Time, holds bool) time.Time {
	if !holds {
		return time.Time{}
	}
	return earliest(began, now)
}
