package relayconn

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// The old machine may go on answering, with a copy of the relay that those who look the name up afresh don't use.
func TestAConnectionFollowsItsRelaysName(t *testing.T) {
	s, now, a := newSet(), time.Now(), addressOf(1)
	var lookUps []func(context.Context) func(time.Time)
	s.Go = func(work func(context.Context) func(time.Time)) { lookUps = append(lookUps, work) }
	a.HostPort = "localhost:1"
	c, former := s.Conn(a), netip.MustParseAddrPort("127.0.0.9:1")
	c.ips, c.proven, c.settled, c.resolvedAt = []netip.AddrPort{former}, former, true, now
	for _, at := range []time.Time{now.Add(time.Minute), now.Add(time.Hour)} {
		c.resolve(at)
	}
	if len(lookUps) != 2 { // one for each family
		t.Fatal("the name was looked up", len(lookUps), "times")
	}
	c.Check(now)
	lookUps[0](t.Context())(now)
	answer(now, c.scout)
	if s.Tend(now); c.endpoint().Addr == former {
		t.Error("it stays at", former)
	}
}

// answer has a copy of the relay answer a connection's ping where that went.
func answer(now time.Time, c *Conn) {
	status := (&hop.Status{Stamp: c.set.stamp(now)}).Frame()
	packet := c.hello.Key.SealDown(status.Append(hop.NewRun().AppendHeader(nil, c.hello.Conn)))
	c.receive(now, &datagram.Packet{Data: packet, Peer: c.endpoint()}, nil)
}

// named is a set that needs one relay, whose addresses are names. Each leads to the same IP addresses.
type named struct {
	*Set
	conn    *Conn
	now     time.Time
	work    []func(context.Context) func(time.Time)
	lookUps int
}

func newNamed(storage bool, hostPorts []string, ips ...netip.Addr) *named {
	n := &named{Set: newSet(), now: time.Now()}
	n.Go = func(work func(context.Context) func(time.Time)) { n.work = append(n.work, work) }
	n.lookUpIPs = func(_ context.Context, network, _ string) ([]netip.Addr, error) {
		if network != "ip4" {
			return nil, nil
		}
		n.lookUps++
		return append([]netip.Addr(nil), ips...), nil
	}
	var addresses []relayaddr.Address
	for _, hostPort := range hostPorts {
		addresses = append(addresses, relayaddr.Address{HostPort: hostPort, Key: addressOf(1).Key, Weight: 1})
	}
	n.SetNeeds([]Need{{Relays: addresses, Count: 1}}, storage, false)
	n.conn = n.Conn(addresses[0])
	return n
}

// step lets a moment pass, and returns the packets that left in it.
func (n *named) step(ctx context.Context) []datagram.Packet {
	n.now = n.now.Add(timing.Poll)
	n.Tend(n.now)
	for len(n.work) > 0 {
		work := n.work[0]
		n.work = n.work[1:]
		work(ctx)(n.now)
	}
	if batch := n.Take(); batch != nil {
		return batch.Packets
	}
	return nil
}

func (n *named) refuse() { n.conn.refused(n.now, hop.Version, hop.Refusal{Reason: hop.WrongPass}) }

var firstIP, secondIP = netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")

// Another relay answers at a name's first IP address, and can only say that the pass is wrong.
func TestARefusalLeadsToANamesNextIPAddress(t *testing.T) {
	for _, hostPorts := range [][]string{{"relay.test:1"}, {"relay.test:1", "relay.test:2"}} {
		n, reached := newNamed(false, hostPorts, firstIP, secondIP), false
		for range 20 {
			for _, p := range n.step(t.Context()) {
				if reached = reached || p.Peer.Addr.Addr() == secondIP; !reached {
					n.refuse()
				}
			}
		}
		if !reached {
			t.Errorf("with %v it never tried %v", hostPorts, secondIP)
		}
	}
}

// takeAndDrop has an IP address take connections, so that a dial which begins there goes no further.
func takeAndDrop(t *testing.T, ip netip.Addr, port string) {
	listener, err := net.Listen("tcp", net.JoinHostPort(ip.String(), port))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
}

func TestARefusedStreamLeadsToANamesNextIPAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled := make(chan struct{})
	go func() {
		if conn, err := listener.Accept(); err == nil {
			close(dialled)
			conn.Close()
		}
	}()
	acceptor, err := datagram.NewAcceptor()
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	takeAndDrop(t, firstIP, port)
	n := newNamed(false, []string{"relay.test:" + port}, firstIP, netip.MustParseAddr("127.0.0.1"))
	n.step(t.Context())
	near, _ := net.Pipe()
	n.conn.stream, n.conn.pings = acceptor.Accept(near, nil), pingsToFail
	n.refuse()
	n.Serve, n.udpBlocked = func([]datagram.Packet) {}, true
	n.conn.Check(n.now)
	n.step(t.Context())
	select {
	case <-dialled:
	default:
		t.Error("the second IP address was not dialled")
	}
}

// Each change of address needs a look-up, which must not make the device forget how often it has tried.
func TestARelayWithTwoNamesCanFail(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		n := newNamed(false, []string{"old.test:1", "new.test:1"}, firstIP)
		for end := n.now.Add(10 * time.Second); n.now.Before(end) && !n.conn.Down(); {
			if len(n.step(t.Context())) > 0 && refuses {
				n.refuse()
			}
		}
		if !n.conn.Down() {
			t.Errorf("refusing: %v; it has not failed after %d look-ups", refuses, n.lookUps)
		}
	}
}

