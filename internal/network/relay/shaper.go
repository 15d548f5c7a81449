package relay

import (
	"bytes"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/basics/pace"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// classShares are the percentages of a cap that each class gets when all want more.
// With strict priority, a flood of live traffic would stop catch-up for good. Each request that gets through makes
// several times its bytes between voters, so with even shares more would be started than can be finished (journal/full-relays.md).
var classShares = [hop.Classes]float64{72, 14, 10, 4}

const (
	// quantum is what a pair may send in one round.
	quantum = datagram.MaxSize
	// leastQueue lets a session's first window through the lowest of caps.
	leastQueue = 64 * datagram.MaxSize
)

// shaper shares a bandwidth cap: between classes by weight, and within each between pairs of devices by deficit
// round robin, with pairs that had nothing waiting served first (RFC 8290). It is the only queue for the network.
type shaper struct {
	rate    float64 // bytes a second
	dropped func(hop.Class)
	wake    chan struct{}

	mu       sync.Mutex
	credit   float64
	creditAt time.Time
	// unused is how many bytes of the cap have just gone to waste.
	unused  float64
	classes [hop.Classes]classQueue
	// clock is the service so far, by weight, of the class that was served last.
	clock float64
	// pace is that at which devices are let in.
	pace pace.Pace
}

type queued struct {
	frame hop.Frame
	to    *guest
	at    time.Time
	mark  *hop.Mark
}

type flow struct {
	frames         []queued
	bytes, deficit int
	listed         bool
}

type classQueue struct {
	flows [flows]flow
	// fresh flows have not used up a quantum since they became busy.
	fresh, old []*flow
	longest    *flow
	bytes      int
	served     float64
}

func newShaper(rate int64, dropped func(hop.Class)) *shaper {
	return &shaper{rate: float64(rate), dropped: dropped, wake: make(chan struct{}, 1), creditAt: time.Now(), pace: pace.Pace{Least: float64(rate) / bytesPerLeastTurn}}
}

// wireSize assumes that a frame travels alone, so the cap errs on the safe side.
func wireSize(f *hop.Frame) int { return datagram.Overhead + hop.DownHeader + f.Size() + hop.TagSize }

func (s *shaper) refill(now time.Time) {
	if now.After(s.creditAt) {
		burst := max(s.rate*(4*timing.Granularity).Seconds(), 4*datagram.MaxSize)
		credit := s.credit + s.rate*now.Sub(s.creditAt).Seconds()
		s.unused = min(s.unused+max(credit-burst, 0), visitBytes+s.rate*timing.CappedQueue.Seconds()/4)
		s.credit, s.creditAt = min(burst, credit), now
	}
}

func (s *shaper) isEmpty() bool {
	return s.classes[hop.Quorum].bytes+s.classes[hop.Live].bytes+s.classes[hop.Feed].bytes+s.classes[hop.Bulk].bytes == 0
}

// pass reports whether a frame may leave at once. If not, it is queued.
func (s *shaper) pass(now time.Time, from, to *guest, f *hop.Frame, mark *hop.Mark) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refill(now); s.credit > 0 && s.isEmpty() {
		s.credit -= float64(wireSize(f))
		return true
	}
	c := &s.classes[f.Class]
	if c.bytes == 0 {
		c.served = max(c.served, s.clock) // an idle class saves nothing up
	}
	q := queued{*f, to, now, mark}
	q.frame.Body = bytes.Clone(f.Body)
	c.push(&c.flows[flowOf(from, to, f)], q)
	for limit := max(int(s.rate*timing.CappedQueue.Seconds()), leastQueue); c.bytes > limit; {
		c.pop(c.longest)
		s.dropped(f.Class)
		if c.longest.bytes == 0 {
			break // the next push finds another
		}
	}
	task.Notify(s.wake)
	return false
}

// flowOf gives two voters a second flow for their session's urgent channel, whose packets begin with 0. If their pings
// waited behind their entries, a full relay would make whoever leads look slow.
func flowOf(from, to *guest, f *hop.Frame) int {
	if f.Class == hop.Quorum && bytes.HasPrefix(f.Body, []byte{0}) {
		return (pairOf(from, to) + flows/2) % flows
	}
	return pairOf(from, to)
}

