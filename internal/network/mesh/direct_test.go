//go:build namespaces

package mesh

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// town is a lab with a relay, in which the closed network is a server's, and a phone is behind a carrier's NAT.
type town struct {
	site, home, carrier *netlab.Host
	server, phone       *device
}

// newTown lets prepare change the hosts before the devices start.
func newTown(t *testing.T, nat netlab.NAT, listen string, prepare func(*town)) *town {
	shell(t, "ip address flush dev lo scope global")
	lab, err := netlab.New(1)
	check(t, err)
	t.Cleanup(func() { _ = lab.Close() })
	w := new(town)
	w.site, err = lab.AddHost("site", netlab.None, netlab.Link{Delay: 5 * time.Millisecond})
	check(t, err)
	w.home, err = lab.AddSelf("home", nat, netlab.Link{})
	check(t, err)
	w.carrier, err = lab.AddHost("carrier", netlab.Carrier, netlab.Link{})
	check(t, err)
	prepare(w)
	var r *testRelay
	check(t, w.site.Do(func() error {
		r = startRelay(t, relay.Config{Dir: t.TempDir(), Listen: net.JoinHostPort(w.site.Public().String(), relayPort)})
		return nil
	}))
	inCarrier := func(address string) (socket datagram.Socket, err error) {
		err = w.carrier.Do(func() (err error) { socket, err = datagram.Listen(address); return err })
		return socket, err
	}
	w.server = startDevice(t, "server", Options{Listen: listen}).join([]string{r.Address()}, true, "phone").awaitHomes(t, 1)
	w.phone = startDevice(t, "phone", Options{Listen: "[::]:0", Sockets: inCarrier}).join([]string{r.Address()}, false, "server")
	return w
}

// connect lays a cable between the two, with a server's addresses and then the phone's.
func (w *town) connect(t *testing.T, phones string, servers ...string) {
	addInterface(t, "lan", false, servers...)
	namespace := w.carrier.Wrap()[1][len("--net="):]
	shell(t, "ip link set lan-far netns "+namespace)
	shell(t, "ip link set lan-far up; ip address add "+phones+" dev lan-far", w.carrier.Wrap()...)
}

func (w *town) expectDirect(t *testing.T) {
	t.Helper()
	eventually(t, 15*time.Second, "the path is direct", func() bool {
		w.phone.reach(t, w.server.id, 5*time.Second)
		return w.phone.Path(w.server.id).Kind == link.Direct && w.server.Path(w.phone.id).Kind == link.Direct
	})
	expectLargeMessagesCross(t, w.server, w.phone)
}

func TestDevicesThatComeOntoOneNetworkGoDirectUntold(t *testing.T) {
	closed(t, func(t *testing.T) {
		w := newTown(t, netlab.Symmetric, ":0", func(*town) {})
		for _, d := range []*device{w.server, w.phone} {
			eventually(t, 15*time.Second, "a punch has been tried", func() bool {
				w.phone.reach(t, w.server.id, 5*time.Second)
				return locked(d, func() (tried bool) {
					for _, p := range d.peers.byID {
						if tried = p.punches > 0 && p.current.punch.tries == 0; tried {
							p.punchAfter = time.Now().Add(10 * time.Minute) // as after many
						}
					}
					return tried
				})
			})
		}
		w.connect(t, "192.168.1.20/24", "192.168.1.10/24")
		w.expectDirect(t)
	})
}

func TestBridgesCrowdNoAddressOutOfAnOffer(t *testing.T) {
	for _, idle := range []bool{true, false} {
		t.Run(fmt.Sprint("idle ", idle), func(t *testing.T) {
			closed(t, func(t *testing.T) {
				newTown(t, netlab.Symmetric, ":0", func(w *town) {
					for i := range maxAddresses {
						addInterface(t, fmt.Sprint("bridge", i), idle, fmt.Sprintf("172.%d.0.1/16", 17+i))
					}
					w.connect(t, "2001:2:5::20/64 nodad", "2001:2:5::10/64")
				}).expectDirect(t)
			})
		})
	}
}

// The router picks new ports for what goes out, so the relay sees another than the one that is forwarded.
func TestAForwardedPortIsOffered(t *testing.T) {
	closed(t, func(t *testing.T) {
		newTown(t, netlab.Symmetric, ":4712", func(w *town) {
			shell(t, fmt.Sprintf("nft 'add chain ip router forwarded { type nat hook prerouting priority dstnat; };"+
				" add rule ip router forwarded udp dport 4712 dnat to %s'", w.home.Local()))
		}).expectDirect(t)
	})
}

// The server's first address takes no calls, and the phone's firewall takes only answers.
func TestADeviceAnswersFromTheAddressThatWasCalled(t *testing.T) {
	closed(t, func(t *testing.T) {
		newTown(t, netlab.Symmetric, ":0", func(w *town) {
			w.connect(t, "192.168.1.20/24", "192.168.1.10/24", "192.168.1.11/24")
			drop(t, "ip daddr 192.168.1.10 meta l4proto udp")
			shell(t, "nft 'add table inet test; add chain inet test input { type filter hook input priority 0; };"+
				" add rule inet test input iifname lan-far ct state new drop'", w.carrier.Wrap()...)
		}).expectDirect(t)
	})
}

// The phone's address stays, so the server can still call it there, if it sends from the address that it now has.
func TestADirectPathOutlastsItsRelayAndTheAddressThatWasCalled(t *testing.T) {
	for name, c := range map[string]struct{ phones, before, after string }{
		"IPv4": {"192.168.1.20/24", "192.168.1.10/24", "192.168.1.12/24"},
		"IPv6": {"2001:2:5::20/64 nodad", "2001:2:5::10/64", "2001:2:5::12/64 nodad"},
	} {
		t.Run(name, func(t *testing.T) {
			closed(t, func(t *testing.T) {
				w := newTown(t, netlab.Symmetric, ":0", func(w *town) { w.connect(t, c.phones, c.before) })
				w.expectDirect(t)
				w.site.Cut(netlab.Both)
				shell(t, "ip address del "+c.before+" dev lan; ip address add "+c.after+" dev lan")
				t.Log(w.server.reach(t, w.phone.id, 30*time.Second))
				w.phone.reach(t, w.server.id, 5*time.Second)
			})
		})
	}
}
