package session

import (
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	maxWindow = LaneWindow / 2 * MaxPacket
	// A round that loses more than one packet in lossTolerance, and more than one in all, has overflowed a queue.
	lossTolerance = 20
	// lossMemory is for how many rounds a path counts as lossy.
	lossMemory = 4
	// Loss with a queue may shrink the window below one packet, which then leaves only every few round trips. Otherwise a crowd of
	// small flows could together flood any link.
	leastWindow  = MaxPacket / 16
	quorumWindow = 16 * MaxPacket
)

var channelLimits = [channels]struct {
	// queue is the queueing delay at which the window stops growing.
	queue time.Duration
	// minWindow is as far as delay or loss alone shrinks the window.
	minWindow, firstWindow int
	// burst is how much may leave back to back. A fast flow may send what two timer ticks earn.
	burst int
}{
	Urgent: {timing.UrgentQueue, 8 * MaxPacket, 16 * MaxPacket, 16 * MaxPacket},
	Steady: {timing.SteadyQueue, 8 * MaxPacket, 16 * MaxPacket, 16 * MaxPacket},
	Bulk:   {timing.BulkQueue, MaxPacket, 8 * MaxPacket, 2 * MaxPacket},
}

// window limits a channel's bytes in flight, and paces them. It goes by queueing delay, as LEDBAT (RFC 6817) does,
// and by loss only when that is heavy. So queues stay short, and a radio's random loss costs no speed.
type window struct {
	channel Channel
	size    int
	// floor is a size that the sender keeps the window at or above, or zero.
	floor int
	// slowStart doubles the size in each round trip, until the first sign of a queue.
	slowStart bool
	// base is the path's round trip with no queue, and recent the latest samples.
	base    time.Duration
	recent  [4]time.Duration
	samples uint8
	// jitter is the mean difference between one sample and the next, which a queue changes far too slowly to cause.
	jitter time.Duration
	// standing is delay that the smallest window didn't cure: a path that has got longer, or a queue that others keep full.
	standing time.Duration

	// A round ends when a packet that was sent after its start is acknowledged.
	roundStart  time.Time
	roundMin    time.Duration
	lastQueue   time.Duration // in the round before
	acked, lost int
	// lossyRounds counts down from the latest round with a loss.
	lossyRounds int
	// used says that the window was at least half full in this round, and wasUsed in the one before.
	used, wasUsed bool
	// peak is the size that last caused a queue. While draining, the round's samples are from before the cut.
	peak     int
	draining bool
	// calm counts the rounds in a row that found no queue where one was not expected either.
	calm int
	// pinnedSince is since when the size has been at its least, and pinnedQueue the shortest queue since then.
	pinnedSince time.Time
	pinnedQueue time.Duration

	// credit is how many bytes the pace allowed as of creditAt.
	credit   float64
	creditAt time.Time
}

func newWindow(c Channel) window {
	return window{channel: c, size: channelLimits[c].firstWindow, slowStart: true}
}

func (w *window) isLossy() bool { return w.lost > 0 || w.lossyRounds > 0 }

func (w *window) resize(size int) { w.size = min(max(size, leastWindow), maxWindow) }

// yield shrinks the window, but not below the least that a queue alone or loss alone calls for.
func (w *window) yield(to float64) {
	w.slowStart = false
	w.resize(max(int(float64(w.size)*to), min(w.size, channelLimits[w.channel].minWindow)))
}

// collapse starts again from one packet or less, after several timeouts in a row.
func (w *window) collapse() {
	w.resize(min(w.size, MaxPacket))
	w.slowStart = true
}

func (w *window) sent(bytes, inFlight int) {
	w.credit -= float64(bytes)
	w.used = w.used || 2*inFlight >= w.size
}

func (w *window) acknowledged(bytes, packets int) {
	w.acked += packets
	if w.slowStart && w.lost == 0 && (w.used || w.wasUsed) {
		w.resize(w.size + min(bytes, w.size))
	}
}

func (w *window) measured(now, sentAt time.Time, sample time.Duration) {
	if w.base == 0 || sample < w.base {
		w.base = sample
	}
	if w.roundMin == 0 || sample < w.roundMin {
		w.roundMin = sample
	}
	if last := w.recent[int(w.samples-1)%len(w.recent)]; last > 0 {
		w.jitter += ((sample - last).Abs() - w.jitter) / 16
	}
	w.recent[int(w.samples)%len(w.recent)] = sample
	w.samples++
	if w.slowStart && w.queueIn(slices.Min(w.recent[:])) > channelLimits[w.channel].queue {
		// The samples are a round trip old, and the window has doubled since.
		w.yield(0.5)
		w.draining = true
	}
	if !sentAt.Before(w.roundStart) {
		w.endRound(now)
	}
}

