package session

import (
	"cmp"
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	maxWindow = LaneWindow / 2 * MaxPacket
	// A radio may lose this share of packets at random. Clearly more than that has overflowed a queue.
	randomLoss = 0.05
	// lossMemory is for how many rounds a path counts as lossy.
	lossMemory = 4
	// Loss with a queue may shrink the window below one packet, which then leaves only every few round trips. Otherwise a crowd of
	// small flows could together flood any link.
	leastWindow  = MaxPacket / 16
	quorumWindow = 16 * MaxPacket
	smallWindow  = 48 * MaxPacket
	// Below tinyWindow, a round has too few packets to learn from.
	tinyWindow = 4 * MaxPacket
	// fullPacket is the size above which a packet counts as full.
	fullPacket = MaxPacket * 9 / 10
	// A delay is taken for a queue once it has lasted queueRounds rounds, or sooner if their excesses add up to
	// queueExcess whole round trips. A wandering delay comes back down before that.
	queueRounds, queueExcess = 16, 3.0
	// A start ends after so many rounds in a row that hardly raised the rate.
	startRounds = 3
	// After levelRounds rounds with no delay to speak of, the path doesn't wander. The first delay then ends the start.
	levelRounds = 3
)

var channelLimits = [channels]struct {
	// queue is the least queueing delay that the window allows itself.
	queue time.Duration
	// minWindow is as far as delay or loss alone shrinks the window.
	minWindow, firstWindow int
	// burst is how much may leave back to back. A fast flow may send what two timer ticks earn.
	burst int
}{
	Urgent: {timing.UrgentQueue, 8 * MaxPacket, 16 * MaxPacket, 16 * MaxPacket},
	Steady: {timing.SteadyQueue, 8 * MaxPacket, 16 * MaxPacket, 16 * MaxPacket},
	Bulk:   {timing.BulkQueue, MaxPacket, 10 * MaxPacket, 2 * MaxPacket},
}

// window limits a channel's bytes in flight, and paces them. Its size is what the path has been seen to deliver in its
// shortest round trip and a little more, as in BBR. That little is all the queue that the flow makes, and also how
// it finds more room: while a round trip is shorter than that, the same window shows a higher rate.
//
// Only the best rate of many rounds can shrink it. So a delay that wanders costs no speed, and nor does a radio's
// random loss. See journal/filling-the-path.md.
type window struct {
	channel Channel
	size    int
	// floor is a size that the sender keeps the window at or above, or zero.
	floor int
	base  baseline
	// The next pause, if any, is at pauseAt and lasts pauseFor.
	pauseAt  time.Time
	pauseFor time.Duration
	// pausedUntil is the end of the latest pause that let the queue empty, and pausedTrip the round trip before it.
	pausedUntil time.Time
	pausedTrip  time.Duration
	// unsure is set for bulk whose shortest round trip has moved since its last pause, and so may still hold others' queue.
	unsure bool
	// hasTimedFull is set once a full packet of bulk has been timed.
	hasTimedFull bool
	// starting doubles the size in each round trip, until the rate has stayed near startRate for some stale rounds.
	starting  bool
	startRate float64
	stale     int
	// level counts the rounds in a row whose round trips were about the same.
	level int
	// full, unless zero, is the size that a delay last showed to fill the path.
	full int
	// step, unless zero, is the most that a round may add. An overflow makes it small, and it then grows by half each time.
	step int

	round    round
	lastTrip time.Duration // of the round before
	// queued is the rounds in a row that found more delay than the window allows.
	queued struct {
		rounds       int
		excess, rate float64
	}
	// lossyRounds counts down from the latest round with a loss, and lossRate is the recent share of packets lost.
	lossyRounds int
	lossRate    float32
	// idleLoss is the share that bulk loses in the long run, while it finds no queue.
	idleLoss float32

	// credit is how many bytes the pace allowed as of creditAt.
	credit   float64
	creditAt time.Time
}

