package relay

import (
	"container/heap"
	"context"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/task"
)

const (
	// burstTime is how much unused bandwidth may be saved up. It covers a late timer.
	burstTime = 10 * time.Millisecond
	// sliceTime is how long one grant may occupy the cap, and so how long live traffic may wait behind bulk.
	sliceTime = time.Millisecond
	minSlice  = 1200
	maxSlice  = 32 << 10
	// maxDebt bounds how long circuits pause for what was sent beside them.
	maxDebt = 100 * time.Millisecond
)

// costs say what a byte counts as when classes compete. Under a flood of live traffic, catch-up keeps 5%.
var costs = [classes]uint64{Live: 1, Feed: 9, Bulk: 19}

// flow is the unit of fairness: all that one device sends another in one class, over however many circuits.
type flow struct {
	pair
	class Class
}

// shaper shares a bandwidth cap among classes, and within each among flows. A nil shaper has no cap.
//
// Both use start-time fair queueing: whoever has had least lately goes next. So a flow that sends little never waits
// for those that send much, however many they are.
type shaper struct {
	ctx   context.Context
	slice int
	wake  chan struct{}
	// sent is all that has left the relay's port. Headers, acknowledgements and handshakes can be a third of it.
	sent atomic.Int64

	mu      sync.Mutex
	rate    float64 // bytes a second
	burst   float64
	tokens  float64
	filled  time.Time
	charged int64 // of sent, or granted and about to be
	queues  [classes]fairQueue
	clock   uint64
	next    [classes]uint64 // when by the clock each class may go again
}

func newShaper(ctx context.Context, bytesPerSecond int64) *shaper {
	if bytesPerSecond == 0 {
		return nil
	}
	s := &shaper{ctx: ctx, rate: float64(bytesPerSecond), wake: make(chan struct{}, 1)}
	s.slice = int(min(max(s.bytesIn(sliceTime), minSlice), maxSlice))
	s.burst = max(s.bytesIn(burstTime), float64(2*s.slice))
	go s.run()
	return s
}

func (s *shaper) bytesIn(d time.Duration) float64 { return s.rate * d.Seconds() }

// send writes b as the cap allows.
func (s *shaper) send(w io.Writer, b []byte, f flow) error {
	for len(b) > 0 {
		n := len(b)
		if s != nil {
			n = min(n, s.slice)
			if err := s.await(f, n); err != nil {
				return err
			}
		}
		if _, err := w.Write(b[:n]); err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}

func (s *shaper) await(f flow, bytes int) error {
	s.mu.Lock()
	t := s.queues[f.class].join(f.pair, bytes)
	if s.grant() < time.Hour {
		task.Notify(s.wake)
	}
	s.mu.Unlock()
	select {
	case <-t.granted:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (s *shaper) run() {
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
func (s *shaper) grant() time.Duration {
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
		s.next[class] = s.clock + uint64(bytes)*costs[class]
	}
}

// refill adds the tokens that time has earned, less what was sent without a grant.
func (s *shaper) refill() {
	now, beside := time.Now(), max(s.sent.Load()-s.charged, 0)
	tokens := s.tokens + s.bytesIn(now.Sub(s.filled)) - float64(beside)
	s.tokens, s.filled, s.charged = min(max(tokens, min(s.tokens, -s.bytesIn(maxDebt))), s.burst), now, s.charged+beside
}

func (s *shaper) nextClass() (best Class, waiting bool) {
	for class := range classes {
		if len(s.queues[class].turns) > 0 && (!waiting || max(s.clock, s.next[class]) < max(s.clock, s.next[best])) {
			best, waiting = class, true
		}
	}
	return best, waiting
}

type turn struct {
	start, order uint64
	bytes        int
	granted      chan struct{}
}

type fairQueue struct {
	turns         turnHeap
	clock, joined uint64
	next          map[pair]uint64 // when by the clock each recent flow may go again
	kept          int             // of those, at the last sweep
}

func (q *fairQueue) join(p pair, bytes int) *turn {
	if q.next == nil {
		q.next = map[pair]uint64{}
	}
	if len(q.next) > 2*q.kept {
		maps.DeleteFunc(q.next, func(_ pair, next uint64) bool { return next <= q.clock })
		q.kept = len(q.next)
	}
	q.joined++
	t := &turn{max(q.clock, q.next[p]), q.joined, bytes, make(chan struct{})}
	q.next[p] = t.start + uint64(bytes)
	heap.Push(&q.turns, t)
	return t
}

func (q *fairQueue) serve() (bytes int) {
	t := heap.Pop(&q.turns).(*turn)
	if q.clock = t.start; len(q.turns) == 0 {
		q.clock += uint64(t.bytes)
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
