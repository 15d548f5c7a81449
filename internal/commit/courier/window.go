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
	// drainEvery is how often congested devices let the queue empty.
	drainEvery = 5 * time.Second

	// Whatever the window, a device may send one transaction each freeEvery, and save up freeBurst of those.
	// So someone who pays by hand on a bad link is never held back.
	freeEvery, freeBurst = 2 * time.Second, 4
)

// window bounds the transactions in flight. Once a round trip it is scaled to what would bring the wait for verdicts to the
// goal, by Little's law. Below one it is the share of the time for which a transaction may be in flight, since many devices
// with one each can be too many.
//
// A wait has three parts, and the leader names two: its queue, which is an overload, and the commit, which is none however
// slow it is. The rest is the way there and back, where a delay may be either. See [steadiness].
type window struct {
	size float64
	used int
	// newest is the latest wait, and parts what the leader said of it.
	newest time.Duration
	parts  parts
	// base is the way there and back when that has no queue, or 0 if unknown. quickestCommit goes with it.
	base, quickestCommit time.Duration
	// quickestRound is the shortest time in which a round has ever been confirmed.
	quickestRound time.Duration
	// span counts the leader's clock in units of drainEvery. The window is shut until drainedAt at the start of one,
	// and spanShortest is the shortest way since.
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
	period      period

	steadiness steadiness
	// overloadAt is when the device last had proof of an overload: the leader's refusal, a way that had grown by more
	// than steadyDelay, or a line that had stood for long.
	overloadAt time.Time
	// congestedSince is zero unless the latest period had a queue.
	congestedSince time.Time
}

// parts is the leader's account of a wait.
type parts struct{ queue, commit time.Duration }

// period sums up the answers of one round trip by the best of them, so that a lost packet or a passing stall counts for nothing.
type period struct {
	answers, mostUsed int
	// fit is the highest quotient of the goal and a wait.
	fit float64
	// prompt says that some answer met no queue, and bearable that some way was within steadyDelay of the base.
	prompt, bearable bool
	refused          bool
}

// trip is how long a verdict takes at best, or 0 if that is unknown.
func (w *window) trip() time.Duration {
	if w.base == 0 {
		return 0
	}
	return w.base + w.quickestCommit
}

func (w *window) isOverloaded(now time.Time) bool { return now.Sub(w.overloadAt) < timing.LoadMemory }

// exempts reports whether a transaction may leave whatever the size, because nothing suggests that the device is to blame for a delay.
func (w *window) exempts(now time.Time) bool {
	stalled := w.used > 0 && now.Sub(w.movedAt) > w.base+w.parts.commit+steadyDelay
	return w.steadiness.holds(now) && !w.isOverloaded(now) && w.parts.queue <= timing.QueueTarget && !stalled
}

// room returns how many transactions may be sent now, and if none, when one may be at the latest.
func (w *window) room(now time.Time) (n int, next time.Time) {
	if w.exempts(now) {
		w.size = max(w.size, float64(w.used+1))
		return math.MaxInt, now
	}
	if now.Before(w.drainedAt) {
		return 0, w.drainedAt
	}
	goal := w.goal(now)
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

// drain tells a queue from a path that has grown longer. The base becomes the shortest way of each span in turn, but a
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
	if least > w.base+timing.StandingWait {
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
	w.period.mostUsed, w.sentAt = max(w.period.mostUsed, w.used), now
	w.freeAt = earliest(task.Later(w.freeAt, now.Add(-(freeBurst-1)*freeEvery)), now).Add(freeEvery)
}

func (w *window) free(now time.Time) { w.used, w.movedAt = w.used-1, now }

// goal is the wait for a verdict below which the window grows, and above which it shrinks. A device with few transactions
// in flight puts up with a longer queue than one with many. All who share a queue see the same wait, so the busiest
// hold back first, and their shares even out. The leader's queue is known exactly, and so can be kept shorter than the way's.
func (w *window) goal(now time.Time) time.Duration {
	leeway := 1 / math.Sqrt(max(min(w.size, float64(w.period.mostUsed)), 1))
	atLeader := time.Duration((1 + leeway/2) * float64(timing.QueueTarget))
	times := min(1+8*leeway, 5) // most delays on the way pass by themselves
	if w.isOverloaded(now) {
		times = 2 + leeway
	}
	anywhere := max(time.Duration(times*float64(timing.QueueTarget)), w.trip()/2)
	return min(max(w.newest-w.parts.queue, w.trip())+atLeader, w.base+w.parts.commit+anywhere)
}

// answered takes the wait for a verdict.
func (w *window) answered(now, sent time.Time, said parts) {
	w.newest, w.parts = max(now.Sub(sent), 1), said
	way := max(w.newest-said.queue-said.commit, 1)
	if w.base == 0 {
		// The first verdict may have queued on the way, which without a queue takes about as long as a round.
		w.base, w.quickestCommit = 2*cmp.Or(w.quickestRound, way)+timing.QueueTarget/2, said.commit
	}
	w.base, w.quickestCommit = min(w.base, way), min(w.quickestCommit, said.commit)
	w.spanShortest = min(cmp.Or(w.spanShortest, way), way)
	w.measuring = w.measuring && sent.Before(w.drainedAt)

	prompt := way+said.queue <= w.base+max(timing.QueueTarget*3/4, w.trip()/4)
	w.steadiness.answered(now, prompt)
	if !prompt { // room that was never used has not been proved
		w.size = min(w.size, float64(max(w.period.mostUsed, freeBurst)))
	}
	p := &w.period
	p.answers++
	p.fit = max(p.fit, float64(w.goal(now))/float64(w.newest))
	p.prompt = p.prompt || prompt
	p.bearable = p.bearable || way <= w.base+steadyDelay
	w.endPeriod(now, sent)
}

// overloaded takes the leader's refusal of a transaction, or the lack of any answer.
func (w *window) overloaded(now, sent time.Time) {
	w.period.refused, w.newest = true, max(w.newest, now.Sub(sent))
	w.endPeriod(now, sent)
}

func (w *window) endPeriod(now, sent time.Time) {
	if sent.Before(w.periodBegan) {
		return
	}
	w.size = max(w.nextSize(now), minWindow)
	if w.period.refused || !w.period.bearable {
		w.overloadAt = now
	}
	w.congestedSince = since(w.congestedSince, now, w.period.refused || !w.period.prompt)
	w.periodBegan, w.period = now, period{mostUsed: w.used}
}

// nextSize shrinks by the period's best wait, and takes a tenth more than it must, so that the queue really drains.
// It grows by the newest, which is the first to show a queue, and by no more than the path has just carried.
func (w *window) nextSize(now time.Time) float64 {
	p := w.period
	inUse, fit := min(w.size, float64(p.mostUsed)), float64(w.goal(now))/float64(w.newest)
	switch {
	case p.refused:
		return inUse / 2
	case p.fit < 1:
		return inUse * 0.9 * p.fit
	case w.size > float64(max(firstWindow, 2*p.mostUsed)):
		return w.size * 15 / 16 // room that isn't used proves nothing about the path
	case fit < 1:
		return w.size
	case w.newest-w.parts.commit <= w.base+timing.QueueTarget/4:
		fit = 2 // there is no sign of a queue, and a long wait would make the quotient small
	}
	return min(w.size*fit+math.Sqrt(w.size)/8, 2*w.size, w.size+float64(p.answers))
}

// since returns when a condition began to hold, or the zero time if it doesn't.
func since(began, now time.Time, holds bool) time.Time {
	if !holds {
		return time.Time{}
	}
	return earliest(began, now)
}
