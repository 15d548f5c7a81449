package relay

import (
	"container/heap"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/task"
)

const (
	// burstTime is how much unused bandwidth may be saved up. It covers a late timer.
	burstTime = 10 * time.Millisecond
	// sliceTime is how long one grant may occupy the cap, and so how long live traffic may wait behind bulk.
	sliceTime = time.Millisecond
	minSlice  = 1200
	maxSlice  = 32 << 10
	// bulkFloor keeps catch-up alive under a flood of live traffic: it gets one byte for this many.
	bulkFloor = 19
)

// flow is the unit of fairness: all that one device receives in one class, over however many circuits.
type flow struct {
	device ids.Device
	bulk   bool
}

// shaper shares a bandwidth cap. Live traffic goes first, and within a class devices get equal bytes.
// A nil shaper has no cap.
type shaper struct {
	ctx   context.Context
	slice int
	wake  chan struct{}

	mu         sync.Mutex
	bucket     *rate.Limiter
	live, bulk fairQueue
	liveRun    int // live bytes granted while bulk has waited
}

func newShaper(ctx context.Context, bytesPerSecond int64) *shaper {
	if bytesPerSecond == 0 {
		return nil
	}
	bytesIn := func(d time.Duration) int { return int(min(float64(bytesPerSecond)*d.Seconds(), 1<<30)) }
	s := &shaper{ctx: ctx, slice: min(max(bytesIn(sliceTime), minSlice), maxSlice), wake: make(chan struct{}, 1)}
	s.bucket = rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesIn(burstTime), 2*s.slice))
	go s.run()
	return s
}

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
	queue := &s.live
	if f.bulk {
		queue = &s.bulk
	}
	// Bulk that is waiting doesn't hold live traffic up, unless it is owed its floor.
	ahead := len(s.live.turns) > 0 || (len(s.bulk.turns) > 0 && (f.bulk || s.bulkIsOwed()))
	if !ahead && s.bucket.AllowN(time.Now(), bytes) {
		s.granted(f.bulk, bytes)
		s.mu.Unlock()
		return nil
	}
	t := queue.join(f.device, bytes)
	s.mu.Unlock()
	task.Notify(s.wake)
	select {
	case <-t.granted:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (s *shaper) bulkIsOwed() bool { return s.liveRun > bulkFloor*s.slice }

func (s *shaper) granted(bulk bool, bytes int) {
	if bulk {
		s.liveRun = max(0, s.liveRun-bulkFloor*bytes)
	} else if len(s.bulk.turns) > 0 {
		s.liveRun += bytes
	}
}

func (s *shaper) run() {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		timer.Reset(s.grant())
		select {
		case <-timer.C:
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
	}
}

// grant serves all that the bucket allows, and returns when to come back.
func (s *shaper) grant() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.live.turns)+len(s.bulk.turns) > 0 {
		queue := &s.live
		if len(s.bulk.turns) > 0 && (len(s.live.turns) == 0 || s.bulkIsOwed()) {
			queue = &s.bulk
		}
		now, bytes := time.Now(), queue.turns[0].bytes
		if !s.bucket.AllowN(now, bytes) {
			return time.Duration((float64(bytes) - s.bucket.TokensAt(now)) / float64(s.bucket.Limit()) * float64(time.Second))
		}
		s.granted(queue == &s.bulk, bytes)
		queue.serve()
	}
	return time.Hour
}

type turn struct {
	device  ids.Device
	bytes   int
	finish  uint64
	granted chan struct{}
}

// fairQueue is self-clocked fair queueing: turns are served in the order in which they would finish if every
// waiting device were served at the same rate.
type fairQueue struct {
	turns turnHeap
	clock uint64
	last  map[ids.Device]uint64 // when each waiting device's last turn finishes
}

func (q *fairQueue) join(device ids.Device, bytes int) *turn {
	if q.last == nil {
		q.last = map[ids.Device]uint64{}
	}
	t := &turn{device, bytes, max(q.clock, q.last[device]) + uint64(bytes), make(chan struct{})}
	q.last[device] = t.finish
	heap.Push(&q.turns, t)
	return t
}

func (q *fairQueue) serve() {
	t := heap.Pop(&q.turns).(*turn)
	q.clock = t.finish
	if q.last[t.device] == t.finish {
		delete(q.last, t.device)
	}
	close(t.granted)
}

type turnHeap []*turn

func (h *turnHeap) Len() int           { return len(*h) }
func (h *turnHeap) Less(i, j int) bool { return (*h)[i].finish < (*h)[j].finish }
func (h *turnHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *turnHeap) Push(t any)         { *h = append(*h, t.(*turn)) }

func (h *turnHeap) Pop() any {
	t := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return t
}
