package contention

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// The gate closes once closeAt of the last 16 transactions have conflicted, which a guard that flips now and then
	// never reaches. It opens when they have been fewer than stayAt for timing.LoadMemory.
	closeAt, stayAt = 11, 4
	// lingerTime is how long a chain waits for the retry of a transaction that has just conflicted.
	lingerTime = 10 * time.Millisecond
	// PlaceTime is how long a transaction may keep its place in a chain while the others wait.
	PlaceTime = 50 * time.Millisecond
	// After maxStragglers in a row have overstayed, the application is too slow for chains, and the gate opens.
	maxStragglers = 3
	maxWaiting    = 4096
	// Once the oldest has waited longWait, it gets one place in oldestEvery. The rest go to the newest,
	// whose callers are least likely to give up before the verdict.
	longWait, oldestEvery = time.Second, 8
	// One that is still there after patientWait has a patient caller, and goes first. Otherwise it could starve
	// where chains are too short to have a place for the oldest.
	patientWait = timing.Patience + longWait
	// Places overlap more and more until one in four conflicts for it. With no overlap, it is tried once in a while.
	maxOverlap                 = 7
	widenBy, narrowBy, probeBy = 1.0 / 8, 3.0 / 8, 1.0 / 128
	// A device stops asking for the turn once nobody else has wanted it needlessAsks times in a row.
	needlessAsks = 4
)

// Gate is where a contended device's transactions wait for their places, of type T, in its next chain.
// It is safe for concurrent use, but only one goroutine builds chains. The zero value is an open gate.
type Gate[T any] struct {
	arrival task.Signal

	mu          sync.Mutex
	history     uint16 // a bit for each recent transaction, set if it conflicted
	closedUntil time.Time
	waiting     []waiter[T]
	trip        time.Duration // from the start of a chain to its answer, smoothed
	began       time.Time     // of the latest chain
	answered    time.Time
	grown       int // the length allowed out of turn, if over shortChain
	turn        bool
	retries     int // expected, from the last chain's conflicts
	retriesDue  time.Time
	stragglers  int
	doomed      int     // links of the latest chain that conflicted within it
	overlap     float64 // how many places may be open beside the first
	// rivals is how many the leader wants in place of the next chain, and asks before how many more the device asks for the turn.
	rivals, asks int
}

// Bid is what a transaction asks of its place.
type Bid struct {
	// Needs is the oldest log index on which its chain may be based.
	Needs uint64
	// Topic stands for its first read, or is 0. Transactions with one topic would clash, so their places don't overlap.
	Topic uint64
	// Subject stands for the rows that it is likely to read and change, or is 0. See [Retries].
	Subject uint64
	// Alone says that it must be the first of its chain.
	Alone bool
	// Numbered says that its like conflict over automatic row ids.
	Numbered bool
}

type waiter[T any] struct {
	granted chan T
	refusal *error // set before granted is closed
	Bid
	since    time.Time
	deadline time.Time // or zero
	// setBack is how long it had waited when its subject was last offered.
	setBack time.Duration
}

// Note records a transaction's verdict, whether or not it was in a chain.
func (g *Gate[T]) Note(conflict bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.history <<= 1; !conflict {
		return
	}
	g.history |= 1
	if n, now := bits.OnesCount16(g.history), time.Now(); n >= closeAt || n >= stayAt && now.Before(g.closedUntil) {
		g.closedUntil = now.Add(timing.LoadMemory)
	}
}

// Close has transactions line up for a while, since the leader has asked for that.
func (g *Gate[T]) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closedUntil = time.Now().Add(timing.LoadMemory)
}

// NoteLostID records a conflict over an automatic row id, which closes the gate at once. Two devices that want such ids
// each win half the time, and taking turns spares them all the rest.
func (g *Gate[T]) NoteLostID() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.takeTurns()
}

func (g *Gate[T]) takeTurns() {
	g.asks, g.closedUntil = needlessAsks, time.Now().Add(timing.LoadMemory)
}

