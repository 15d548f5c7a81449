package session

import (
	"math"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// A queue must delay so many witnesses' packets in a row, and for witnessTime, which outlasts a busy machine's pauses.
	witnesses, witnessTime = 3, 30 * time.Millisecond
	// After a cut, the rate is cutTo of the link's capacity, and takes regainTime to get back to it.
	cutTo, regainTime = 0.95, 2 * time.Second
	// A queue that is back within relapseTime of being drained is growing by a hundredth of the rate, or more.
	relapseTime = 100 * timing.OwnQueue
	// lateTimer is how much of the rate a flow may make up for at once.
	lateTimer = 3 * timing.Granularity
	// sendingMemory is the least time over which the rate of sending is measured.
	sendingMemory = 200 * time.Millisecond
	// noiseHalfLife is how fast a delay that was not bulk's doing is forgotten.
	noiseHalfLife = 10 * time.Second
	// longestYield is the most that live packets put bulk off at a time, so that it never stops.
	longestYield = 50 * time.Millisecond
)

// Budget is one rate for all that a device sends, of which bulk gets what live traffic leaves, its flows in turn. Each
// flow's window would keep some queue at the device's own link, and a commit crosses three such links.
//
// There is no limit until live packets find a queue there. All packets cross that link, so a single one that was not
// delayed shows that it has none, however the other paths wander. The zero value is ready.
type Budget struct {
	// capacity is the rate in bytes a second at which the link last queued, at cutAt, or zero if there is no limit.
	capacity float64
	cutAt    time.Time
	// confirmed says that the link queued as the rate passed the capacity before, and at about the same rate.
	confirmed bool
	// free is when the link will have carried all that has been granted, and drainedAt when the last queue should have gone.
	free, drainedAt time.Time
	// liveFree is when it will have carried the live packets alone.
	liveFree time.Time
	// strikes counts the queues in a row that came back before the rate did. Before the first, the limit was uncut.
	strikes int
	uncut   float64
	// uncured is the shortest of those queues.
	uncured time.Duration
	// noise is a delay that cuts did not cure, as of cutAt.
	noise time.Duration

	// suspect is the samples in a row that were delayed: when the first came and left, the least delay, and how many were witnesses.
	suspect struct {
		since, sentAt time.Time
		queue         time.Duration
		witnesses     int
	}
	// sending counts the bytes sent since two moments, the earlier first.
	sending [2]struct {
		since time.Time
		bytes int
	}
	// bulkAt is when a packet of bulk last left, and clearAt when the latest that proved to find no queue did.
	bulkAt, clearAt time.Time
	clearedBy       *witness
	// bulkSince is when bulk last began. It can't have delayed a packet that left earlier.
	bulkSince time.Time
	// usual is the rate of sending over the last few seconds.
	usual float64
}

// rate rises steadily to the capacity, and soon afterwards doubles every half second.
func (b *Budget) rate(now time.Time) float64 {
	age := b.age(now)
	return b.capacity * (cutTo + (1-cutTo)*age + math.Exp2(4*min(age, 10)-10))
}

// age is 1 when the rate is back at the capacity. Passing a confirmed one will make a queue again, so there is no hurry.
func (b *Budget) age(now time.Time) float64 {
	age := max(now.Sub(b.cutAt), 0).Seconds() / regainTime.Seconds()
	if b.confirmed {
		return age / 2
	}
	return age
}

// grant returns some bytes of bulk that a flow may send, and from when.
func (b *Budget) grant(now time.Time) (bytes int, from time.Time) {
	if b.capacity == 0 {
		return MaxPacket, b.drainedAt
	}
	rate := b.rate(now)
	bytes = max(MaxPacket, int(min(rate*timing.Granularity.Seconds()/2, float64(maxWindow))))
	from = task.Later(b.free, now.Add(-lateTimer))
	b.free = from.Add(timeFor(bytes, rate))
	return bytes, from
}