// round is what a round trip has shown. It ends when a packet that was sent after its start is acknowledged.
type round struct {
	start time.Time
	// trip is the shortest sample, and rate the highest in bytes a second.
	trip        time.Duration
	rate        float64
	flight      int // the largest
	acked, lost int
	// uncut is set if the round before cut the window for an overflow. This round's packets left before that.
	uncut *uncut
}

// uncut is what a window goes back to if a cut proves needless.
type uncut struct {
	size, step int
	starting   bool
}

// sample is the round trip of one packet.
type sample struct {
	sentAt time.Time
	trip   time.Duration
	// flight is the bytes that were in flight with it. They have all left the path in that trip, which gives the path's rate.
	flight int
	isFull bool
	// behindLive is as in [sentPacket].
	behindLive time.Duration
}

func newWindow(c Channel) window {
	return window{channel: c, size: channelLimits[c].firstWindow, starting: true}
}

func (w *window) isLossy() bool { return w.round.lost > 0 || w.lossyRounds > 0 }

func (w *window) resize(size int) { w.size = min(max(size, leastWindow), maxWindow) }

// yield shrinks the window, but not below the least that a queue alone or loss alone calls for.
func (w *window) yield(to int) {
	w.starting, w.full = false, 0
	w.resize(min(w.size, max(to, channelLimits[w.channel].minWindow)))
}

// collapse starts again from one packet or less, after several timeouts in a row.
func (w *window) collapse() {
	w.resize(min(w.size, MaxPacket))
	w.round.uncut = nil
	w.restart()
}

func (w *window) sent(bytes int) { w.credit -= float64(bytes) }

// count notes packets that have arrived, and others that were lost.
func (w *window) count(acked, lost int) {
	const memory = 16 // packets
	w.round.acked, w.round.lost = w.round.acked+acked, w.round.lost+lost
	w.lossRate = (w.lossRate*memory + float32(lost)) / float32(memory+acked+lost)
}

// allowance is the queue that the window allows itself. On a long path it is long too, or the window would grow too slowly.
func (w *window) allowance() time.Duration {
	return max(channelLimits[w.channel].queue, w.base.trip()/5)
}

// fit is the size that keeps a path of some rate full, with a queue. Small windows get a larger part on top, which evens
// out the shares of flows that meet.
func (w *window) fit(rate float64, queue time.Duration) int {
	size := rate * (w.base.trip() + queue).Seconds()
	return int(min(size+math.Sqrt(size*float64(MaxPacket))/4, float64(maxWindow)))
}

func (w *window) measured(now time.Time, s sample) {
	paused := w.isPaused(now)
	w.learnPath(now, s)
	if !paused {
		w.planPause(s)
	}
	r, rate := &w.round, float64(s.flight)/s.trip.Seconds()
	r.rate, r.flight, r.trip = max(r.rate, rate), max(r.flight, s.flight), min(cmp.Or(r.trip, s.trip), s.trip)
	// A wandering delay may stay long for seconds. A small window does little harm by growing meanwhile.
	mayWander := w.channel != Urgent && w.level < levelRounds && w.size < smallWindow
	switch {
	case !w.starting || w.overflows() || w.followsPause(s.sentAt):
	case s.trip < w.base.trip()+w.allowance() || mayWander:
		w.resize(max(w.size, min(w.fit(rate, max(w.base.trip(), w.allowance())), 2*s.flight)))
	case w.level >= levelRounds:
		w.settle(max(r.rate, w.startRate))
	}
	if !s.sentAt.Before(r.start) {
		w.endRound(now)
	}
}

// learnPath adds a sample to the baseline, and acts on any change in that.
func (w *window) learnPath(now time.Time, s sample) {
	before, trip := w.base.trip(), s.trip
	if s.isFull {
		w.hasTimedFull = w.channel == Bulk
	} else if w.hasTimedFull {
		trip = max(trip, before) // a short packet crosses a slow link much sooner, so the full ones would seem queued
	}
	w.base.add(now, trip, w.channel)
	after := w.base.trip()
	if after > before*3/2 {
		w.restart() // the longer path holds more
	}
	if w.channel != Bulk {
		return
	}
	if (after - before).Abs() > 2*before/drift {
		w.unsure = true
		if after < before && w.followsPause(s.sentAt) { // the window was sized for a queue that has now gone
			fitting := int(float64(w.size) * float64(after) / float64(before))
			w.resize(max(fitting, min(w.size, channelLimits[Bulk].firstWindow)))
		}
	}
	// A window of a few packets is content with almost any delay, and would stay that small.
	if w.size >= tinyWindow && w.fit(float64(w.size)/s.trip.Seconds(), w.allowance()) >= w.size {
		w.base.stands = true
	}
}