func (c *classQueue) push(f *flow, q queued) {
	size := wireSize(&q.frame)
	f.frames, f.bytes, c.bytes = append(f.frames, q), f.bytes+size, c.bytes+size
	if !f.listed {
		f.listed, f.deficit, c.fresh = true, quantum, append(c.fresh, f)
	}
	if c.longest == nil || f.bytes > c.longest.bytes {
		c.longest = f
	}
}

func (c *classQueue) pop(f *flow) queued {
	q := f.frames[0]
	size := wireSize(&q.frame)
	f.frames[0] = queued{}
	f.frames, f.bytes, c.bytes = f.frames[1:], f.bytes-size, c.bytes-size
	return q
}

// next returns the flow whose turn it is, in a class that isn't empty.
func (c *classQueue) next() *flow {
	for {
		list := &c.old
		if len(c.fresh) > 0 {
			list = &c.fresh
		}
		f := (*list)[0]
		if f.deficit > 0 && f.bytes > 0 {
			return f
		}
		// A flow that empties goes round once more, or it could stay fresh for ever by sending in small bursts.
		*list = (*list)[1:]
		if f.listed = f.bytes > 0 || list == &c.fresh; f.listed {
			f.deficit, c.old = min(f.deficit+quantum, quantum), append(c.old, f)
		}
	}
}

// share gives either kind of live traffic the part that the other isn't using, before feeds and bulk get any of it.
func (s *shaper) share(class hop.Class) float64 {
	if class <= hop.Live && s.classes[hop.Quorum+hop.Live-class].bytes == 0 {
		return classShares[hop.Quorum] + classShares[hop.Live]
	}
	return classShares[class]
}

// release returns the frames that may leave now, and whether any remain.
func (s *shaper) release(now time.Time, out []queued) (_ []queued, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// At a low cap, even a short queue takes long.
	patience := max(timing.CappedQueue, time.Duration(leastQueue/s.rate*float64(time.Second)))
	for s.refill(now); s.credit > 0 && !s.isEmpty(); {
		var c *classQueue
		for i := range s.classes {
			if other := &s.classes[i]; other.bytes > 0 && (c == nil || other.served < c.served) {
				c = other
			}
		}
		f := c.next()
		q := c.pop(f)
		if now.Sub(q.at) > patience {
			s.dropped(q.frame.Class)
			continue
		}
		observe.Wait("cap", now.Sub(q.at))
		size := wireSize(&q.frame)
		s.credit, s.clock, f.deficit = s.credit-float64(size), c.served, f.deficit-size
		c.served += float64(size) / s.share(q.frame.Class)
		out = append(out, q)
	}
	s.pace.Observe(now, s.crowdWait())
	return out, !s.isEmpty()
}

// sendDue adds what has waited for the cap and may now leave, and reports whether any remains. A socket's reader does so
// too, since on a busy core the timer's turn comes too seldom to use the cap.
func (t *turn) sendDue() (more bool) {
	t.due, more = t.shaper.release(time.Now(), t.due[:0])
	for i := range t.due {
		q := &t.due[i]
		if t.deliver(q.to, &q.frame, q.mark); q.frame.Class == hop.Quorum {
			t.reportJam(q.to, t.now.Sub(q.at))
		}
	}
	clear(t.due)
	return more
}

// reportJam tells a voter what its pings can't show, since they wait in another class. A relay that voters have filled
// refuses everyone else, and would seem the quickest of all.
func (t *turn) reportJam(to *guest, waited time.Duration) {
	if now := t.now.UnixNano(); waited > timing.Jam && to.salted.Load() && time.Duration(now-to.jamToldAt.Load()).Abs() > timing.Jam {
		to.jamToldAt.Store(now)
		t.sendAtOnce(to, hop.Frame{Type: hop.TypeJam, Body: hop.WaitBody(waited)})
	}
}

// shape sends what has waited for the cap, though no more packets come.
func (s *Server) shape() { s.whileBusy(s.shaper.wake, timing.Granularity, (*turn).sendDue) }
