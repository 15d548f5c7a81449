//go:build namespaces

// These tests need root: go test -tags namespaces ./internal/network/mesh

package mesh

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// site is a host in a lab, and the address on which its program listens.
type site struct {
	*netlab.Host
	ip netip.Addr
}

// labPair starts a relay and two devices behind carriers' NATs, each in a namespace, on real sockets.
func labPair(t *testing.T, ipv6 bool, o Options) (a, b *device, sites []site) {
	lab, err := netlab.New(1)
	check(t, err)
	t.Cleanup(func() { _ = lab.Close() })
	for _, nat := range []netlab.NAT{netlab.None, netlab.Carrier, netlab.Carrier} {
		h, err := lab.AddHost(string(nat), nat, netlab.Link{Delay: time.Millisecond})
		check(t, err)
		ip := h.Local()
		if ipv6 {
			ip, err = h.AddIPv6()
			check(t, err)
		}
		sites = append(sites, site{h, ip})
	}
	var server *relay.Server
	check(t, sites[0].Do(func() (err error) {
		server, err = relay.Start(relay.Config{Dir: t.TempDir(), Listen: netip.AddrPortFrom(sites[0].ip, 4710).String()})
		return err
	}))
	t.Cleanup(func() { _ = server.Close() })
	start := func(at site, name, peer string) *device {
		// Giving it its sockets also keeps it from TCP, which it would dial outside the lab.
		o.Listen, o.Sockets = netip.AddrPortFrom(at.ip, 0).String(), func(address string) (socket datagram.Socket, err error) {
			err = at.Do(func() (err error) { socket, err = datagram.Listen(address); return err })
			return socket, err
		}
		return startDevice(t, name, o).join([]string{server.Address()}, true, peer).awaitHomes(t, 1)
	}
	return start(sites[1], "a", "b"), start(sites[2], "b", "a"), sites
}

func expectLargeMessagesCross(t *testing.T, a, b *device) {
	t.Helper()
	for lane := link.Early; lane <= link.Bulk; lane++ {
		a.Send(b.id, link.Message{Lane: lane, Data: make([]byte, 200_000)})
		if got := b.next(t); len(got.message) != 200_000 {
			t.Fatalf("lane %d brought %d bytes", lane, len(got.message))
		}
	}
}

func TestPathWhoseMTUIsOrBecomes1280(t *testing.T) {
	for name, c := range map[string]struct{ ipv6, shrinks bool }{
		"IPv4": {}, "IPv4, shrinking": {shrinks: true}, "IPv6": {ipv6: true}, "IPv6, shrinking": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, sites := labPair(t, c.ipv6, relayedOnly)
			if c.shrinks {
				expectLargeMessagesCross(t, a, b)
			}
			if err := sites[0].SetLink(netlab.Link{Delay: time.Millisecond, MTU: 1280}); err != nil {
				t.Fatal(err)
			}
			expectLargeMessagesCross(t, a, b)
			expectLargeMessagesCross(t, b, a)
		})
	}
}

func TestPhonesThatIPv4WouldRelayGoDirectByIPv6(t *testing.T) {
	a, b, sites := labPair(t, true, Options{})
	eventually(t, 20*time.Second, "the path is direct", func() bool {
		a.reach(t, b.id, 5*time.Second)
		return a.Path(b.id).Kind == link.Direct && b.Path(a.id).Kind == link.Direct
	})
	sites[0].Cut(netlab.Both)
	if err := sites[1].SetLink(netlab.Link{MTU: 1280}); err != nil {
		t.Fatal(err)
	}
	if expectLargeMessagesCross(t, a, b); !strings.Contains(a.Path(b.id).Via, sites[2].ip.String()) {
		t.Errorf("path = %+v", a.Path(b.id))
	}
}
