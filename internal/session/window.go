package session

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/timing"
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
	// minWindow is as far as delay or loss alone shrinks the window, which starts at twice that.
	minWindow int
	// burst is how much may leave back to back. A fast flow may send what two timer ticks earn.
	burst int
}{
	Urgent: {timing.UrgentQueue, 8 * MaxPacket, 16 * MaxPacket},
	Steady: {timing.SteadyQueue, 8 * MaxPacket, 16 * MaxPacket},
	Bulk:   {timing.BulkQueue, 4 * MaxPacket, 2 * MaxPacket},
}

// window limits a channel's bytes in flight, and paces them. It goes by queueing delay, as LEDBAT (RFC 6817) does,
// and by loss only when that is heavy. So queues stay short, and a radio's random loss costs no speed.
type window struct {
	channel Channel
	size    int
	// slowStart doubles the size in each round trip, until the first sign of a queue.
	slowStart bool
	// base is the path's round trip with no queue, and recent the latest samples.
	base time.Duration
	// noise is how much delay above the base has been seen not to be this flow's doing: a radio's jitter, a path that
	// has got longer, or a queue that others keep full. It is allowed on top of the channel's own.
	noise   time.Duration
	recent  [4]time.Duration
	samples uint8

	// A round ends when a packet that was sent after its start is acknowledged.
	roundStart  time.Time
	roundMin    time.Duration
	acked, lost int
	// lossyRounds counts down from the latest round with a loss.
	lossyRounds int
	// used says that the window was at least half full in this round, and wasUsed in the one before.
	used, wasUsed bool
	// calm counts the rounds in a row with no queue, and pinnedSince is since when the size has been at its least.
	calm        int
	pinnedSince time.Time
	// pinnedQueue is the longest queue since then.
	pinnedQueue time.Duration

	// credit is how many bytes the pace allowed as of creditAt.
	credit   float64
	creditAt time.Time
}

func newWindow(c Channel) window {
	return window{channel: c, size: 2 * channelLimits[c].minWindow, slowStart: true}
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
	w.recent[int(w.samples)%len(w.recent)] = sample
	w.samples++
	if w.slowStart && slices.Min(w.recent[:])-w.base-w.noise > channelLimits[w.channel].queue {
		// The samples are a round trip old, and the window has doubled since.
		w.yield(0.5)
	}
	if !sentAt.Before(w.roundStart) {
		w.endRound(now)
	}
}

func (w *window) endRound(now time.Time) {
	limits, queue := channelLimits[w.channel], w.roundMin-w.base-w.noise
	calm, arrived := 0, float64(w.acked)/float64(w.acked+w.lost)
	switch {
	case w.lost > 0 && queue > limits.queue/2 && w.size < 2*limits.minWindow:
		// A small window has too few packets to tell a rate of loss, but with a queue one loss is enough.
		w.slowStart = false
		w.resize(int(float64(w.size) * min(0.5, arrived)))
	case w.lost > 1 && w.lost*lossTolerance > w.acked+w.lost:
		w.yield(min(0.7, arrived))
	case queue > limits.queue:
		// This leaves about half of the allowed queue.
		w.yield(max(0.5, float64(w.base+w.noise+limits.queue/2)/float64(w.roundMin)))
	case w.slowStart || !w.used && w.size >= limits.minWindow:
	case queue < limits.queue/2:
		calm = min(w.calm+1, 8)
		w.resize(w.size + MaxPacket + w.size/64*calm)
	default:
		w.resize(w.size + min(MaxPacket, w.size/8))
	}
	w.judgeNoise(now)
	if w.lossyRounds = max(w.lossyRounds-1, 0); w.lost > 0 {
		w.lossyRounds = lossMemory
	}
	w.roundStart, w.roundMin, w.acked, w.lost, w.calm = now, 0, 0, 0, calm
	w.used, w.wasUsed = false, w.used
}

// judgeNoise blames the path for a delay that the smallest window doesn't cure, and slowly forgets one that has gone.
func (w *window) judgeNoise(now time.Time) {
	queue := w.roundMin - w.base
	switch {
	case w.size > 2*channelLimits[w.channel].minWindow || !w.used:
		if w.pinnedSince = (time.Time{}); queue < w.noise/2 {
			w.noise -= w.noise / 32
		}
	case w.pinnedSince.IsZero():
		w.pinnedSince, w.pinnedQueue = now, 0
	case now.Sub(w.pinnedSince) < timing.StandingDelay:
		w.pinnedQueue = max(w.pinnedQueue, queue)
	default:
		w.noise, w.pinnedSince = w.pinnedQueue, time.Time{}
		w.slowStart = !w.isLossy()
	}
}

// paceUntil returns the zero time if a packet may leave now, and otherwise when to ask again.
func (w *window) paceUntil(now time.Time, trip time.Duration) time.Time {
	if trip == 0 {
		return time.Time{}
	}
	rate := 1.25 * float64(w.size) / trip.Seconds()
	if w.slowStart {
		rate *= 2
	}
	burst := float64(min(channelLimits[w.channel].burst, w.size))
	if w.isLossy() {
		burst = 1 // a full queue takes only the first packet of a burst
	}
	burst = max(burst, rate*(2*timing.Granularity).Seconds())
	w.credit, w.creditAt = min(burst, w.credit+rate*now.Sub(w.creditAt).Seconds()), now
	if w.credit > 0 {
		return time.Time{}
	}
	return now.Add(max(timing.Granularity, time.Duration((1-w.credit)/rate*float64(time.Second))))
}
