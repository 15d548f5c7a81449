//go:build namespaces

package mesh

import (
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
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
