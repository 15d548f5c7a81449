package relayconn

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
)

// A relay that has moved may still answer at its name's old IP addresses, where nobody who has just looked it up can call.
// So those are trusted for nameLasts, but only for nameLastsBriefly by storage, or once the relay has missed a peer.
const nameLasts, nameLastsBriefly = 5 * time.Minute, 20 * time.Second

// family is IPv4 or IPv6. Each is looked up by itself, since some resolvers never answer for one (RFC 8305, section 3).
type family int

const (
	ipv4 family = iota
	ipv6
)

func (f family) network() string { return [...]string{"ip4", "ip6"}[f] }

func (f family) has(ip netip.AddrPort) bool { return ip.Addr().Is4() == (f == ipv4) }

// host is what is known of one HOST:PORT of a relay.
type host struct {
	hostPort string
	// ips are its IP addresses, of which the one at ip is in use.
	ips []netip.AddrPort
	ip  int
	// stale says that the name should be looked up again. The old IP addresses serve until then.
	stale      bool
	resolvedAt time.Time
	// These are by family.
	resolving    [2]bool
	lookupErrors [2]error
}

func (h *host) name() string {
	name, _, _ := net.SplitHostPort(h.hostPort) // the address has been parsed
	return name
}

// inUse is invalid if there is no IP address.
func (h *host) inUse() netip.AddrPort {
	if len(h.ips) == 0 {
		return netip.AddrPort{}
	}
	return h.ips[h.ip]
}

// doubtName has the name looked up again before the next packet, unless it just has been.
func (h *host) doubtName(now time.Time) {
	h.stale = h.stale || now.Sub(h.resolvedAt) >= nameLastsBriefly
}

// replace takes one family's IP addresses. The families stand in turn, so that one that is broken costs one ping.
func (h *host) replace(f family, found []netip.AddrPort) {
	used := h.inUse()
	first, second := slices.DeleteFunc(slices.Clone(h.ips), f.has), found
	if len(h.ips) > 0 && f.has(h.ips[0]) {
		first, second = second, first
	}
	for h.ips = nil; len(first)+len(second) > 0; first, second = second, first {
		if len(first) > 0 {
			h.ips, first = append(h.ips, first[0]), first[1:]
		}
	}
	h.ip = max(slices.Index(h.ips, used), 0)
}

// resolve reports whether there is an IP address to send to. A name is looked up in the background.
func (c *Conn) resolve(now time.Time) bool {
	if c.set.Web != nil { // which looks the name up as it dials
		return c.stream != nil
	}
	if c.set.storage {
		c.doubtName(now)
	}
	if !c.stale && now.Sub(c.resolvedAt) < nameLasts && (len(c.ips) > 0 || c.resolving != [2]bool{}) {
		return c.hasEndpoint()
	}
	c.stale, c.resolvedAt = false, now
	if ip, err := netip.ParseAddrPort(c.hostPort); err == nil {
		c.ips = []netip.AddrPort{netip.AddrPortFrom(ip.Addr().Unmap(), ip.Port())}
		return true
	}
	name := c.name()
	for _, f := range []family{ipv4, ipv6} {
		c.lookUp(f, func(ctx context.Context) ([]netip.Addr, error) { return c.set.lookUpIPs(ctx, f.network(), name) })
	}
	return c.hasEndpoint()
}

// lookUp asks in the background for one family's addresses, unless it is asking already.
func (c *Conn) lookUp(f family, ask func(context.Context) ([]netip.Addr, error)) {
	h, sent := c.host, max(c.pings-1, 0)
	if h.resolving[f] {
		return
	}
	h.resolving[f] = true
	_, portText, _ := net.SplitHostPort(h.hostPort)
	port, _ := strconv.ParseUint(portText, 10, 16)
	c.set.Go(func(ctx context.Context) func(time.Time) {
		ctx, cancel := context.WithTimeout(ctx, timing.Dial)
		defer cancel()
		ips, err := ask(ctx)
		var found []netip.AddrPort
		for _, ip := range ips {
			found = append(found, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
		}
		return func(now time.Time) {
			h.resolving[f], h.lookupErrors[f] = false, err
			switch failure, ok := errors.AsType[*net.DNSError](err); {
			case ok && !failure.IsNotFound: // which says nothing of the name
			case h != c.host:
				h.replace(f, found)
			default:
				c.useIPs(now, f, found, sent)
			}
		}
	})
}

// useIPs takes the answer to a look-up that began after so many pings. It stays at the IP address in use unless the name has left it.
func (c *Conn) useIPs(now time.Time, f family, found []netip.AddrPort, sent int) {
	used := c.inUse()
	if used.IsValid() && f.has(used) && !slices.Contains(found, used) {
		c.takeLeave(now) // callers who are still at the old one look the name up once it misses this device
		c.dropStream()
	}
	c.seal()
	if c.replace(f, found); c.inUse() == used || !c.active {
		return
	}
	if !used.IsValid() {
		c.pings = min(c.pings, sent) // the rest never left
	}
	c.confirmed = false
	c.ping(now)
	c.release(now)
}

// lookUpRoutable leaves out the addresses to which this machine has no route, lest the family that answers first be one that it lacks.
func lookUpRoutable(ctx context.Context, network, name string) ([]netip.Addr, error) {
	ips, err := net.DefaultResolver.LookupNetIP(ctx, network, name)
	ips = slices.DeleteFunc(ips, func(ip netip.Addr) bool {
		_, routable := datagram.SourceFor(ip)
		return !routable
	})
	if err == nil && len(ips) == 0 {
		err = errors.New("this device has no route to its addresses")
	}
	return ips, err
}
