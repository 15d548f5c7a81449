package netlab

import (
	"fmt"
	"net/netip"
)

// NAT is what stands between a host and the rest of the lab.
type NAT string

// The kinds of NAT. All but None drop packets that answer nothing.
const (
	// None gives the host a public address.
	None NAT = "none"
	// Cone is a home router: a socket keeps one public port, whomever it talks to.
	Cone NAT = "cone"
	// Symmetric takes a new random port for each destination.
	Symmetric NAT = "symmetric"
	// Carrier is symmetric, hands out 100.64/10, and forgets a quiet UDP flow after 30 s.
	// Every process in the host shares its one public address.
	Carrier NAT = "carrier"
	// TCPOnly is an office firewall: only outbound TCP passes.
	TCPOnly NAT = "tcp-only"
)

// NATs lists every kind.
var NATs = []NAT{None, Cone, Symmetric, Carrier, TCPOnly}

// localAddress is the address that the host sees on its own interface.
func (n NAT) localAddress(public netip.Addr) netip.Addr {
	a := public.As4()
	switch n {
	case None:
		return public
	case Carrier:
		return netip.AddrFrom4([4]byte{100, 64 + a[1]&1, a[2], a[3]})
	default:
		return netip.AddrFrom4([4]byte{10, a[1] & 1, a[2], a[3]})
	}
}

// rules translates on the host's own interface. The public address is not one of the host's,
// so a packet that matches no flow is dropped before it can take a port, as a careful router does.
func (n NAT) rules(public netip.Addr) string {
	ports, filter := "", ""
	switch n {
	case Symmetric, Carrier:
		ports = "fully-random"
	case TCPOnly:
		filter = "oifname wan ip protocol != tcp drop"
	}
	return fmt.Sprintf(`flush ruleset ip
table ip router {
	chain translate { type nat hook postrouting priority srcnat; oifname wan snat to %s %s; }
	chain firewall { type filter hook postrouting priority filter; %s
	}
}
`, public, ports, filter)
}
