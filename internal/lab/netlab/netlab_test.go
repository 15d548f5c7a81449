//go:build namespaces

// These tests need root: go test -tags namespaces ./internal/lab/netlab

package netlab

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newLab(t testing.TB) *Lab {
	lab := must(New(1))
	t.Cleanup(func() {
		if err := lab.Close(); err != nil {
			t.Error(err)
		}
	})
	return lab
}

func listenUDP(t testing.TB, h *Host) (conn *net.UDPConn) {
	if err := h.Do(func() (err error) { conn, err = net.ListenUDP("udp4", nil); return err }); err != nil {
		t.Fatal(err)
	}
	_ = conn.SetReadBuffer(4 << 20)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func addressOf(h *Host, c *net.UDPConn) netip.AddrPort {
	return netip.AddrPortFrom(h.Public(), c.LocalAddr().(*net.UDPAddr).AddrPort().Port())
}

// cross sends one packet, and returns where it seemed to come from, or an invalid address if it was lost.
func cross(from, to *net.UDPConn, address netip.AddrPort) netip.AddrPort {
	_, _ = from.WriteToUDPAddrPort([]byte("x"), address)
	_ = to.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	_, source, _ := to.ReadFromUDPAddrPort(make([]byte, 1))
	return source
}

// drain counts the packets that arrive until the line goes quiet.
func drain(c *net.UDPConn) (n int) {
	for buffer := make([]byte, 1500); ; n++ {
		_ = c.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		if _, err := c.Read(buffer); err != nil {
			return n
		}
	}
}

func TestDelay(t *testing.T) {
	lab := newLab(t)
	a, b := must(lab.AddHost("a", Cone, Broadband.Device)), must(lab.AddHost("b", None, Broadband.Storage))
	from, to := listenUDP(t, a), listenUDP(t, b)
	var took []time.Duration
	for range 21 {
		start := time.Now()
		cross(from, to, addressOf(b, to))
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	if median := took[10]; (median - 30*time.Millisecond).Abs() > time.Millisecond {
		t.Errorf("one way took %v, want 30ms", median)
	}
	t.Log(took[0], took[10], took[20])
}

func TestNATKinds(t *testing.T) {
	lab := newLab(t)
	b := must(lab.AddHost("b", None, Link{}))
	for _, nat := range NATs {
		a := must(lab.AddHost("a", nat, Link{}))
		inside, first, second, stranger := listenUDP(t, a), listenUDP(t, b), listenUDP(t, b), listenUDP(t, b)
		seen := cross(inside, first, addressOf(b, first))
		if seen.IsValid() != (nat != TCPOnly) {
			t.Fatalf("%s: UDP arrived from %v", nat, seen)
		}
		if nat == TCPOnly {
			continue
		}
		if seen.Addr() != a.Public() || !cross(first, inside, seen).IsValid() {
			t.Errorf("%s: no answer by way of %v", nat, seen)
		}
		if same := cross(inside, second, addressOf(b, second)) == seen; same != (nat == None || nat == Cone) {
			t.Errorf("%s: same port for two destinations: %v", nat, same)
		}
		if got := cross(stranger, inside, seen).IsValid(); got != (nat == None) {
			t.Errorf("%s: a stranger got in: %v", nat, got)
		}
		if err := a.ForgetMappings(); err != nil || cross(first, inside, seen).IsValid() != (nat == None) {
			t.Errorf("%s: forgetting mappings: %v", nat, err)
		}
		if err := a.Renumber(); err != nil || a.Public() == seen.Addr() || cross(inside, first, addressOf(b, first)).Addr() != a.Public() {
			t.Errorf("%s: renumbering: %v", nat, err)
		}
	}
}

func TestConesCanBePunched(t *testing.T) {
	lab := newLab(t)
	a, b := must(lab.AddHost("a", Cone, Link{})), must(lab.AddHost("b", Cone, Link{}))
	x, y := listenUDP(t, a), listenUDP(t, b)
	if cross(x, y, addressOf(b, y)).IsValid() || !cross(y, x, addressOf(a, x)).IsValid() {
		t.Error("the first packet should be dropped, and open the way for the second")
	}
}

func TestPartitions(t *testing.T) {
	lab := newLab(t)
	a, b := must(lab.AddHost("a", None, Link{})), must(lab.AddHost("b", None, Link{}))
	x, y := listenUDP(t, a), listenUDP(t, b)
	for name, c := range map[string]struct {
		fault       func()
		there, back bool
	}{
		"none":      {func() {}, true, true},
		"block":     {func() { lab.Block(a, b) }, false, true},
		"partition": {func() { lab.Partition([]*Host{a}, []*Host{b}) }, false, false},
		"inbound":   {func() { a.Cut(Inbound) }, true, false},
	} {
		c.fault()
		if there, back := cross(x, y, addressOf(b, y)).IsValid(), cross(y, x, addressOf(a, x)).IsValid(); there != c.there || back != c.back {
			t.Errorf("%s: there %v, back %v", name, there, back)
		}
		lab.Heal()
	}
}

func TestLoss(t *testing.T) {
	lab := newLab(t)
	a, b := must(lab.AddHost("a", None, Link{Loss: 0.1})), must(lab.AddHost("b", None, Link{}))
	x, y := listenUDP(t, a), listenUDP(t, b)
	for range 2000 {
		_, _ = x.WriteToUDPAddrPort([]byte("x"), addressOf(b, y))
	}
	if n := drain(y); n < 1740 || n > 1860 {
		t.Errorf("%d of 2000 arrived, want about 1800", n)
	}
}

func TestCapAndExpose(t *testing.T) {
	lab := newLab(t)
	a, b := must(lab.AddHost("a", TCPOnly, Link{Up: 40 * Mbit})), must(lab.AddHost("b", None, Link{}))
	exposed := netip.MustParseAddrPort(must(b.Expose("127.0.0.1:0")))
	var server net.Listener
	if err := b.Do(func() (err error) {
		server, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: int(exposed.Port())})
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	transfer := func(c net.Conn) time.Duration {
		start := time.Now()
		go func() { _, _ = c.Write(make([]byte, 5e6)); _ = c.Close() }()
		if n, err := io.Copy(io.Discard, must(server.Accept())); n != 5e6 {
			t.Fatalf("got %d bytes: %v", n, err)
		}
		return time.Since(start)
	}
	if took := transfer(must(a.DialContext(t.Context(), "tcp", netip.AddrPortFrom(b.Public(), exposed.Port()).String()))); took < time.Second || took > 2*time.Second {
		t.Errorf("40 Mbit took %v at 40 Mbit/s", took)
	}
	b.Cut(Both)
	transfer(must(net.Dial("tcp", exposed.String())))
}

func TestMTUDropsOnlyLargerPackets(t *testing.T) {
	lab := newLab(t)
	a, b := must(lab.AddHost("a", Cone, Link{})), must(lab.AddHost("b", None, Link{MTU: 1280}))
	from, to := listenUDP(t, a), listenUDP(t, b)
	for size, want := range map[int]int{1280 - 28: 1, 1280 - 27: 0} {
		must(from.WriteToUDPAddrPort(make([]byte, size), addressOf(b, to)))
		if got := drain(to); got != want {
			t.Errorf("%d packets of %d bytes came", got, size)
		}
	}
}

func TestIPv6IsFirewalledButNotTranslated(t *testing.T) {
	lab := newLab(t)
	listen := func(nat NAT) (conn *net.UDPConn, at netip.AddrPort) {
		h := must(lab.AddHost(string(nat), nat, Link{}))
		at = netip.AddrPortFrom(must(h.AddIPv6()), 7)
		if err := h.Do(func() (err error) { conn, err = net.ListenUDP("udp6", net.UDPAddrFromAddrPort(at)); return err }); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn, at
	}
	server, serverAt := listen(None)
	phone, phoneAt := listen(Carrier)
	office, _ := listen(TCPOnly)
	if cross(server, phone, phoneAt).IsValid() || cross(office, server, serverAt).IsValid() {
		t.Error("a packet passed a firewall")
	}
	if cross(phone, server, serverAt) != phoneAt || cross(server, phone, phoneAt) != serverAt {
		t.Error("a question and its answer should pass unchanged")
	}
}
