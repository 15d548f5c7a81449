// Package packetnet is UDP in memory, for running real devices and relays on the virtual clock of testing/synctest.
package packetnet

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/datagram"
)

const (
	// latency keeps round trips above zero.
	latency = 100 * time.Microsecond
	// bufferTime is how much a capped link queues before it drops packets, as a home router does.
	bufferTime = 50 * time.Millisecond
	// socketBuffer is how many packets wait for a reader, and readBatch how many it takes at once.
	socketBuffer = 4096
	readBatch    = 64
)

// Link is a host's connection to the rest of the network. A packet crosses its sender's link and its receiver's.
type Link struct {
	// Delay is added each way, and so is a random part of Jitter, which reorders packets.
	Delay, Jitter time.Duration
	// Wander, unless nil, gives a further delay for each moment. It applies each way, and keeps packets in order.
	Wander func(time.Time) time.Duration
	// Loss and Duplicate are the shares of packets that are dropped and repeated, each way.
	Loss, Duplicate float64
	// Up and Down cap the bytes a second that the host sends and receives. Zero is no cap.
	Up, Down int
	// Buffer is how much each cap queues before it drops packets. The default is a home router's.
	Buffer time.Duration
	// PacketCost is how long each of the host's sockets takes to handle one packet.
	PacketCost time.Duration
}

// Traffic counts what a host has sent, headers included, and what its cap or its sockets' buffers dropped.
type Traffic struct{ Packets, Bytes, Overflows int }

type host struct {
	Link
	Traffic
	up, down line
}

// line is one direction of a link. Its last packet leaves the queue at free, and has wandered until last.
type line struct{ free, last time.Time }

// Net joins the sockets that listen on it. It is safe for concurrent use.
type Net struct {
	mu       sync.Mutex
	random   *rand.Rand
	sockets  map[netip.AddrPort]*socket
	hosts    map[netip.Addr]*host
	filter   func(from, to netip.AddrPort, packet []byte) bool
	lastPort uint16
}

// New returns a network whose links are all perfect.
func New(seed uint64) *Net {
	return &Net{random: rand.New(rand.NewPCG(seed, 0)), sockets: map[netip.AddrPort]*socket{}, hosts: map[netip.Addr]*host{}}
}

func (n *Net) host(a netip.Addr) *host {
	if n.hosts[a] == nil {
		n.hosts[a] = new(host)
	}
	return n.hosts[a]
}

// SetLink changes the link of the host with an IP address.
func (n *Net) SetLink(ip string, l Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.host(netip.MustParseAddr(ip)).Link = l
}

// Traffic returns a host's counts so far.
func (n *Net) Traffic(ip string) Traffic {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.host(netip.MustParseAddr(ip)).Traffic
}

// SetFilter lets only the packets pass for which it returns true. It is called under the network's lock.
func (n *Net) SetFilter(filter func(from, to netip.AddrPort, packet []byte) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.filter = filter
}

// Listen is a [datagram.Listener]. The address is IP:PORT, where port 0 picks a free one.
func (n *Net) Listen(address string) (datagram.Socket, error) {
	a, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for free := a.Port() == 0; free && (a.Port() == 0 || n.sockets[a] != nil); {
		n.lastPort++
		a = netip.AddrPortFrom(a.Addr(), n.lastPort)
	}
	if n.sockets[a] != nil {
		return nil, errors.New("the address is in use")
	}
	n.sockets[a] = &socket{net: n, address: a, news: make(chan struct{}, 1)}
	return n.sockets[a], nil
}

// Inject sends a packet as if from any address, as someone on the path could.
func (n *Net) Inject(from, to netip.AddrPort, packet []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.carry(from, to, packet)
}

