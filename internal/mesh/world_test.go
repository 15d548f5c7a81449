package mesh

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/leg"
)

// worlds holds the network of each simulated test.
var worlds sync.Map

// simulate runs real devices and relays over UDP in memory, on a clock that moves only when they all wait. So time
// limits hold however busy the machine is, and a goroutine left behind fails the test.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		worlds.Store(t, &world{ports: map[uint16]*socket{}})
		defer worlds.Delete(t)
		test(t)
	})
}

// socketsOf returns nil outside a simulation.
func socketsOf(t testing.TB) leg.Sockets {
	if w, ok := worlds.Load(t); ok {
		return w.(*world).listen
	}
	return nil
}

// latency keeps round trips above zero.
const latency = 100 * time.Microsecond

type world struct {
	mu    sync.Mutex
	ports map[uint16]*socket
	last  uint16
}

type datagram struct {
	packet
	from net.Addr
}

type socket struct {
	net.PacketConn // for the methods that nothing calls
	world          *world
	address        *net.UDPAddr
	inbox          chan datagram
	ctx            context.Context
	stop           context.CancelCauseFunc
	uplink         cappedLink // the world's lock guards it
}

func (w *world) listen(address string) (net.PacketConn, error) {
	a, err := netip.ParseAddrPort(address)
	w.mu.Lock()
	defer w.mu.Unlock()
	if a.Port() == 0 {
		w.last++
		a = netip.AddrPortFrom(a.Addr(), w.last)
	}
	if err != nil || w.ports[a.Port()] != nil {
		return nil, errors.Join(err, errors.New("can't bind"))
	}
	s := &socket{world: w, address: net.UDPAddrFromAddrPort(a), inbox: make(chan datagram, 1024)}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	w.ports[a.Port()] = s
	return s, nil
}

func (s *socket) LocalAddr() net.Addr      { return s.address }
func (s *socket) SetReadBuffer(int) error  { return nil }
func (s *socket) SetWriteBuffer(int) error { return nil }

// SetReadDeadline is called only to stop the reader for good.
func (s *socket) SetReadDeadline(time.Time) error {
	s.stop(os.ErrDeadlineExceeded)
	return nil
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case d := <-s.inbox:
		time.Sleep(time.Until(d.due))
		return copy(b, d.data), d.from, nil
	case <-s.ctx.Done():
		return 0, nil, context.Cause(s.ctx)
	}
}

func (s *socket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.world.mu.Lock()
	defer s.world.mu.Unlock()
	target := s.world.ports[uint16(to.(*net.UDPAddr).Port)]
	if target == nil || s.ctx.Err() != nil {
		return len(b), nil
	}
	data := slices.Clone(b)
	deliver := func() {
		select {
		case target.inbox <- datagram{packet{time.Now().Add(latency), data}, s.address}:
		default:
		}
	}
	if s.uplink.rate == 0 {
		deliver()
	} else if wait, ok := s.uplink.take(len(b)); ok {
		time.AfterFunc(wait, deliver)
	}
	return len(b), nil
}

// cappedLink queues 50 ms of packets, and drops the rest.
type cappedLink struct {
	rate    int // bytes a second
	free    time.Time
	dropped int
}

func (l *cappedLink) take(size int) (wait time.Duration, ok bool) {
	const headers, queue = 28, 50 * time.Millisecond
	if wait = max(time.Until(l.free), 0); wait > queue {
		l.dropped++
		return 0, false
	}
	wait += time.Duration(size+headers) * time.Second / time.Duration(l.rate)
	l.free = time.Now().Add(wait)
	return wait, true
}

// capUplink limits what a port sends, and returns a count of the packets dropped.
func capUplink(t *testing.T, address string, rate int) (dropped func() int) {
	found, _ := worlds.Load(t)
	w := found.(*world)
	w.mu.Lock()
	defer w.mu.Unlock()
	l := &w.ports[netip.MustParseAddrPort(address).Port()].uplink
	l.rate = rate
	return func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return l.dropped
	}
}

func (s *socket) Close() error {
	s.stop(net.ErrClosed)
	s.world.mu.Lock()
	defer s.world.mu.Unlock()
	if port := uint16(s.address.Port); s.world.ports[port] == s {
		delete(s.world.ports, port)
	}
	return nil
}
