//go:build namespaces

package mesh

import (
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/network/relay"
)

// addInterface gives the closed network an interface with some addresses. An idle one has no carrier, like an empty bridge.
func addInterface(t *testing.T, name string, idle bool, addresses ...string) {
	shell(t, fmt.Sprintf("ip link add %s up type veth peer name %[1]s-far", name))
	if !idle {
		shell(t, fmt.Sprintf("ip link set %s-far up; until ip link show %[1]s | grep -q 'state UP'; do sleep 0.1; done", name))
	}
	for _, a := range addresses {
		shell(t, fmt.Sprintf("ip address add %s dev %s nodad 2>/dev/null", a, name))
	}
}

func TestARelayAnnouncesTheAddressThatMostCanReach(t *testing.T) {
	for name, c := range map[string]struct {
		// The default route of IPv4, if any, leads through uplink.
		idle, busy, uplink []string
		want, warning      string
	}{
		"public IPv4":              {busy: []string{"10.0.0.1/24"}, uplink: []string{"2001:2:1::1/64", "198.19.0.1/24"}, want: "198.19.0.1"},
		"public IPv6 and a bridge": {idle: []string{"172.17.0.1/16"}, uplink: []string{"2001:2:1::1/64"}, want: "2001:2:1::1", warning: "IPv6"},
		"and an overlay network":   {busy: []string{"100.64.0.1/32"}, uplink: []string{"2001:2:1::1/64"}, want: "2001:2:1::1", warning: "IPv6"},
		"an unplugged public one":  {idle: []string{"198.19.0.1/24"}, busy: []string{"10.0.0.1/24"}, want: "10.0.0.1", warning: "public"},
		"only private ones":        {busy: []string{"172.17.0.1/16"}, uplink: []string{"fd00::1/64", "10.0.0.1/24"}, want: "10.0.0.1", warning: "public"},
		"none":                     {idle: []string{"172.17.0.1/16"}, want: "127.0.0.1", warning: "public"},
	} {
		t.Run(name, func(t *testing.T) {
			closed(t, func(t *testing.T) {
				shell(t, "ip address flush dev lo scope global")
				addInterface(t, "idle", true, c.idle...)
				addInterface(t, "busy", false, c.busy...)
				addInterface(t, "uplink", false, c.uplink...)
				if len(c.uplink) > 1 {
					shell(t, "ip route add default dev uplink")
				}
				var log bytes.Buffer
				r := startRelay(t, relay.Config{Dir: t.TempDir(), Listen: "0.0.0.0:" + relayPort, Logger: slog.New(slog.NewTextHandler(&log, nil))})
				check(t, r.Close())
				if r.address.HostPort != net.JoinHostPort(c.want, relayPort) || !strings.Contains(log.String(), c.warning) || strings.Contains(log.String(), "WARN") != (c.warning != "") {
					t.Errorf("it announces %s, and logs %q", r.address.HostPort, log.String())
				}
			})
		})
	}
}
