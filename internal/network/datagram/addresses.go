package datagram

import (
	"net"
	"net/netip"
	"slices"
)

var (
	// These are for carriers' NATs and overlay networks (RFC 6598), and for a translator inside the machine (RFC 7335).
	sharedRange, translatorRange = netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/29")
	// These are for documentation, so only a default route leads there.
	afar4, afar6 = netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("2001:db8::1")
)

// IsPublic reports whether an address means the same all over the internet.
func IsPublic(a netip.Addr) bool {
	return a.IsGlobalUnicast() && !a.IsPrivate() && !sharedRange.Contains(a) && !translatorRange.Contains(a)
}

// SourceFor returns the address from which this machine would send to another, or false if it has no route. Nothing is sent.
func SourceFor(to netip.Addr) (netip.Addr, bool) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
	if err != nil {
		return netip.Addr{}, false
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), true
}

// HasIPv6 reports whether this machine has a route to the internet by IPv6.
func HasIPv6() bool {
	_, ok := SourceFor(afar6)
	return ok
}

// OwnAddresses returns those by which other machines might reach this one. First come the ones from which it sends to
// the internet, then public ones, and then the rest. Those of idle interfaces, such as an empty bridge, are left out.
func OwnAddresses() (found []netip.Addr) {
	add := func(a netip.Addr) {
		if a.IsGlobalUnicast() && !slices.Contains(found, a) {
			found = append(found, a)
		}
	}
	for _, to := range []netip.Addr{afar4, afar6} {
		source, _ := SourceFor(to)
		add(source)
	}
	// Asking each interface for its addresses would read the whole table each time, and a host of containers has hundreds.
	all, idle := hostsOf(net.InterfaceAddrs()), []netip.Addr(nil)
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagRunning == 0 {
			idle = append(idle, hostsOf(i.Addrs())...)
		}
	}
	for _, public := range []bool{true, false} {
		for _, a := range all {
			if IsPublic(a) == public && !slices.Contains(idle, a) {
				add(a)
			}
		}
	}
	return found
}

// hostsOf ignores the error, since a system that won't tell its addresses has no more to offer.
func hostsOf(addresses []net.Addr, _ error) (hosts []netip.Addr) {
	for _, a := range addresses {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			hosts = append(hosts, prefix.Addr())
		}
	}
	return hosts
}
