//go:build namespaces

package mesh

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/strandline/strandline/internal/network/relay"
)

// byUDPAndByTCP runs a test in two closed networks, of which one drops the UDP that goes to relays.
func byUDPAndByTCP(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name+" by UDP", func(t *testing.T) { closed(t, test) })
	t.Run(name+" by TCP", func(t *testing.T) {
		closed(t, func(t *testing.T) {
			drop(t, "udp dport "+relayPort)
			test(t)
		})
	})
}

func TestADeviceUsesWhicheverFamilyAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		ips    []string
		delays map[dnsmessage.Type]time.Duration
	}{
		"no word of IPv6":     {[]string{here}, map[dnsmessage.Type]time.Duration{dnsmessage.TypeAAAA: time.Hour}},
		"no word of IPv4":     {[]string{here6}, map[dnsmessage.Type]time.Duration{dnsmessage.TypeA: time.Hour}},
		"the first is broken": {[]string{here, nowhere6}, map[dnsmessage.Type]time.Duration{dnsmessage.TypeA: 100 * time.Millisecond}},
	} {
		byUDPAndByTCP(t, name, func(t *testing.T) {
			startNames(t, c.delays).point(relayName, c.ips...)
			drop(t, "ip6 daddr "+nowhere6)
			r := startRelayAt(t, "::")
			server := startMember(t, "server", "phone", r.at(here)).awaitHomes(t, 1)
			t.Log(startMember(t, "phone", "server", r.at(relayName)).reach(t, server.id, 4*time.Second))
		})
	}
}

// lookAgain has a device look its relays' names up, as it would within minutes, and waits until it has had time to act.
func (d *device) lookAgain(t *testing.T, n *names, peer *device) {
	before := n.questions()
	d.Changed()
	d.reach(t, peer.id, 10*time.Second)
	eventually(t, 10*time.Second, "the name is looked up", func() bool { return n.questions() > before })
	time.Sleep(3 * time.Second)
}

func TestAWrongNameCutsNobodyOff(t *testing.T) {
	for name, wrong := range map[string][]string{
		"a filter": {nowhere}, "a sinkhole": {"0.0.0.0", "::"}, "a portal": {there}, "another relay": {"198.18.0.3"},
		"no such name": nil, "a parked domain": {nowhere, "198.18.0.10", "198.18.0.11", "198.18.0.12", nowhere6},
	} {
		byUDPAndByTCP(t, name, func(t *testing.T) {
			names := startNames(t, nil)
			names.point(relayName, here)
			portal := httptest.NewUnstartedServer(http.NotFoundHandler())
			var err error
			portal.Listener, err = net.Listen("tcp", net.JoinHostPort(there, relayPort))
			check(t, err)
			portal.TLS = &tls.Config{NextProtos: []string{}}
			portal.StartTLS()
			defer portal.Close()
			startRelayAt(t, "198.18.0.3")

			r := startRelayAt(t, here)
			server, phone := startMember(t, "server", "phone", r.at(relayName)), startMember(t, "phone", "server", r.at(here))
			phone.reach(t, server.id, 10*time.Second)
			names.point(relayName, wrong...)
			server.lookAgain(t, names, phone)
			phone.reach(t, server.id, 2*time.Second)

			check(t, r.Close())
			time.Sleep(2 * time.Second)
			startRelay(t, r.config)
			t.Log(phone.reach(t, server.id, 15*time.Second))
		})
	}
}

func TestADeviceFollowsANameThatRightlyChanges(t *testing.T) {
	for name, c := range map[string]struct {
		to      string
		oldRuns bool
	}{"to a copy": {there, true}, "to a copy with only IPv6": {here6, true}, "once the relay has gone": {there, false}} {
		byUDPAndByTCP(t, name, func(t *testing.T) {
			names := startNames(t, nil)
			names.point(relayName, here)
			old := startRelayAt(t, here)
			server, other := startMember(t, "server", "phone", old.at(relayName)).awaitHomes(t, 1), startMember(t, "phone", "server", old.at(here))
			other.reach(t, server.id, 10*time.Second)
			check(t, other.Close())

			moved := relay.Config{Dir: t.TempDir(), Listen: net.JoinHostPort(c.to, relayPort)}
			check(t, os.CopyFS(moved.Dir, os.DirFS(old.config.Dir)))
			startRelay(t, moved)
			if names.point(relayName, c.to); c.oldRuns {
				server.Changed()
			} else {
				check(t, old.Close())
			}
			t.Log(startMember(t, "phone", "server", old.at(relayName)).reach(t, server.id, 10*time.Second))
		})
	}
}

// The relay stands in for the translator, by listening at the address that stands for its own.
func TestARelayWithAnIPv4NumberIsReachedThroughNAT64(t *testing.T) {
	for name, c := range map[string]struct{ known, translated string }{
		"the usual prefix": {"64:ff9b::192.0.0.170", "64:ff9b::198.19.0.1"},
		"a prefix of 48":   {"2001:2:1:c000:0:aa00::", "2001:2:1:c613:0:100::"},
	} {
		byUDPAndByTCP(t, name, func(t *testing.T) {
			addInterface(t, "uplink", false, "2001:2:2::1/64")
			shell(t, "ip -6 route add default dev uplink; ip address add "+c.translated+" dev lo")
			names := startNames(t, nil)
			names.point("ipv4only.arpa", "192.0.0.170", c.known)
			r := startRelayAt(t, c.translated)
			server := startMember(t, "server", "phone", r.at(c.translated)).awaitHomes(t, 1)
			t.Log(startMember(t, "phone", "server", r.at("198.19.0.1")).reach(t, server.id, 4*time.Second))
			if n := names.questions(); n != 1 {
				t.Error("DNS was asked", n, "times")
			}
		})
	}
}
