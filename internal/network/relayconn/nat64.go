package relayconn

import (
	"context"
	"net/netip"
	"slices"

	"github.com/strandline/strandline/internal/network/datagram"
)

// A network with only IPv6 reaches IPv4 through a translator, at addresses that its DNS makes up for names. For a relay
// that has only a number, the device makes that address up itself, after the pattern of a well-known name's (RFC 7050).

const wellKnownName = "ipv4only.arpa."

var wellKnownIPs = [][4]byte{{192, 0, 0, 170}, {192, 0, 0, 171}}

// ipv4Places are the bytes that hold the IPv4 address, after prefixes of 96, 64, 56, 48, 40 and 32 bits (RFC 6052, section 2.2).
// The longest is first, since a prefix may look like a well-known address but the zeros after that can't.
var ipv4Places = [][4]int{{12, 13, 14, 15}, {9, 10, 11, 12}, {7, 9, 10, 11}, {6, 7, 9, 10}, {5, 6, 7, 9}, {4, 5, 6, 7}}

// seekTranslator adds the addresses that stand for an IPv4 one, if that is silent. So it costs nothing where IPv4 works.
func (c *Conn) seekTranslator() (asked bool) {
	ip, silent := c.number, c.pings > 1 && (c.down || !c.settled)
	if !silent || !ip.Is4() || !ip.IsGlobalUnicast() || c.set.Serve == nil { // the last is a simulation
		return false
	}
	c.lookUp(ipv6, func(ctx context.Context) ([]netip.Addr, error) {
		if !datagram.HasIPv6() {
			return nil, nil
		}
		patterns, err := c.set.lookUpIPs(ctx, ipv6.network(), wellKnownName)
		return translate(ip, patterns), err
	})
	return true
}

// translate puts an IPv4 address in the place of the well-known one, in each of some patterns.
func translate(ip netip.Addr, patterns []netip.Addr) (translated []netip.Addr) {
	for _, pattern := range patterns {
		b := pattern.As16()
		i := slices.IndexFunc(ipv4Places, func(at [4]int) bool {
			return slices.Contains(wellKnownIPs, [4]byte{b[at[0]], b[at[1]], b[at[2]], b[at[3]]})
		})
		if i < 0 {
			continue
		}
		for j, at := range ipv4Places[i] {
			b[at] = ip.As4()[j]
		}
		if a := netip.AddrFrom16(b); !slices.Contains(translated, a) {
			translated = append(translated, a)
		}
	}
	return translated
}