// queueIn is how much of a round trip is a queue that this flow may have caused.
func (w *window) queueIn(trip time.Duration) time.Duration {
	// The queue that bulk allows covers a little jitter already. Allowing for that again would double the queue on busy machines.
	return trip - max(w.base, timing.HostDelay) - w.standing - max(2*w.jitter-timing.BulkQueue, 0)
}

func (w *window) endRound(now time.Time) {
	limits, queue := channelLimits[w.channel], w.queueIn(w.roundMin)
	if w.isPaced() { // It grows slowly, and so can wait a round to see that the queue was no passing burst.
		queue, w.lastQueue = min(queue, max(w.lastQueue, limits.queue)), queue
	}
	calm, draining, arrived := 0, false, float64(w.acked)/float64(w.acked+w.lost)
	switch {
	case w.lost > 0 && queue > limits.queue/2 && w.size < limits.firstWindow:
		// A small window has too few packets to tell a rate of loss, but with a queue one loss is enough.
		w.slowStart = false
		w.resize(int(float64(w.size) * min(0.5, arrived)))
	case w.lost > 1 && w.lost*lossTolerance > w.acked+w.lost:
		w.yield(min(0.7, arrived))
	case w.draining:
	case queue > limits.queue:
		// This empties the queue, so that a flow which started behind it learns the path's own round trip.
		w.peak, draining = w.size, true
		w.yield(max(0.5, 0.95*float64(w.roundMin-queue)/float64(w.roundMin)))
	case w.slowStart || !w.used && w.size >= limits.minWindow:
	default:
		if nearPeak := w.size > w.peak*85/100 && w.size <= w.peak*102/100; queue < limits.queue/2 && !nearPeak {
			calm = w.calm + 1
		}
		w.resize(w.size + w.growth(queue < limits.queue/2, calm))
	}
	w.judgeStanding(now)
	if w.lossyRounds = max(w.lossyRounds-1, 0); w.lost > 0 {
		w.lossyRounds = lossMemory
	}
	w.roundStart, w.roundMin, w.acked, w.lost, w.calm, w.draining = now, 0, 0, 0, calm, draining
	w.used, w.wasUsed = false, w.used
}

// growth is what a round adds. A queue is seen two rounds late, so bulk creeps up on the size that last caused one, and
// hurries only away from that, as CUBIC does (RFC 9438). Small windows gain a larger part, which evens the shares out.
func (w *window) growth(noQueue bool, calm int) int {
	size := float64(w.size)
	step := 0.07 * math.Sqrt(size*float64(MaxPacket))
	if noQueue && (w.channel != Bulk || w.size < MaxPacket) {
		step = float64(MaxPacket)
	} else if w.channel != Bulk {
		step = min(float64(MaxPacket), size/8)
	}
	// Hurrying may add no more than this much queue in a round.
	most := float64(2*channelLimits[w.channel].queue) / float64(w.roundMin)
	return int(step + size*min(float64(max(calm-1, 0))/128, most, 0.125))
}

// judgeStanding blames the path for a delay that the smallest window doesn't cure, and slowly forgets one that has gone.
func (w *window) judgeStanding(now time.Time) {
	queue := w.roundMin - w.base
	switch {
	case w.size > max(channelLimits[w.channel].minWindow, w.floor) || !w.used:
		if w.pinnedSince = (time.Time{}); queue < w.standing/2 {
			w.standing -= w.standing / 32
		}
	case w.pinnedSince.IsZero():
		w.pinnedSince, w.pinnedQueue = now, queue
	case now.Sub(w.pinnedSince) < timing.StandingDelay:
		w.pinnedQueue = min(w.pinnedQueue, queue)
	default:
		w.standing, w.pinnedSince = w.pinnedQueue, time.Time{}
		w.slowStart = !w.isLossy()
	}
}

// isPaced reports whether the pace holds the flow back, and the window only guards it. A window of a few packets can
// only be a whole number of them, and lets them out in bursts, which live traffic then waits behind.
func (w *window) isPaced() bool { return w.channel == Bulk && !w.slowStart }

// PauseBulk takes some time from what the bulk lane's pace has earned.
func (s *Session) PauseBulk(d time.Duration) {
	if out := s.senders[Bulk]; out != nil && out.window.isPaced() {
		out.window.creditAt = out.window.creditAt.Add(d)
	}
}

// limit is how many bytes may be in flight.
func (w *window) limit() int {
	if w.isPaced() {
		return w.size * 3 / 2
	}
	return w.size
}

// paceUntil returns the zero time if a packet may leave now, and otherwise when to ask again.
func (w *window) paceUntil(now time.Time, trip time.Duration, lossy bool) time.Time {
	if trip == 0 {
		return time.Time{}
	}
	rate := float64(w.size) / trip.Seconds()
	if w.slowStart {
		rate *= 2.5
	} else if !w.isPaced() {
		rate *= 1.25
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