// planPause has a flow that may be keeping a queue pause at the next epoch: see [baseline]. The pause outlasts the queue
// that it knows of, so that it also finds one that was there before it. A flow that is unsure pauses until it has
// nothing in flight, since the queue that it doesn't know of may be nearly its whole round trip.
func (w *window) planPause(s sample) {
	isFull := w.channel == Bulk || (2*s.flight > w.size && w.size > max(w.floor, channelLimits[w.channel].firstWindow))
	w.pauseAt = time.Time{}
	if queue := s.trip - w.base.trip(); isFull && queue > w.allowance()/2 {
		length := queue + w.base.trip()/4
		if w.unsure && 2*s.flight > w.size {
			length = s.trip
		}
		w.pauseAt, w.pauseFor = w.base.epochEnd, min(length, epochLength/4)
	}
}

// isPaused begins the planned pause if it is time.
func (w *window) isPaused(now time.Time) bool {
	if !w.pauseAt.IsZero() && !now.Before(w.pauseAt) {
		w.pausedUntil, w.pausedTrip, w.pauseAt = w.pauseAt.Add(w.pauseFor), w.lastTrip, time.Time{}
		w.unsure = false
	}
	return now.Before(w.pausedUntil)
}

// followsPause reports whether a packet left before the queue had built up again, so that its round trip shows no room.
func (w *window) followsPause(sentAt time.Time) bool {
	return sentAt.Sub(w.pausedUntil) < 2*w.pausedTrip
}

func (w *window) restart() { w.starting, w.startRate, w.stale, w.level = true, 0, 0, 0 }

// chance is the share of packets that the path may lose at random.
func (w *window) chance() float64 { return min(max(float64(w.idleLoss), randomLoss), 3*randomLoss) }

// learnLoss counts a round for no more than twice the chance, so that overflows don't come to pass for it.
func (w *window) learnLoss() {
	const memory = 128 // packets
	packets := float64(w.round.acked + w.round.lost)
	lost := min(float64(w.round.lost), 1+2*w.chance()*packets)
	w.idleLoss = float32((float64(w.idleLoss)*memory + lost) / (memory + packets))
}

// overflows reports whether the round has lost more than chance would, by two and a half standard deviations.
func (w *window) overflows() bool {
	expected := w.chance() * float64(w.round.acked+w.round.lost)
	return w.round.lost > 1 && float64(w.round.lost) > expected+2.5*math.Sqrt(expected)
}

func (w *window) endRound(now time.Time) {
	limits, r := channelLimits[w.channel], w.round
	queue, arrived := r.trip-w.base.trip(), float64(r.acked)/float64(r.acked+r.lost)
	w.level++
	if (r.trip-w.lastTrip).Abs() > w.allowance()/8 || r.flight < tinyWindow {
		w.level = 1
	}
	if w.channel == Bulk && queue < w.allowance() && w.size >= tinyWindow {
		w.learnLoss()
	}
	// A small window has too few packets in one round to tell a rate of loss.
	isSmallAndLossy := w.size < limits.firstWindow && r.lost > 0 && float64(w.lossRate) > 3*w.chance()
	next := round{start: now}
	switch {
	case r.uncut != nil:
		// An overflow goes on until the cut takes effect, and calls for no second one. If it didn't, few packets met bad luck.
		if !w.overflows() && r.acked >= limits.firstWindow/MaxPacket && r.uncut.size < 2*smallWindow {
			w.size, w.step, w.starting = r.uncut.size, r.uncut.step, r.uncut.starting
		}
	case isSmallAndLossy && queue > w.allowance()/2:
		w.starting = false
		w.resize(int(float64(w.size) * min(0.5, arrived)))
	case isSmallAndLossy || w.overflows():
		if w.channel != Urgent && !isSmallAndLossy {
			next.uncut = &uncut{w.size, w.step, w.starting}
		}
		w.yield(int(float64(w.size) * min(0.7, arrived)))
		w.step = min(MaxPacket, w.size/16)
	case w.followsPause(r.start):
	case w.starting:
		w.judgeStart(queue)
	case w.size < limits.minWindow && queue < w.allowance()/2:
		w.resize(w.size + MaxPacket)
	default:
		w.grow()
	}
	if queue > w.allowance() || !w.followsPause(r.start.Add(-w.pausedTrip)) {
		w.judgeQueue(queue)
	}
	if w.lossyRounds = max(w.lossyRounds-1, 0); r.lost > 0 {
		w.lossyRounds = lossMemory
	}
	w.round, w.lastTrip = next, r.trip
}