func timeFor(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

// sent notes a packet. A live one never waits, but puts bulk off by as long as it takes on the link.
func (b *Budget) sent(now time.Time, bytes int, isBulk bool) {
	if isBulk && bytes > fullPacket { // requests for pages are bulk too, but fill no link
		if !b.hasBulk(now) {
			b.bulkSince = now
		}
		b.bulkAt = now
	} else if !b.hasBulk(now) {
		return
	}
	if period := now.Sub(b.sending[1].since); period >= sendingMemory {
		b.usual = (b.usual*regainTime.Seconds() + float64(b.sending[1].bytes)) / (regainTime.Seconds() + period.Seconds())
		b.sending[0] = b.sending[1]
		b.sending[1].since, b.sending[1].bytes = now, 0
		if b.age(now) > 4 {
			b.capacity = 0
		}
	}
	b.sending[0].bytes += bytes
	b.sending[1].bytes += bytes
	if !isBulk && b.capacity > 0 && b.free.Sub(now) < longestYield {
		b.free = task.Later(b.free, now.Add(-lateTimer)).Add(timeFor(bytes, b.rate(now)))
	}
}

// queueLive notes a live packet, and returns how long it will wait behind other live ones. That is not bulk's doing.
func (b *Budget) queueLive(now time.Time, bytes int) time.Duration {
	if b.capacity == 0 || !b.hasBulk(now) {
		return 0
	}
	wait := min(max(b.liveFree.Sub(now), 0), longestYield)
	b.liveFree = now.Add(wait + timeFor(bytes, b.rate(now)))
	return wait
}

func (b *Budget) hasBulk(now time.Time) bool { return now.Sub(b.bulkAt) < sendingMemory }

// witness is a flow whose delays may show a queue at the device's link.
type witness struct {
	// counts is set for live traffic to a peer that gets no bulk, which waits behind none at that peer's own link.
	counts bool
	// wander is about the longest delay that its path has had while the device's link was known to have no queue.
	wander time.Duration
}

func (w *witness) learn(delay time.Duration) {
	if delay > w.wander {
		w.wander += (delay - w.wander) / 8
	} else {
		w.wander -= (w.wander - max(delay, 0)) / 256
	}
}

// measured takes the delay of a flow's packet beyond its path's shortest.
func (b *Budget) measured(now time.Time, packet sample, queue time.Duration, from *witness) {
	s, sentAt := &b.suspect, packet.sentAt
	anotherFoundNone := b.clearedBy != from && sentAt.Sub(b.clearAt).Abs() <= max(queue/4, timing.OwnQueue)
	if !b.hasBulk(now) || anotherFoundNone {
		from.learn(queue - packet.behindLive)
	}
	if queue <= timing.OwnQueue {
		b.clearAt, b.clearedBy = sentAt, from
	}
	metBulk := b.hasBulk(now) && !sentAt.Before(b.bulkSince) && !sentAt.Before(b.drainedAt)
	if !metBulk || queue <= timing.OwnQueue || queue <= timing.OwnQueue+b.noiseAt(now) {
		s.since, s.witnesses = time.Time{}, 0
		return
	}
	isWitness := from.counts && queue-packet.behindLive > max(2*from.wander-timing.OwnQueue, timing.OwnQueue)
	if s.since.IsZero() && isWitness {
		s.since, s.sentAt, s.queue = now, sentAt, queue
	}
	s.queue = min(s.queue, queue)
	if isWitness {
		s.witnesses++
	}
	if period := now.Sub(b.sending[0].since); s.witnesses >= witnesses && now.Sub(s.since) >= witnessTime && period < 4*sendingMemory {
		b.drain(now, float64(b.sending[0].bytes)/(period+s.queue).Seconds())
		s.since, s.witnesses = time.Time{}, 0
	}
}

func (b *Budget) noiseAt(now time.Time) time.Duration {
	return timing.Fade(b.noise, now.Sub(b.cutAt), noiseHalfLife)
}

// drain pauses bulk until a queue has gone. That is all that a burst or a busy machine calls for. A queue that soon
// comes back shows that the rate is too high. So does one that has lasted, or one that comes as the rate hastens past the capacity.
func (b *Budget) drain(now time.Time, carried float64) {
	queue := b.suspect.queue
	isHastening := b.capacity > 0 && b.rate(now) > b.capacity/cutTo
	if b.suspect.sentAt.Sub(b.drainedAt) < relapseTime || isHastening || now.Sub(b.suspect.since) > 3*witnessTime {
		b.cut(now, queue, carried)
	}
	b.drainedAt = now.Add(min(queue, longestYield))
	b.free = task.Later(b.free, now).Add(min(queue, longestYield))
}

// cut goes on below the rate that the link was carrying. If that twice fails to keep the queue away, it was not bulk's doing.
// A queue that grows may only need deeper cuts, and gets four.
func (b *Budget) cut(now time.Time, queue time.Duration, carried float64) {
	carried = max(carried, cutTo*b.usual) // the last moments may have held a pause
	b.confirmed = b.age(now) > 0.75 && math.Abs(carried-b.capacity) < 2*(1-cutTo)*b.capacity
	b.strikes++
	if now.Sub(b.cutAt) >= regainTime/2 {
		b.strikes, b.uncut, b.uncured = 0, max(carried, b.capacity), queue
	} else { // the measure may be a tenth too high, and a strike counts only against a real cut
		carried, b.uncured = min(carried, cutTo*cutTo*b.capacity), min(b.uncured, queue)
	}
	b.capacity, b.noise = carried, b.noiseAt(now)
	if isGrowing := queue > b.uncured*3/2; b.strikes >= 4 || (b.strikes >= 2 && !isGrowing) {
		// Doubling soon outruns a peer that lengthens its delay to keep the rate down.
		b.capacity, b.noise, b.strikes = max(cutTo*b.uncut, carried), max(queue*5/4, 2*b.noise), 0
	}
	b.cutAt = now
}
