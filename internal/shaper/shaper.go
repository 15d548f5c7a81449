// Package shaper shares a link among those who send on it.
package shaper

import (
	"container/heap"
	"context"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/task"
)

const (
	// burstTime is how much unused bandwidth may be saved up. It covers a late timer.
	burstTime = 4 * time.Millisecond
	// sliceTime is how long one grant may occupy the cap, and so how long live traffic may wait behind bulk.
	sliceTime = time.Millisecond
	minSlice  = 1200
	maxSlice  = 32 << 10
	// headStart is what a flow can save up, which puts a light one ahead of all the heavy ones.
	headStart = minSlice
	// maxDebt bounds how long circuits pause for what was sent beside them.
	maxDebt = 100 * time.Millisecond
)

// Class says whom traffic yields to.
type Class uint8

const (
	// Live is for what someone is waiting on.
	Live Class = iota
	// Feed is for storage keeping other devices up to date.
	Feed
	// Bulk is for catch-up.
	Bulk
	// Classes is how many there are.
	Classes
)

func (c Class) String() string { return [Classes]string{"live", "feed", "bulk"}[c] }

// costs say what a byte counts as when classes compete. Under a flood of live traffic, catch-up keeps 5%.
var costs = [Classes]int64{Live: 1, Feed: 9, Bulk: 19}

// Flow is the unit of fairness: all that one device sends another in one class, over however many circuits.
type Flow struct {
	From, To ids.Device
	Class    Class
	// Favoured gives it the share of several others in its class.
	Favoured bool
}

const favour = 6

// Shaper shares a rate among classes, and within each among flows. A nil Shaper has no limit.
//
// Both use start-time fair queueing: whoever has had least lately goes next. So a flow that sends little never waits
// for those that send much, however many they are.
type Shaper struct {
	ctx  context.Context
	sent *atomic.Int64
	wake chan struct{}

	mu      sync.Mutex
	rate    float64 // bytes a second
	tokens  float64
	filled  time.Time
	charged int64 // of sent, or granted and about to be
	queues  [Classes]fairQueue
	clock   int64
	next    [Classes]int64 // when by the clock each class may go again
	held    bool
}

// New returns a shaper that runs until ctx ends. The counter holds all that has left on the link: whatever went
// without a grant, such as headers, acknowledgements and handshakes, is made up for afterwards.
func New(ctx context.Context, bytesPerSecond float64, sent *atomic.Int64) *Shaper {
	s := &Shaper{ctx: ctx, sent: sent, charged: sent.Load(), rate: bytesPerSecond, wake: make(chan struct{}, 1)}
	go s.run()
	return s
}

// SetRate changes the rate.
func (s *Shaper) SetRate(bytesPerSecond float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refill()
	s.rate = bytesPerSecond
	task.Notify(s.wake)
}

// Held reports whether anyone has had to wait since it was last called.
func (s *Shaper) Held() (held bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, waiting := s.nextClass()
	held, s.held = s.held, waiting
	return held
}

func (s *Shaper) bytesIn(d time.Duration) float64 { return s.rate * d.Seconds() }

// Send writes b as the rate allows. Once hurry is closed or the shaper has stopped, it writes the rest at once.
func (s *Shaper) Send(w io.Writer, b []byte, f Flow, hurry <-chan struct{}) error {
	for len(b) > 0 {
		n := len(b)
		if s != nil {
			n = s.await(f, n, hurry)
		}
		if _, err := w.Write(b[:n]); err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}

// await returns how many of the bytes may go.
func (s *Shaper) await(f Flow, bytes int, hurry <-chan struct{}) int {
	s.mu.Lock()
	t := s.queues[f.Class].join(f, min(bytes, int(min(max(s.bytesIn(sliceTime), minSlice), maxSlice))))
	if s.grant() < time.Hour {
		s.held = true
		task.Notify(s.wake)
	}
	s.mu.Unlock()
	select {
	case <-t.granted:
		return t.bytes
	case <-hurry:
	case <-s.ctx.Done():
	}
	return bytes
}

func (s *Shaper) run() {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		s.mu.Lock()
		timer.Reset(s.grant())
		s.mu.Unlock()
		select {
		case <-timer.C:
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
	}
}

// grant serves all that the tokens allow, and returns when to come back.
func (s *Shaper) grant() time.Duration {
	s.refill()
	for {
		class, waiting := s.nextClass()
		if !waiting {
			return time.Hour
		}
		if s.tokens < 0 {
			return time.Duration(-s.tokens/s.rate*float64(time.Second)) + time.Microsecond
		}
		bytes := s.queues[class].serve()
		s.tokens, s.charged = s.tokens-float64(bytes), s.charged+int64(bytes)
		s.clock = max(s.clock, s.next[class])
		s.next[class] = s.clock + int64(bytes)*costs[class]
	}
}

// refill adds the tokens that time has earned, less what was sent without a grant.
func (s *Shaper) refill() {
	now, beside := time.Now(), max(s.sent.Load()-s.charged, 0)
	tokens := s.tokens + s.bytesIn(now.Sub(s.filled)) - float64(beside)
	s.tokens, s.filled, s.charged = min(max(tokens, min(s.tokens, -s.bytesIn(maxDebt))), s.bytesIn(burstTime)), now, s.charged+beside
}

func (s *Shaper) nextClass() (best Class, waiting bool) {
	for class := range Classes {
		if len(s.queues[class].turns) > 0 && (!waiting || max(s.clock, s.next[class]) < max(s.clock, s.next[best])) {
			best, waiting = class, true
		}
	}
	return best, waiting
}

type turn struct {
	start, order int64
	bytes        int
	granted      chan struct{}
}

type fairQueue struct {
	turns         turnHeap
	clock, joined int64
	next          map[Flow]int64 // when by the clock each recent flow may go again
	kept          int            // of those, at the last sweep
}

func (q *fairQueue) join(f Flow, bytes int) *turn {
	if q.next == nil {
		q.next = map[Flow]int64{}
	}
	if len(q.next) > 2*q.kept {
		maps.DeleteFunc(q.next, func(_ Flow, next int64) bool { return next <= q.clock-headStart })
		q.kept = len(q.next)
	}
	q.joined++
	t := &turn{max(q.clock-headStart, q.next[f]), q.joined, bytes, make(chan struct{})}
	if q.next[f] = t.start + int64(bytes); f.Favoured {
		q.next[f] = t.start + int64(bytes)/favour
	}
	heap.Push(&q.turns, t)
	return t
}

func (q *fairQueue) serve() (bytes int) {
	t := heap.Pop(&q.turns).(*turn)
	if q.clock = max(q.clock, t.start); len(q.turns) == 0 {
		q.clock += int64(t.bytes)
	}
	close(t.granted)
	return t.bytes
}

type turnHeap []*turn

func (h *turnHeap) Len() int      { return len(*h) }
func (h *turnHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *turnHeap) Push(t any)    { *h = append(*h, t.(*turn)) }

func (h *turnHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.start < b.start || a.start == b.start && a.order < b.order
}

func (h *turnHeap) Pop() any {
	t := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return t
}