// judgeStart ends the start once a larger window has brought only a longer queue.
func (w *window) judgeStart(queue time.Duration) {
	switch r := w.round; {
	case r.rate > 1.25*w.startRate || queue < w.allowance():
		w.startRate, w.stale = max(w.startRate, r.rate), 0
	case r.flight > w.fit(w.startRate, w.allowance()):
		w.stale++
	}
	if w.stale == startRounds {
		w.settle(w.startRate)
	}
}

// settle shrinks the window to fit a rate, once a delay has shown that the path has no more.
func (w *window) settle(rate float64) {
	w.yield(w.fit(rate, w.allowance()))
	w.full = w.size
}

func (w *window) grow() {
	growth := min(w.fit(w.round.rate, w.allowance())-w.size, w.size)
	if growth <= 0 {
		return
	}
	if w.step > 0 {
		growth, w.step = min(growth, w.step), min(w.step*3/2, maxWindow)
	}
	w.resize(w.size + growth)
	hasOutgrown := w.full > 0 && w.size > max(w.full*7/5, channelLimits[w.channel].firstWindow)
	if hasOutgrown && w.level < levelRounds { // on a level path every round grows
		w.restart() // that was only a long spell of delay, or the link has got faster
	}
}

// judgeQueue shrinks the window if a delay has lasted.
func (w *window) judgeQueue(queue time.Duration) {
	q, allowance := &w.queued, w.allowance()
	if queue > allowance {
		q.rounds, q.rate = q.rounds+1, max(q.rate, w.round.rate)
		q.excess += float64(queue-allowance) / float64(w.base.trip()+allowance)
		if q.rounds < queueRounds && q.excess < queueExcess {
			return
		}
		if w.size > max(2*MaxPacket, channelLimits[w.channel].minWindow, w.floor) {
			w.settle(q.rate)
		} else if !w.isLossy() && (w.channel != Bulk || w.base.hasDoubled()) {
			w.base = baseline{} // the smallest window makes no such queue: the path has got longer
			w.restart()
		}
	}
	q.rounds, q.excess, q.rate = 0, 0, 0
}

// paceUntil returns the zero time if a packet may leave now, and otherwise when to ask again.
func (w *window) paceUntil(now time.Time, trip time.Duration, lossy bool) time.Time {
	if trip == 0 {
		return time.Time{}
	}
	if w.isPaused(now) {
		return w.pausedUntil
	}
	rate := 1.2 * float64(w.size) / trip.Seconds()
	if w.starting {
		rate *= 2
	} else if w.step > 0 && w.step < w.size {
		rate *= 0.9 // a buffer that has just overflowed may be too small for any haste
	}
	burst := float64(min(channelLimits[w.channel].burst, w.size))
	if lossy {
		burst = 1 // a full queue takes only the first packet of a burst
	}
	burst = max(burst, rate*(2*timing.Granularity).Seconds())
	w.credit, w.creditAt = min(burst, w.credit+rate*now.Sub(w.creditAt).Seconds()), now
	if w.credit > 0 {
		return time.Time{}
	}
	return now.Add(max(timing.Granularity, time.Duration((1-w.credit)/rate*float64(time.Second))))
}
