package courier

import (
	"cmp"
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	firstWindow, minWindow = 16, 1.0 / 8
	// patientWindow is the least for patient callers while the line doesn't stand. The wait may be none of their doing.
	patientWindow = 8
	// drainEvery is how often congested devices let the queue empty.
	drainEvery = 5 * time.Second

	// Whatever the window, a device may send one transaction each freeEvery, and save up freeBurst of those.
	// So someone who pays by hand on a bad link is never held back.
	freeEvery, freeBurst = 2 * time.Second, 4
)

// window bounds the transactions in flight. It needn't know whether the bottleneck is the leader, a relay or a link:
// each shows as a longer wait for verdicts. Once a round trip it is scaled to what would bring that wait to the goal,
// by Little's law. Below one it is the share of the time for which a transaction may be in flight, since many devices
// with one each can be too many.
type window struct {
	size float64
	used int
	// base is the wait when there is no queue, or 0 if unknown, and newest is the latest wait.
	base, newest time.Duration
	// quickestRound is the shortest time in which a round has ever been confirmed.
	quickestRound time.Duration
	// span counts the leader's clock in units of drainEvery. The window is shut until drainedAt at the start of one,
	// and spanShortest is the shortest wait since.
	span         int64
	drainedAt    time.Time
	spanShortest time.Duration
	// measured is that of the span before, if it began with a drain.
	measured time.Duration
	// measuring holds the window at one after a drain, until the empty queue has been measured.
	measuring bool
	// sentAt is when a transaction was last sent, and freeAt when one may be whatever the window.
	sentAt, freeAt time.Time
	// wantedAt is when a transaction last waited to be sent.
	wantedAt time.Time
	// movedAt is when a place was last freed, or the first taken.
	movedAt time.Time

	// A period lasts until something that was sent in it has been answered.
	periodBegan time.Time
	shortest    time.Duration
	answers     int
	mostUsed    int
	refused     bool

	plateau plateau
	// onsetUsed is the most that were in flight as the latest congestion began.
	onsetUsed int

	// strict says that the line has stood for long, and not long ago.
	strict bool
	// congestedSince is zero unless the latest period had a queue.
	congestedSince time.Time
}

// room returns how many transactions may be sent now, and if none, when one may be at the latest.
func (w *window) room(now time.Time) (n int, next time.Time) {
	if now.Before(w.drainedAt) {
		return 0, w.drainedAt
	}
	goal := w.goal()
	// Once no answer has come for longer than the goal, more could only lengthen a queue that the window knows nothing of yet.
	if w.used > 0 && now.Sub(w.movedAt) > goal {
		w.size = min(w.size, float64(max(w.used, freeBurst)))
	}
	size := w.size
	if w.newest > goal {
		size *= float64(goal) / float64(w.newest) // behind a long queue, the end of the period would be too late
	}
	if w.measuring {
		size = min(size, 1)
	}
	if n, next = max(int(size)-w.used, 0), w.freeAt; size < 1 && w.used == 0 {
		next = earliest(next, w.sentAt.Add(time.Duration(float64(w.newest)/size)))
	}
	if !now.Before(next) {
		n = max(n, 1)
	}
	return n, next
}

// drain tells a queue from a path that has grown longer. The base becomes the shortest wait of each span in turn, but a
// queue that stood for a whole span would raise it, and so the goal, step by step. So all that are being held back pause together,
// by the leader's clock, and the queue empties once in every span.
func (w *window) drain(now time.Time, leaderMs int64, limiting bool) {
	// A device that had nothing to send knows of no queue. One that the window kept from sending has not rested.
	rested := now.Sub(w.wantedAt) > freeEvery
	w.wantedAt = now
	span, into := leaderMs/drainEvery.Milliseconds(), time.Duration(leaderMs)*time.Millisecond%drainEvery
	if span == w.span {
		return
	}
	measured := time.Duration(0)
	if span == w.span+1 && !w.drainedAt.IsZero() {
		measured = w.spanShortest
	}
	// One measurement may have been made behind the other devices' own, so it takes two to raise the base.
	least := min(measured, w.measured)
	if least > w.goal() {
		w.size = max(w.size, freeBurst) // it has been held down for nothing
	}
	w.base = max(w.base, least)
	w.measured = measured
	w.span, w.spanShortest, w.drainedAt, w.measuring = span, 0, time.Time{}, false
	if limiting && !w.congestedSince.IsZero() && !rested {
		w.measuring = true
		pause := min(w.newest-w.base, freshFor/2)
		w.drainedAt, w.sentAt = now.Add(pause-into), w.sentAt.Add(pause)
	}
}

func (w *window) take(now time.Time) {
	if w.used++; w.used == 1 {
		w.movedAt = now
	}
	w.mostUsed, w.sentAt = max(w.mostUsed, w.used), now
	w.freeAt = earliest(task.Later(w.freeAt, now.Add(-(freeBurst-1)*freeEvery)), now).Add(freeEvery)
}

func (w *window) free(now time.Time) { w.used, w.movedAt = w.used-1, now }

// goal is the wait for a verdict below which the window grows, and above which it shrinks. A device with few transactions
// in flight puts up with a longer queue than one with many. All who share a queue see the same wait, so the busiest
// hold back first, and their shares even out. Most delays are not of the payments' making and pass by themselves,
// so a device puts up with more still until an overload has lasted.
func (w *window) goal() time.Duration {
	leeway := 1 / math.Sqrt(max(min(w.size, float64(w.mostUsed)), 1))
	times := min(1+8*leeway, 5)
	if w.strict {
		times = 2 + leeway
	}
	return w.base + max(time.Duration(times*float64(timing.QueueTarget)), w.base/2)
}

// answered takes the wait for a verdict.
func (w *window) answered(now, sent time.Time) {
	w.newest = max(now.Sub(sent), 1)
	if w.base == 0 && w.quickestRound > 0 {
		// The first verdict may have queued. Without a queue it takes the way to the leader and a quorum's, which is at most
		// the way back to the device and on to a follower, and a little work.
		w.base = 3*w.quickestRound + timing.QueueTarget/2
	}
	w.base, w.spanShortest = min(cmp.Or(w.base, w.newest), w.newest), min(cmp.Or(w.spanShortest, w.newest), w.newest)
	w.measuring = w.measuring && sent.Before(w.drainedAt)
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
	w.acceptLongerPath()
	w.congestedSince = since(w.congestedSince, now, w.refused || w.shortest > w.base+max(timing.QueueTarget, w.base/4))
	w.periodBegan, w.answers, w.mostUsed, w.refused = now, 0, w.used, false
}

// acceptLongerPath makes a proved plateau the base, and undoes the shrinking that it caused.
func (w *window) acceptLongerPath() {
	if w.congestedSince.IsZero() {
		w.onsetUsed = w.mostUsed
	}
	// The first congested period may have seen only half of a step, in the delay of one direction.
	early := w.congestedSince.IsZero() || w.congestedSince.Equal(w.periodBegan)
	if w.refused || w.shortest <= max(w.base+leastPlateau, w.goal()) {
		w.plateau = plateau{}
	} else if w.plateau.extend(w.shortest, w.mostUsed, early) {
		// That many were carried with no queue, so the window grows as it then would have.
		w.base, w.size, w.plateau = w.plateau.shortest, float64(max(firstWindow, 2*w.onsetUsed)), plateau{}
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
