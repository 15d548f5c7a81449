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
	size   float64
	used   int
	newest wait
	// base is the way there and back when that has no queue, or 0 if unknown. quickestCommit goes with it.
	base, quickestCommit time.Duration
	// lengthening is what the way has gained on base while the device's load was steady, so that it is no queue of its making.
	lengthening lengthening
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
	// resumedAt is when that last ended.
	resumedAt time.Time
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
	// congestedSince is zero unless the latest period had a queue, and congestedAt is when one last did.
	congestedSince, congestedAt time.Time
}

// wait is how long a verdict took.
type wait struct{ queue, commit, way time.Duration }

func (w wait) total() time.Duration { return w.queue + w.commit + w.way }

// period sums up the answers of one round trip.
type period struct {
	answers, mostUsed int
	sum               wait
	shortestWay       time.Duration
	refused           bool
}

func (p *period) add(w wait) {
	p.answers++
	p.sum = wait{p.sum.queue + w.queue, p.sum.commit + w.commit, p.sum.way + w.way}
	p.shortestWay = min(cmp.Or(p.shortestWay, w.way), w.way)
}

// typical is the mean wait. But unless an overload has been proved it has the shortest way, so that a lost packet or a
// passing stall counts for nothing. In an overload they are the very sign: a full relay keeps its queue short by dropping.
func (p *period) typical(overloaded bool) wait {
	n := time.Duration(max(p.answers, 1))
	mean := wait{p.sum.queue / n, p.sum.commit / n, p.sum.way / n}
	if !overloaded {
		mean.way = p.shortestWay
	}
	return mean
}

// trip is how long a verdict takes at best, or 0 if that is unknown.
func (w *window) trip() time.Duration {
	if w.base == 0 {
		return 0
	}
	return w.base + w.quickestCommit
}

// carries returns how many transactions the window lets through in a time, at its present size.
func (w *window) carries(within time.Duration) float64 {
	return w.size * float64(within) / float64(max(w.newest.total(), 1))
}

func (w *window) isOverloaded(now time.Time) bool { return now.Sub(w.overloadAt) < timing.LoadMemory }

// exempts reports whether a transaction may leave whatever the size, because nothing suggests that the device is to blame for a delay.
func (w *window) exempts(now time.Time) bool {
	stalled := w.used > 0 && now.Sub(w.movedAt) > w.base+w.newest.commit+steadyDelay
	return w.steadiness.holds(now) && !w.isOverloaded(now) && w.newest.queue <= timing.QueueTarget && !stalled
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
	// Once no answer has come for longer than is tolerated, more could only lengthen a queue that the window knows nothing of yet.
	if w.used > 0 && now.Sub(w.movedAt) > w.usualWay()+w.newest.commit+w.tolerance(now) {
		w.size = min(w.size, float64(max(w.used, freeBurst)))
	}
	size := w.size * min(w.fit(now, w.newest), 1) // behind a long queue, the end of the period would be too late
	if w.measuring {
		size = min(size, 1)
	}
	if n, next = max(int(size)-w.used, 0), w.freeAt; size < 1 && w.used == 0 {
		next = timing.Earlier(next, w.sentAt.Add(time.Duration(float64(w.newest.total())/size)))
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
		pause := min(w.newest.way-w.base, freshFor/2)
		w.drainedAt, w.sentAt = now.Add(pause-into), w.sentAt.Add(pause)
	}
}

// pauseOver returns when verdicts came at their usual rate again after the last drain, or will at the earliest.
func (w *window) pauseOver(now time.Time) time.Time {
	if w.measuring {
		return now
	}
	return w.resumedAt.Add(w.newest.total())
}

// reopen makes room for the load that the device had when its verdicts were last prompt, or that a new device gets. A flood gets no more.
func (w *window) reopen(now time.Time) {
	w.size = max(w.size, firstWindow, w.steadiness.inFlight(2*w.quickestRound))
	w.newest, w.period, w.periodBegan, w.movedAt = wait{}, period{mostUsed: w.used}, now, now
	w.overloadAt, w.congestedSince, w.drainedAt, w.measuring = time.Time{}, time.Time{}, time.Time{}, false
}

func (w *window) take(now time.Time) {
	if w.used++; w.used == 1 {
		w.movedAt = now
	}
	w.period.mostUsed, w.sentAt = max(w.period.mostUsed, w.used), now
	w.freeAt = timing.Earlier(task.Later(w.freeAt, now.Add(-(freeBurst-1)*freeEvery)), now).Add(freeEvery)
}

func (w *window) free(now time.Time) { w.used, w.movedAt = w.used-1, now }

// leeway is 1 for a device with one transaction in flight, and falls to 0 as it has more. All who share a queue see the
// same wait, so the busiest hold back first, and their shares even out.
func (w *window) leeway() float64 {
	return 1 / math.Sqrt(max(min(w.size, float64(w.period.mostUsed)), 1))
}