func TestANameIsSoonLookedUpAgainByStorageOrOnceAPeerIsMissed(t *testing.T) {
	for _, c := range []struct{ storage, misses bool }{{}, {storage: true}, {misses: true}} {
		n := newNamed(c.storage, []string{"relay.test:1"}, firstIP)
		n.step(t.Context())
		n.now = n.now.Add(30 * time.Second)
		if c.misses {
			absent := hop.Frame{Type: hop.TypeAbsent, Body: []byte{0}}
			packet := n.conn.hello.Key.SealDown(absent.Append(hop.NewRun().AppendHeader(nil, n.conn.hello.Conn)))
			n.conn.receive(n.now, &datagram.Packet{Data: packet}, func(*Conn, hop.Frame) {})
		}
		if n.step(t.Context()); (n.lookUps > 1) != (c.storage || c.misses) {
			t.Errorf("%+v: %d look-ups", c, n.lookUps)
		}
	}
}

// Without a goodbye the old relay would forward to nobody for a minute, and not tell callers to look elsewhere.
func TestADeviceTakesLeaveOfTheAddressThatANameHasLeft(t *testing.T) {
	n := newNamed(true, []string{"relay.test:1"}, firstIP)
	n.step(t.Context())
	answer(n.now, n.conn)
	n.conn.useIPs(n.now, ipv4, []netip.AddrPort{netip.AddrPortFrom(secondIP, 1)}, 0)
	sentTo := func() (to []netip.Addr) {
		for _, p := range n.step(t.Context()) {
			if prefix, _ := hop.ParsePrefix(p.Data); prefix.Conn == n.conn.hello.Conn {
				to = append(to, p.Peer.Addr.Addr())
			}
		}
		return to
	}
	if to := sentTo(); len(to) > 0 {
		t.Error("before the new address had answered, packets went to", to)
	}
	answer(n.now, n.conn.scout)
	if to := sentTo(); !slices.Equal(to, []netip.Addr{firstIP, secondIP}) {
		t.Error("packets went to", to)
	}
}

func TestARefusedDeviceTriesEachOfANamesIPAddressesOnce(t *testing.T) {
	n, sent := newNamed(false, []string{"relay.test:1"}, firstIP, secondIP), 0
	for end := n.now.Add(10 * time.Second); n.now.Before(end) && !n.conn.Down(); {
		if len(n.step(t.Context())) > 0 {
			sent++
			n.refuse()
		}
	}
	if sent != 2 || n.lookUps != 1 {
		t.Errorf("%d pings and %d look-ups", sent, n.lookUps)
	}
}

// The first IP address takes connections, and then hangs before or after the handshake.
func TestASilentStreamLeadsToANamesNextIPAddress(t *testing.T) {
	for _, opens := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		var dialled atomic.Bool
		go func() {
			if conn, err := listener.Accept(); err == nil {
				dialled.Store(true)
				conn.Close()
			}
		}()
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		takeAndDrop(t, firstIP, port)
		n := newNamed(false, []string{"relay.test:" + port}, firstIP, netip.MustParseAddr("127.0.0.1"))
		n.step(t.Context())
		n.Serve, n.udpBlocked = func([]datagram.Packet) {}, true
		wantDials := 2
		if opens {
			n.conn.stream, n.conn.streamAt, wantDials = datagram.NewStream(nil, netip.AddrPort{}, func() {}), n.now, 1
		}
		for end := n.now.Add(time.Minute); n.conn.dials < wantDials && n.now.Before(end); {
			n.step(t.Context())
		}
		if !dialled.Load() {
			t.Errorf("a stream opened: %v; the second IP address was not dialled next", opens)
		}
	}
}

// Pings have gone to both of a name's IP addresses before the first answer comes.
func TestADeviceStaysAtTheIPAddressThatAnswersFirst(t *testing.T) {
	n := newNamed(false, []string{"relay.test:1"}, firstIP, secondIP)
	for n.conn.pings < 2 {
		n.step(t.Context())
	}
	for _, ip := range []netip.Addr{firstIP, secondIP} {
		n.conn.heardBy(n.now, datagram.Endpoint{Addr: netip.AddrPortFrom(ip, 1)})
	}
	if at := n.conn.endpoint().Addr; at.Addr() != firstIP {
		t.Error("it has gone on to", at)
	}
}

func TestADialThatAMoveOvertakesLeadsNobodyBack(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	acceptor, err := datagram.NewAcceptor()
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			acceptor.Accept(conn, func() error { return nil }).Serve(func([]datagram.Packet) {})
		}
	}()
	old := listener.Addr().(*net.TCPAddr).AddrPort()
	n := newNamed(false, []string{fmt.Sprint("relay.test:", old.Port())}, old.Addr())
	n.step(t.Context())
	answer(n.now, n.conn)
	n.Serve = func([]datagram.Packet) {}
	n.conn.dialStream(nil)
	n.conn.useIPs(n.now, ipv4, []netip.AddrPort{netip.AddrPortFrom(secondIP, old.Port())}, 0)
	answer(n.now, n.conn.scout)
	n.Tend(n.now)
	n.conn.reachedAt = time.Time{} // or UDP would seem to work
	if n.work[0](t.Context())(n.now); n.conn.stream != nil {
		n.conn.dropStream()
		t.Error("it has a stream to the old address")
	}
}