// NeedsTurn reports whether the device should ask for the turn before it builds its next chain.
func (g *Gate[T]) NeedsTurn() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.asks > 0 && slices.ContainsFunc(g.waiting, func(w waiter[T]) bool { return w.Numbered })
}

// Granted records the answer to that request, and whether other devices want the turn too.
func (g *Gate[T]) Granted(wanted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.turn, g.retries, g.rivals, g.asks = true, 0, 0, g.asks-1; wanted {
		g.takeTurns()
	}
}

// Closed reports whether a transaction should Wait, rather than run alone.
func (g *Gate[T]) Closed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Now().Before(g.closedUntil)
}

// Wait returns a place in a chain or the zero T if the gate has opened.
// It calls wake once it is in line.
func (g *Gate[T]) Wait(ctx context.Context, bid Bid, wake func()) (place T, err error) {
	granted := make(chan T, 1)
	var refusal error
	g.mu.Lock()
	if len(g.waiting) >= maxWaiting {
		g.mu.Unlock()
		return place, failure.New(failure.Overloaded, "%d transactions are waiting for data that others keep changing", maxWaiting)
	}
	deadline, _ := ctx.Deadline()
	g.waiting, g.retries = append(g.waiting, waiter[T]{granted, &refusal, bid, time.Now(), deadline, 0}), g.retries-1
	g.mu.Unlock()
	g.arrival.Broadcast()
	wake()
	select {
	case place = <-granted:
		return place, refusal
	case <-ctx.Done():
	}
	if g.leave(granted) {
		return place, context.Cause(ctx)
	}
	place = <-granted
	return place, refusal
}

func (g *Gate[T]) leave(granted chan T) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.IndexFunc(g.waiting, func(w waiter[T]) bool { return w.granted == granted })
	if i >= 0 {
		g.waiting = slices.Delete(g.waiting, i, i+1)
	}
	return i >= 0
}

// Busy reports whether any transaction could be admitted.
func (g *Gate[T]) Busy() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.waiting, g.hasTime())
}

// hasTime passes over transactions that would give up before their verdict came. They time out here instead,
// which tells their callers that nothing was committed, and leaves the place to one that can use it.
func (g *Gate[T]) hasTime() func(waiter[T]) bool {
	// Only a chain corrects the estimate, so one that keeps everybody out must lapse.
	if time.Since(g.began) > timing.LoadMemory && time.Since(g.answered) > timing.LoadMemory {
		g.trip = 0
	}
	answer := time.Now().Add(g.trip + g.trip/2)
	return func(w waiter[T]) bool { return w.deadline.IsZero() || w.deadline.After(answer) }
}

// Admit starts a chain that is based on a log index. admit is given the topics of the open places, and whether the chain has links yet.
// It returns the next
// transaction, to which the caller must send its place, or nil if there should be none until an open one has ended.
func (g *Gate[T]) Admit(base uint64) (admit func(open []uint64, linked bool) (granted chan<- T, topic uint64)) {
	began, admitted := time.Now(), 0
	limit := g.begin(began)
	return func(open []uint64, linked bool) (chan<- T, uint64) {
		if admitted == limit || time.Since(began) >= maxBuildTime || len(open) >= g.abreast() {
			return nil, 0
		}
		suits := func(c Bid) bool {
			clashes := c.Topic != 0 && slices.Contains(open, c.Topic) || c.Alone && (linked || len(open) > 0)
			return c.Needs <= base && !clashes
		}
		w := g.next(suits, admitted, len(open) == 0)
		if w.granted != nil {
			admitted++
		}
		return w.granted, w.Topic
	}
}

// Arrival returns a channel that is closed when another transaction gets in line.
func (g *Gate[T]) Arrival() <-chan struct{} { return g.arrival.Next() }

func (g *Gate[T]) abreast() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return 1 + int(g.overlap)
}

