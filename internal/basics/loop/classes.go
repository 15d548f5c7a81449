package loop

import (
	"context"
	"slices"
	"time"
)

// Class ranks a node's work for its processors. A class runs when those before it have nothing waiting, or to get its floor.
type Class uint8

// The classes, the most urgent first. Those from Feeds on take only spare time.
const (
	// Consensus is whatever has begun and must be finished: messages, the log, commits and their verdicts.
	Consensus Class = iota
	// Arrivals answers the handshakes and probes with which devices begin. An early answer is cheap, above all if it is a refusal.
	Arrivals
	// Payments runs transactions, and feeds the readers whose transactions may be waiting.
	Payments
	// Feeds sends commits to devices that aren't waiting for them.
	Feeds
	// AwaitedCopies serves storage devices that are catching up, and begins first copies. In the line of feeds, each of a
	// copy's requests would wait for a whole round of those, and could time out.
	AwaitedCopies
	// Queries runs live queries again.
	Queries
	// Copies serves other devices that are catching up.
	Copies
	// Checkpoints begins to save pages.
	Checkpoints

	classCount = iota
)

var classNames = [classCount]string{"consensus", "arrivals", "payments", "feeds", "awaited_copies", "queries", "copies", "checkpoints"}

func (c Class) String() string { return classNames[c] }

func (c Class) isSpare() bool { return c >= Feeds }

// floorParts says what a class gets however busy those before it are: one part in so many of a core.
var floorParts = [classCount]int64{Arrivals: 8, Payments: 8, Feeds: 16, AwaitedCopies: 16, Queries: 32, Copies: 32, Checkpoints: 32}

const (
	// A class claims its floor only once it has been passed over for so long.
	passedOver = 10 * time.Millisecond
	// Spare work that has held a core for longestHold is taken to be waiting for a disk, and others go on beside it.
	longestHold = watchEvery
	// Go looks for packets only when a core has nothing to run, or else every 10 ms. So spare work that has had the only
	// core for longestSpell leaves it for a moment.
	longestSpell, breather = 4 * time.Millisecond, 50 * time.Microsecond
)

// Usage is what a class has had since the loop began.
type Usage struct {
	Class Class
	Steps uint64
	// Waited and Took are summed over the steps.
	Waited, Took time.Duration
	// Lag is how long its next step has waited so far.
	Lag time.Duration
}

// class is the tasks of one [Class] that are ready.
type class struct {
	queue
	usage Usage
	// owedAt is when it may next go before its betters.
	owedAt time.Duration
}

// budget decides which class has the next step. The loop's lock guards it.
type budget struct {
	classes [classCount]class
	// cores is read afresh with each timer. The runtime takes its scheduler's lock to tell it.
	cores int
	// holders are the spare steps and turns that have a core, the oldest first.
	holders []*Task
	// spell is the spare time that has been used since the last breather, which ends at restsUntil.
	spell, restsUntil time.Duration
}

// Lag is how long a payment that began now would wait for its first step, judging by those before it. It is the measure of
// overload: spare work never adds to it, and it stays under a few milliseconds for as long as the node keeps up.
func (l *Loop) Lag() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lag(l.now())
}

// LagOf is how long the next step of one class has waited.
func (l *Loop) LagOf(c Class) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.classes[c].waited(l.now())
}

// Lag is [Loop.LagOf] the task's class.
func (t *Task) Lag() time.Duration { return t.loop.LagOf(t.class) }

// Waited is how long the run in progress waited for its turn. Only the task may call it.
func (t *Task) Waited() time.Duration { return t.began - t.kickedAt }

// Usage returns that of each class.
func (l *Loop) Usage() []Usage {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, all := l.now(), make([]Usage, classCount)
	for c := range all {
		all[c] = l.classes[c].usage
		all[c].Class, all[c].Lag = Class(c), l.classes[c].waited(now)
	}
	return all
}

// Turn is how work with a goroutine of its own gets its time. It waits until a class has a core, which the caller keeps until it
// calls done: after a few milliseconds of work, and before it waits for anything. No task may call it.
// done may be called again, and after an error.
func (l *Loop) Turn(ctx context.Context, c Class) (done func(), err error) {
	t := &Task{loop: l, queue: &l.classes[c].queue, class: c, due: never, granted: make(chan struct{})}
	t.Kick()
	done = func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		now := l.now()
		if !t.closed && !t.kicked.Load() {
			l.finish(t, now)
		}
		t.closed = true // one that is still in line is skipped
		l.staff(now)
	}
	select {
	case <-t.granted:
		return done, nil
	case <-ctx.Done():
		done()
		return done, context.Cause(ctx)
	}
}

func (b *budget) lag(now time.Duration) time.Duration {
	return max(b.classes[Consensus].waited(now), b.classes[Arrivals].waited(now), b.classes[Payments].waited(now))
}

// choose returns the class that should have the next step, or nil if none can.
func (b *budget) choose(now time.Duration) (chosen *class) {
	for c := range Class(classCount) {
		next := &b.classes[c]
		switch {
		case next.first == nil:
		case c.isSpare() && b.spareAt(now) > now:
			return chosen
		case chosen == nil:
			chosen = next
		case next.owedAt <= now && next.waited(now) >= passedOver:
			return next
		}
	}
	return chosen
}

// hasSpareWork reports whether any is waiting.
func (b *budget) hasSpareWork() bool {
	for c := Feeds; c < classCount; c++ {
		if b.classes[c].first != nil {
			return true
		}
	}
	return false
}

// spareAt returns by when spare work may begin. It leaves one core to the rest, if there are several.
func (b *budget) spareAt(now time.Duration) time.Duration {
	for len(b.holders) > 0 && now-b.holders[0].began >= longestHold {
		b.holders = slices.Delete(b.holders, 0, 1)
	}
	if len(b.holders) > 0 && len(b.holders) >= b.cores-1 {
		return b.holders[0].began + longestHold
	}
	return b.restsUntil
}

// begin notes the start of a step or a turn.
func (b *budget) begin(t *Task, now time.Duration) {
	c := &b.classes[t.class]
	t.began, c.owedAt = now, now+longestHold
	c.usage.Steps++
	c.usage.Waited += now - t.kickedAt
	if t.class.isSpare() {
		b.holders = append(b.holders, t)
	}
}

// finish charges a step or a turn to its class.
func (b *budget) finish(t *Task, now time.Duration) {
	c, took := &b.classes[t.class], now-t.began
	c.usage.Took += took
	c.owedAt = t.began + time.Duration(int64(min(took, longestHold))*floorParts[t.class])
	if !b.letGo(t) {
		return
	}
	if b.spell += took; b.spell >= longestSpell {
		if b.spell = 0; b.cores == 1 {
			b.restsUntil = now + breather
		}
	}
}

// letGo frees the core of a spare step or turn, and reports whether it had one.
func (b *budget) letGo(t *Task) bool {
	i := slices.Index(b.holders, t)
	if i >= 0 {
		b.holders = slices.Delete(b.holders, i, i+1)
	}
	return i >= 0
}