func (n *Net) carry(from, to netip.AddrPort, packet []byte) {
	sender, receiver, size := n.host(from.Addr()), n.host(to.Addr()), len(packet)+datagram.Overhead
	sender.Packets++
	sender.Bytes += size
	now := time.Now()
	left, ok := sender.queue(&sender.up, sender.Up, now, size)
	target := n.sockets[to]
	if !ok || n.filter != nil && !n.filter(from, to, packet) || target == nil || n.happens(sender.Loss, receiver.Loss) {
		return
	}
	arrived, ok := receiver.queue(&receiver.down, receiver.Down, now, size)
	for again := ok; again; again = n.happens(sender.Duplicate, receiver.Duplicate) {
		jitter := time.Duration(n.random.Float64() * float64(sender.Jitter+receiver.Jitter))
		target.add(flight{now.Add(max(left, arrived) + sender.Delay + receiver.Delay + jitter + latency), from, bytes.Clone(packet)})
	}
}

func (n *Net) happens(a, b float64) bool { return a+b > 0 && n.random.Float64() >= (1-a)*(1-b) }

// queue returns how long a packet takes to get through one direction of a link, or false if the queue is full.
func (h *host) queue(l *line, rate int, now time.Time, size int) (wait time.Duration, ok bool) {
	if rate > 0 {
		if wait = max(l.free.Sub(now), 0); wait > cmp.Or(h.Buffer, bufferTime) {
			h.Overflows++
			return 0, false
		}
		wait += time.Duration(size) * time.Second / time.Duration(rate)
		l.free = now.Add(wait)
	}
	if h.Wander != nil {
		l.last = task.Later(l.last, now.Add(wait+h.Wander(now.Add(wait))))
		wait = l.last.Sub(now)
	}
	return wait, true
}

type flight struct {
	due  time.Time
	from netip.AddrPort
	data []byte
}

type socket struct {
	net     *Net
	address netip.AddrPort
	news    chan struct{}
	// flights are in the order in which they are due.
	flights   []flight
	closed    bool
	overflows uint32
}

// dueBy counts the packets that have arrived by some time.
func (s *socket) dueBy(at time.Time) int {
	n, _ := slices.BinarySearchFunc(s.flights, at.Add(1), func(f flight, at time.Time) int { return f.due.Compare(at) })
	return n
}

func (s *socket) add(f flight) {
	if s.dueBy(time.Now()) >= socketBuffer {
		s.net.host(s.address.Addr()).Overflows++
		s.overflows++
		return
	}
	i := s.dueBy(f.due)
	if s.flights = slices.Insert(s.flights, i, f); i == 0 {
		task.Notify(s.news)
	}
}

func (s *socket) Serve(handle func([]datagram.Packet)) {
	for {
		var packets []datagram.Packet
		var next <-chan time.Time
		s.net.mu.Lock()
		n := min(s.dueBy(time.Now()), readBatch)
		for _, f := range s.flights[:n] {
			packets = append(packets, datagram.Packet{Data: f.data, Peer: datagram.Endpoint{Addr: f.from}, Waited: time.Since(f.due), Overflows: s.overflows})
		}
		if s.flights = s.flights[n:]; n == 0 && len(s.flights) > 0 {
			next = time.After(time.Until(s.flights[0].due))
		}
		closed, cost := s.closed, s.net.host(s.address.Addr()).PacketCost
		s.net.mu.Unlock()
		switch {
		case closed:
			return
		case n > 0:
			time.Sleep(time.Duration(n) * cost)
			handle(packets)
		default:
			select {
			case <-next:
			case <-s.news:
			}
		}
	}
}

func (s *socket) Write(packets []datagram.Packet) {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	for _, p := range packets {
		if len(p.Data) > datagram.MaxSize {
			panic("a packet is over the size that every path carries")
		}
		if !s.closed {
			s.net.carry(s.address, p.Peer.Addr, p.Data)
		}
	}
}

func (s *socket) Local() netip.AddrPort { return s.address }

func (s *socket) Close() error {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	if !s.closed {
		s.closed = true
		delete(s.net.sockets, s.address)
	}
	task.Notify(s.news)
	return nil
}