// Linked records how a transaction fared at the end of its chain, and whether that had grown since it began.
// An application spends most of a place's time outside the database, so overlap pays while few conflicts come of it.
func (g *Gate[T]) Linked(overlapped, conflict bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case conflict:
		g.overlap, g.doomed = max(g.overlap-narrowBy, 0), g.doomed+1
	case overlapped:
		g.overlap = min(g.overlap+widenBy, maxOverlap)
	case g.overlap < 1:
		g.overlap += probeBy
	}
}

// begin starts a chain, and returns how long it may be.
func (g *Gate[T]) begin(now time.Time) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.began, g.doomed = now, 0; g.turn {
		return MaxChain
	}
	return max(g.grown, shortChain)
}

func (g *Gate[T]) next(suits func(Bid) bool, admitted int, linger bool) waiter[T] {
	oldest := (admitted+1)%oldestEvery == 0
	for {
		arrival := g.arrival.Next()
		w, expected := g.take(suits, oldest)
		if w.granted != nil || !expected || !linger {
			return w
		}
		select {
		case <-arrival:
		case <-time.After(g.linger(admitted)):
			return w
		}
	}
}

// linger returns how long to wait for an expected retry. A slow one would otherwise miss the device's turn.
// But the other devices wait too, so that is worth it only for a chain that has the turn and little else to send.
func (g *Gate[T]) linger(admitted int) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch away := max(time.Until(g.retriesDue), 0); {
	case g.turn && len(g.waiting) == 0 && admitted <= shortChain*growth:
		return min(away+lingerTime, maxBuildTime)
	case away > 0 && admitted > shortChain*growth:
		return 0
	default:
		return lingerTime
	}
}

// RetriesTake says that the retries of the chain just answered need this long to get back in line.
func (g *Gate[T]) RetriesTake(d time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.retriesDue = time.Now().Add(d)
}

func (g *Gate[T]) take(suits func(Bid) bool, oldest bool) (taken waiter[T], expected bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	hasTime := g.hasTime()
	fits := func(w waiter[T]) bool { return suits(w.Bid) && hasTime(w) }
	i := slices.IndexFunc(g.waiting, fits)
	if i < 0 {
		return taken, g.retries > 0
	}
	if waited := time.Since(g.waiting[i].since); !oldest && waited > longWait && waited < patientWait {
		for newest, w := range slices.Backward(g.waiting) {
			// Those that came since the last answer are mostly its losers, which would be likely to lose again.
			if fits(w) && (g.turn || w.since.Before(g.answered)) {
				i = newest
				break
			}
		}
	}
	taken = g.waiting[i]
	g.waiting = slices.Delete(g.waiting, i, i+1)
	return taken, true
}

// Left records whether a transaction gave up its place within PlaceTime.
func (g *Gate[T]) Left(inTime bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stragglers++; inTime {
		g.stragglers = 0
	} else if g.stragglers >= maxStragglers {
		g.open()
	}
}

// Answered records the leader's answer to a chain, before its transactions hear of it.
func (g *Gate[T]) Answered(conflicts int, turn bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case conflicts > g.doomed: // other devices contend too, so a doomed link may wait many rounds for its next chance
		g.grown, g.overlap = 0, max(g.overlap-1, 0)
	case g.turn:
		g.grown = shortChain * growth
	default:
		g.grown = min(max(g.grown, shortChain)*growth, maxGrown)
	}
	g.retries, g.turn, g.answered, g.rivals = conflicts, turn, time.Now(), 0
	g.trip += (min(time.Since(g.began), maxPatience) - g.trip) / 4
}

// Open lets every transaction run alone, until conflicts close the gate again.
func (g *Gate[T]) Open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open()
}

// Refuse is Open, except that the transactions now in line fail with err.
func (g *Gate[T]) Refuse(err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, w := range g.waiting {
		*w.refusal = err
	}
	g.open()
}

func (g *Gate[T]) open() {
	for _, w := range g.waiting {
		close(w.granted)
	}
	g.waiting, g.history, g.closedUntil, g.retries, g.stragglers = nil, 0, time.Time{}, 0, 0
}
