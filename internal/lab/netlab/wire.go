package netlab

import (
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// wireCount threads share the hosts. Each carries what its own hosts send, which keeps packets in order.
	// The number is prime, so that no pattern in the order of hosts puts all the busy ones on a few.
	wireCount = 7
	// Waking costs more than moving a packet. So a wire that holds many naps, and then serves all that came meanwhile.
	busyFlights = 100
	napTime     = 150 * time.Microsecond
	// headStart sends packets a little early, to offset naps and the time that it takes to wake.
	headStart = 200 * time.Microsecond
	// idleTime bounds how long a wire takes to notice that it should stop.
	idleTime = 50 * time.Millisecond

	readsPerRound = 64
	maxInFlight   = 256 << 20 // bytes a wire holds
	// A frame is the TUN device's offload header, passed on untouched, and then an IP packet.
	frameHeader = 10
	maxFrame    = frameHeader + 1<<16
	ipv4Header  = 20
	ipv6Header  = 40
)

// wire reads packets from some hosts, holds them, and writes them to their destinations.
// It waits in the kernel on its own thread, because Go's timers are only good to a millisecond or so.
type wire struct {
	lab      *Lab
	poller   *poller
	sources  sync.Map // tun → *Host
	random   *rand.Rand
	stopping atomic.Bool
	done     chan struct{}

	flying   flights
	inFlight int // bytes
	count    uint64
	behind   bool // a host has more to read
	buffer   [maxFrame]byte
}

type flight struct {
	due   time.Duration
	order uint64
	to    *Host
	frame []byte
}

// flights is a heap whose top is due first.
type flights []*flight

func (f flights) Len() int      { return len(f) }
func (f flights) Swap(i, j int) { f[i], f[j] = f[j], f[i] }
func (f flights) Less(i, j int) bool {
	return f[i].due < f[j].due || f[i].due == f[j].due && f[i].order < f[j].order
}
func (f *flights) Push(x any) { *f = append(*f, x.(*flight)) }
func (f *flights) Pop() any {
	last := (*f)[len(*f)-1]
	*f = slices.Delete(*f, len(*f)-1, len(*f))
	return last
}

// spare recycles flights, since a wire that allocates is made to help the garbage collector, and runs late.
var spare = sync.Pool{New: func() any { return new(flight) }}

func startWire(lab *Lab, seed, index uint64) (*wire, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	w := &wire{lab: lab, poller: p, random: rand.New(rand.NewPCG(seed, index)), done: make(chan struct{})}
	go w.run()
	return w, nil
}

// epoch is shared by all wires, since they share the hosts' queues.
var epoch = time.Now()

func (w *wire) watch(h *Host) error {
	w.sources.Store(h.tun, h)
	return w.poller.add(h.tun)
}

func (w *wire) stop() {
	w.stopping.Store(true)
	<-w.done
}

func (w *wire) run() {
	defer close(w.done)
	defer w.poller.close()
	defer takeUrgentThread()()
	for !w.stopping.Load() {
		wait := idleTime
		if len(w.flying) > 0 {
			wait = min(wait, w.flying[0].due-time.Since(epoch))
		}
		if len(w.flying) >= busyFlights && !w.behind {
			nap(napTime)
			wait = 0
		}
		w.behind = false
		for t := range w.poller.wait(wait) {
			source, _ := w.sources.Load(t)
			w.collect(source.(*Host))
		}
		w.deliver()
	}
}

// collect takes in what a host has sent.
func (w *wire) collect(from *Host) {
	for range readsPerRound {
		n, ok := from.tun.read(w.buffer[:])
		if !ok {
			return
		}
		frame := w.buffer[:n]
		if to, due, ok := w.plan(from, frame[frameHeader:]); ok && w.inFlight < maxInFlight {
			f := spare.Get().(*flight)
			*f = flight{due: due - headStart, order: w.count, to: to, frame: append(f.frame[:0], frame...)}
			heap.Push(&w.flying, f)
			w.count++
			w.inFlight += n
		}
	}
	w.behind = true
}

// destination is invalid for anything but an IP packet.
func destination(packet []byte) netip.Addr {
	switch {
	case len(packet) >= ipv4Header && packet[0]>>4 == 4:
		return netip.AddrFrom4([4]byte(packet[16:]))
	case len(packet) >= ipv6Header && packet[0]>>4 == 6:
		return netip.AddrFrom16([16]byte(packet[24:]))
	default:
		return netip.Addr{}
	}
}

// plan decides where a packet goes and when it arrives, or that it is lost.
func (w *wire) plan(from *Host, packet []byte) (to *Host, due time.Duration, ok bool) {
	w.lab.mu.RLock()
	defer w.lab.mu.RUnlock()
	to = w.lab.routes[destination(packet)]
	if to == nil || from.cut&Outbound != 0 || to.cut&Inbound != 0 || w.lab.blocked[route{from, to}] {
		return nil, 0, false
	}
	if !from.link.carries(packet) || !to.link.carries(packet) {
		return nil, 0, false
	}
	now := time.Since(epoch)
	left, ok := from.up.of(from, packet, sourcePort).admit(now, len(packet), from.link.Up, from.link)
	if !ok {
		return nil, 0, false
	}
	from.sentBytes.Add(int64(len(packet)))
	from.sentPackets.Add(1)
	if w.random.Float64() >= (1-from.link.lossOf(packet))*(1-to.link.lossOf(packet)) {
		return nil, 0, false
	}
	arrived, ok := to.down.of(to, packet, destinationPort).admit(now, len(packet), to.link.Down, to.link)
	return to, max(left, arrived) + from.link.Delay + to.link.Delay, ok
}

// deliver writes the packets that are due.
func (w *wire) deliver() {
	for now := time.Since(epoch); len(w.flying) > 0 && w.flying[0].due <= now; {
		f := heap.Pop(&w.flying).(*flight)
		w.inFlight -= len(f.frame)
		f.to.receivedBytes.Add(int64(len(f.frame) - frameHeader))
		f.to.receivedPackets.Add(1)
		f.to.tun.write(f.frame)
		spare.Put(f)
	}
}
