package mesh

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/datagram"
)

// wire stands in front of a relay, as the network and every caller's NAT.
type wire struct {
	listen  datagram.Listener
	front   datagram.Socket
	behind  netip.AddrPort
	address string // the relay's, by way of the wire

	mu               sync.Mutex
	random           *rand.Rand
	delay            time.Duration
	loss, streamLoss float64
	closed           bool
	silent           bool
	// largest, unless zero, is the size beyond which packets are dropped.
	largest int
	// While gated, what goes to callers is held. While mute, they can send nothing.
	gated, mute bool
	held        []func()
	mappings    map[netip.AddrPort]*mapping
	packets     []time.Time
	// bytes counts those of UDP, and streamed those of TCP.
	bytes, streamed int
}

type mapping struct {
	socket   datagram.Socket
	up, down chan packet
}

type packet struct {
	due  time.Time
	data []byte
}

func startWire(t testing.TB, r *testRelay) *wire {
	t.Helper()
	listen := socketsOf(t)
	if listen == nil {
		listen = datagram.Listen
	}
	front, err := listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	a := r.address
	w := &wire{
		listen: listen, front: front, behind: netip.MustParseAddrPort(a.HostPort),
		random: rand.New(rand.NewPCG(1, 2)), mappings: map[netip.AddrPort]*mapping{},
	}
	a.HostPort = front.Local().String()
	w.address = a.String()
	t.Cleanup(func() {
		front.Close()
		w.set(func(w *wire) { w.closed = true })
		w.forgetMappings()
	})
	go front.Serve(func(packets []datagram.Packet) {
		for _, p := range packets {
			w.carry(p.Peer.Addr, p.Data, true)
		}
	})
	return w
}

func (w *wire) set(change func(*wire)) *wire {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w)
	return w
}

func (w *wire) silence(on bool) { w.set(func(w *wire) { w.silent = on }) }

// forgetMappings gives every caller a new port, and drops what is sent to the old one.
func (w *wire) forgetMappings() {
	w.set(func(w *wire) {
		for _, m := range w.mappings {
			m.socket.Close()
			close(m.up)
			close(m.down)
		}
		clear(w.mappings)
	})
}

func (w *wire) carry(caller netip.AddrPort, data []byte, up bool) {
	const headers = 28
	w.mu.Lock()
	defer w.mu.Unlock()
	w.packets, w.bytes = append(w.packets, time.Now()), w.bytes+len(data)+headers
	m := w.mappings[caller]
	if m == nil && up && !w.closed {
		m = w.open(caller)
	}
	if m == nil || w.silent || (w.largest > 0 && len(data) > w.largest) || (up && w.mute) || w.random.Float64() < w.loss {
		return
	}
	line := m.down
	if up {
		line = m.up
	}
	p := packet{time.Now().Add(w.delay), append([]byte(nil), data...)}
	pass := func() {
		select {
		case line <- p:
		default:
		}
	}
	if w.gated && !up {
		w.held = append(w.held, pass)
	} else {
		pass()
	}
}

func (w *wire) open(caller netip.AddrPort) *mapping {
	socket, err := w.listen("127.0.0.1:0")
	if err != nil {
		return nil
	}
	m := &mapping{socket, make(chan packet, 4096), make(chan packet, 4096)}
	w.mappings[caller] = m
	deliver := func(line chan packet, from datagram.Socket, to netip.AddrPort) {
		for p := range line {
			time.Sleep(time.Until(p.due))
			from.Write([]datagram.Packet{{Data: p.data, Peer: datagram.Endpoint{Addr: to}}})
		}
	}
	go deliver(m.up, socket, w.behind)
	go deliver(m.down, w.front, caller)
	go socket.Serve(func(packets []datagram.Packet) {
		for _, p := range packets {
			w.carry(caller, p.Data, false)
		}
	})
	return m
}

// passOnlyTCP returns a wire that is an office firewall.
func passOnlyTCP(t testing.TB, r *testRelay) *wire {
	t.Helper()
	w := startWire(t, r)
	w.silence(true)
	listener, err := net.Listen("tcp", w.front.Local().String())
	if errors.Is(err, syscall.EADDRINUSE) { // the port was only free for UDP
		return passOnlyTCP(t, r)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(resender{to, w}, from)
		to.Close()
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if relay, err := net.Dial("tcp", w.behind.String()); err == nil {
				go pipe(relay, caller)
				go pipe(caller, relay)
			} else {
				caller.Close() // a firewall passes the refusal on
			}
		}
	}()
	return w
}

// resender holds up the wire's share of a stream's writes, as TCP does with those that are lost.
type resender struct {
	to   io.Writer
	wire *wire
}

func (r resender) Write(b []byte) (int, error) {
	var lost bool
	r.wire.set(func(w *wire) { lost = w.random.Float64() < w.streamLoss })
	if lost {
		time.Sleep(200 * time.Millisecond)
	}
	r.wire.set(func(w *wire) { w.streamed += len(b) })
	return r.to.Write(b)
}

// startWires returns n relays, each behind a wire, and their addresses by way of it.
func startWires(t testing.TB, n int) (wires []*wire, addresses []string) {
	relays, _ := startRelays(t, n)
	for _, r := range relays {
		w := startWire(t, r)
		wires, addresses = append(wires, w), append(addresses, w.address)
	}
	return wires, addresses
}