// tolerance is how long a verdict may spend in all queues together.
func (w *window) tolerance(now time.Time) time.Duration {
	times := min(1+8*w.leeway(), 5) // most delays on the way pass by themselves
	if w.isOverloaded(now) {
		times = 1 + 2*w.leeway()
	}
	return max(time.Duration(times*float64(timing.QueueTarget)), w.trip()/2)
}

// fit is the goal divided by a wait: the factor for the window that would bring the one to the other.
func (w *window) fit(now time.Time, took wait) float64 {
	if took.total() == 0 {
		return 1
	}
	atLeader := time.Duration((1 + w.leeway()/2) * float64(timing.QueueTarget))
	goal := took.commit + min(took.way+atLeader, w.usualWay()+w.tolerance(now))
	return float64(goal) / float64(took.total())
}

func (w *window) delay(took wait) time.Duration { return took.queue + took.way - w.usualWay() }

func (w *window) usualWay() time.Duration { return w.base + w.lengthening.by }

func (w *window) isPrompt(took wait) bool {
	return w.delay(took) <= max(timing.QueueTarget*3/4, w.trip()/4) && took.queue <= timing.QueueTarget/2
}

// answered takes a verdict, and the parts of its wait that the leader has named.
func (w *window) answered(now, sent time.Time, took wait) {
	took.way = max(now.Sub(sent)-took.total(), 1)
	if w.base == 0 {
		// The first verdict may have queued on the way, which without a queue takes about as long as a round.
		w.base, w.quickestCommit = 2*cmp.Or(w.quickestRound, took.way)+timing.QueueTarget/2, took.commit
	}
	w.newest, w.base, w.quickestCommit = took, min(w.base, took.way), min(w.quickestCommit, took.commit)
	before := w.usualWay()
	if w.lengthening.note(now, sent, took.way-w.base, &w.steadiness, w.isOverloaded(now)); w.usualWay() > before+timing.QueueTarget {
		w.size, w.congestedSince = max(w.size, w.steadiness.inFlight(took.total())), time.Time{} // it has been held down for nothing
	}
	w.spanShortest = min(cmp.Or(w.spanShortest, took.way), took.way)
	if w.measuring && !sent.Before(w.drainedAt) {
		w.measuring, w.resumedAt = false, now
	}
	w.steadiness.answered(now, w.isPrompt(took))
	// Room that was never used has not been proved. But none could use what an earlier verdict of the same message has made.
	if !w.isPrompt(took) && now.After(w.periodBegan) {
		w.size = min(w.size, float64(max(w.period.mostUsed, freeBurst)))
	}
	w.period.add(took)
	w.endPeriod(now, sent)
}

// overloaded takes the leader's refusal of a transaction, or the lack of any answer.
func (w *window) overloaded(now, sent time.Time) {
	w.period.refused = true
	w.newest.way += max(now.Sub(sent)-w.newest.total(), 0)
	w.endPeriod(now, sent)
}

func (w *window) endPeriod(now, sent time.Time) {
	if sent.Before(w.periodBegan) {
		return
	}
	typical := w.period.typical(w.isOverloaded(now))
	w.size = max(w.nextSize(now, typical), minWindow)
	if w.period.refused || typical.way > w.base+steadyDelay {
		w.overloadAt = now
	}
	w.congestedSince = since(w.congestedSince, now, w.period.refused || !w.isPrompt(typical))
	if !w.congestedSince.IsZero() {
		w.congestedAt = now
	}
	w.periodBegan, w.period = now, period{mostUsed: w.used}
}

// nextSize shrinks by a tenth more than it must, so that the queue really drains. It grows by the newest way, which is the
// first to show a queue, and by no more than the path has just carried.
func (w *window) nextSize(now time.Time, typical wait) float64 {
	p, latest := w.period, w.newest
	latest.queue = max(latest.queue, typical.queue)
	inUse, growth := min(w.size, float64(p.mostUsed)), w.fit(now, latest)
	switch fit := w.fit(now, typical); {
	case p.refused:
		return inUse / 2
	case fit < 1:
		return inUse * 0.9 * fit
	case w.size > float64(max(firstWindow, 2*p.mostUsed)):
		return w.size * 15 / 16 // room that isn't used proves nothing about the path
	case growth < 1:
		return w.size
	case w.delay(latest) <= timing.QueueTarget/4:
		growth = 2 // there is no sign of a queue, and a long wait would make the quotient small
	}
	return min(w.size*growth+math.Sqrt(w.size)/8, 2*w.size, w.size+float64(p.answers))
}

// since returns when a condition began to hold, or the zero time if it doesn't.
func since(began, now time.Time, holds bool) time.Time {
	if !holds {
		return time.Time{}
	}
	return timing.Earlier(began, now)
}
