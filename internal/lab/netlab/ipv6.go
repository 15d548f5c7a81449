package netlab

import (
	"fmt"
	"net/netip"
)

// ipv6Range is reserved for benchmarks (RFC 5180).
var ipv6Range = netip.MustParsePrefix("2001:2::/48")

// AddIPv6 gives the host a public IPv6 address as well, which it keeps. That is never translated. Behind any kind of NAT
// it has a firewall that drops the packets which answer nothing, as routers and carriers do.
func (h *Host) AddIPv6() (netip.Addr, error) {
	h.lab.mu.Lock()
	bytes := ipv6Range.Addr().As16()
	copy(bytes[12:], h.public.AsSlice())
	address := netip.AddrFrom16(bytes)
	h.lab.routes[address] = h
	h.lab.mu.Unlock()
	script := fmt.Sprintf("address add %s/128 dev wan nodad\nroute replace default dev wan\n", address)
	if err := h.run(script, "ip", "-6", "-batch", "-"); err != nil || h.nat == None {
		return address, err
	}
	outbound := ""
	if h.nat == TCPOnly {
		outbound = "oifname wan meta l4proto != tcp drop"
	}
	return address, h.run(fmt.Sprintf(`table ip6 router {
	chain inbound { type filter hook input priority filter; iifname wan ct state != { established, related } drop; }
	chain outbound { type filter hook output priority filter; %s
	}
}
`, outbound), "nft", "-f", "-")
}
