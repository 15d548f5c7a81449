//go:build !race

package session

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

const ms, mbit = time.Millisecond, 125_000

// commons plays many sessions over shared links, in one goroutine, so that a seed always gives the same run.
type commons struct {
	at     time.Duration
	events events
	random *rand.Rand
	added  int
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e *events) Len() int      { return len(*e) }
func (e *events) Swap(i, j int) { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *events) Push(x any)    { *e = append(*e, x.(event)) }

func (e *events) Less(i, j int) bool {
	a, b := (*e)[i], (*e)[j]
	return a.at < b.at || (a.at == b.at && a.order < b.order)
}

func (e *events) Pop() any {
	*e = (*e)[:len(*e)-1]
	return nil
}

func newCommons(seed uint64) *commons { return &commons{random: rand.New(rand.NewPCG(seed, 1))} }

func (c *commons) upTo(most time.Duration) time.Duration {
	return time.Duration(c.random.Float64() * float64(most))
}

func (c *commons) after(wait time.Duration, do func()) {
	c.added++
	heap.Push(&c.events, event{c.at + wait, c.added, do})
}

func (c *commons) every(gap time.Duration, do func()) {
	do()
	c.after(gap, func() { c.every(gap, do) })
}

func (c *commons) run(length time.Duration) {
	stop := c.at + length
	for len(c.events) > 0 && c.events[0].at <= stop {
		next := c.events[0]
		heap.Pop(&c.events)
		c.at = next.at
		next.do()
	}
	c.at = stop
}

// measure plays for so long, and returns the share of a link that was used, and percentiles of its queue.
func (c *commons) measure(l *line, length time.Duration) (used float64, median, p99 time.Duration) {
	before := l.carried
	var queues []time.Duration
	for range length / (5 * ms) {
		c.run(5 * ms)
		queues = append(queues, max(l.free-c.at, 0).Round(ms))
	}
	slices.Sort(queues)
	return float64(l.carried-before) / float64(l.rate) / length.Seconds(), queues[len(queues)/2], queues[len(queues)*99/100]
}

// line is one direction of a link. It keeps packets in order.
type line struct {
	rate          int // bytes a second, or zero
	buffer, delay time.Duration
	// policed says that the buffer is a bucket of tokens, which delays nothing.
	policed bool
	loss    float64
	// wander, unless nil, gives a further delay for each moment.
	wander func(at time.Duration) time.Duration

	free, last time.Duration
	carried    int
}

// wandering returns a delay up to most that is drawn anew in each period.
func (c *commons) wandering(period, most time.Duration) func(time.Duration) time.Duration {
	seed := c.random.Uint64()
	return func(at time.Duration) time.Duration {
		return time.Duration(rand.NewPCG(seed, uint64(at/period)).Uint64() % uint64(most))
	}
}

func (c *commons) carry(way []*line, size int, arrive func()) {
	if len(way) == 0 {
		arrive()
		return
	}
	l, left := way[0], c.at
	if l.rate > 0 {
		if l.free-c.at > l.buffer {
			return
		}
		l.free = max(l.free, c.at) + time.Duration(size)*time.Second/time.Duration(l.rate)
		if !l.policed {
			left = l.free
		}
	}
	if l.wander != nil {
		left += l.wander(left)
	}
	l.last, l.carried = max(l.last, left), l.carried+size
	if c.random.Float64() >= l.loss {
		c.after(l.last+l.delay-c.at, func() { c.carry(way[1:], size, arrive) })
	}
}

// machine is a device, with its link.
type machine struct {
	budget   Budget
	up, down line
	// ahead is how fast its clock is. It does nothing before frozenUntil.
	ahead, frozenUntil time.Duration
}

// talker is a machine's end of a session.
type talker struct {
	*end
	*commons
	machine *machine
	peer    *talker
	way     []*line
	origin  time.Time
	wakeAt  time.Duration
	bytes   int // of the messages that it has got
}

// join opens a session, whose packets cross some lines between the machines' own.
func (c *commons) join(from, to *machine, between ...*line) *talker {
	p := connect(0)
	side := func(e *end, own, other *machine) *talker {
		e.queue.Budget = &own.budget
		return &talker{end: e, commons: c, machine: own, origin: p.now, way: slices.Concat([]*line{&own.up}, between, []*line{&other.down})}
	}
	a, b := side(p.a, from, to), side(p.b, to, from)
	a.peer, b.peer = b, a
	return a
}

func (t *talker) now() time.Time { return t.origin.Add(t.at + t.machine.ahead) }

func (t *talker) whenRunning(do func()) {
	if wait := t.machine.frozenUntil - t.at; wait > 0 {
		t.after(wait, do)
	} else {
		do()
	}
}

func (t *talker) serve() {
	t.Expire(t.now(), func(time.Duration) bool { return true })
	var scratch [MaxPacket]byte
	for {
		packet, _ := t.Next(t.now(), scratch[:0], &t.queue, 0)
		if packet == nil {
			break
		}
		packet = slices.Clone(packet)
		t.carry(t.way, len(packet), func() { t.peer.whenRunning(func() { t.peer.receive(packet) }) })
	}
	due := t.Deadline()
	if wait := max(due.Sub(t.now()), 1); !due.IsZero() && (t.wakeAt <= t.at || t.at+wait < t.wakeAt) {
		at := t.at + wait
		t.wakeAt = at
		t.after(wait, func() {
			if t.wakeAt == at {
				t.whenRunning(t.serve)
			}
		})
	}
}

func (t *talker) receive(packet []byte) {
	a := Arrival{Limits: t.limits}
	t.Open(t.now(), packet, &a)
	for _, m := range a.Messages {
		t.bytes += len(m.Data)
	}
	t.serve()
}

// copying keeps the bulk lane full from now on.
func (t *talker) copying() *talker { return t.filling(link.Bulk) }

func (t *talker) filling(lane link.Lane) *talker {
	piece := make([]byte, 8000)
	t.every(10*ms, func() {
		for t.queue.Bytes(lane) < 2<<20 {
			t.queue.Push(t.now(), link.Message{Lane: lane, Data: piece}, 1<<30)
		}
		t.whenRunning(t.serve)
	})
	return t
}

// paying sends a small urgent message after each gap from now on.
func (t *talker) paying(gap time.Duration) *talker {
	t.every(gap, func() {
		t.queue.Push(t.now(), link.Message{Lane: link.Urgent, Data: make([]byte, 100)}, 1<<30)
		t.whenRunning(t.serve)
	})
	return t
}
