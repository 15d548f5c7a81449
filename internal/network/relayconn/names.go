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
	// number is valid unless HOST is a name.
	number netip.Addr
	// named are the IP addresses that it was last said to have, and proven the last at which the relay's key answered.
	named  []netip.AddrPort
	proven netip.AddrPort
	// ips are both of those. The one at ip is in use.
	ips []netip.AddrPort
	ip  int
	// stale says that the name should be looked up again. The old IP addresses serve until then.
	stale      bool
	resolvedAt time.Time
	// These are by family.
	resolving    [2]bool
	lookupErrors [2]error
}

func newHost(hostPort string) *host {
	h := &host{hostPort: hostPort}
	if ip, err := netip.ParseAddrPort(hostPort); err == nil {
		h.number = ip.Addr().Unmap()
		h.named = []netip.AddrPort{netip.AddrPortFrom(h.number, ip.Port())}
		h.ips = h.named
	}
	return h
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
	first, second := slices.DeleteFunc(slices.Clone(h.named), f.has), found
	if len(h.named) > 0 && f.has(h.named[0]) {
		first, second = second, first
	}
	for h.named = nil; len(first)+len(second) > 0; first, second = second, first {
		if len(first) > 0 {
			h.named, first = append(h.named, first[0]), first[1:]
		}
	}
	h.arrange(h.inUse())
}

// arrange lists the IP addresses, and uses a given one if it is among them. The proven one stays near the front,
// however many others the name has now.
func (h *host) arrange(use netip.AddrPort) {
	if h.ips = slices.Clone(h.named); h.proven.IsValid() && !slices.Contains(h.ips, h.proven) {
		h.ips = slices.Insert(h.ips, min(1, len(h.ips)), h.proven)
	}
	h.ip = max(slices.Index(h.ips, use), 0)
}

// resolve reports whether there is an IP address to send to. A name is looked up in the background.
func (c *Conn) resolve(now time.Time) bool {
	if c.set.Web != nil { // which looks the name up as it dials
		return c.stream != nil
	}
	if c.isScout {
		return true
	}
	if c.set.storage {
		c.doubtName(now)
	}
	if !c.stale && now.Sub(c.resolvedAt) < nameLasts && (len(c.ips) > 0 || c.resolving != [2]bool{}) {
		return c.hasEndpoint()
	}
	if c.number.IsValid() {
		if c.seekTranslator() {
			c.stale, c.resolvedAt = false, now
		}
		return true
	}
	c.stale, c.resolvedAt = false, now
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

// useIPs takes the answer to a look-up that began after so many pings. A relay that works stays where it is.
func (c *Conn) useIPs(now time.Time, f family, found []netip.AddrPort, sent int) {
	used, known := c.inUse(), c.named
	c.seal()
	c.replace(f, found)
	fresh := slices.IndexFunc(c.named, func(ip netip.AddrPort) bool { return !slices.Contains(known, ip) })
	switch works := c.settled && !c.down; {
	case !c.active:
		c.stale = c.stale || len(c.named) > 0 && !slices.Contains(c.named, c.inUse()) // it is judged when the relay is next used
	case works && (len(c.named) == 0 || slices.Contains(c.named, used)):
		c.recallScout(now)
	case works:
		if fresh >= 0 || !c.isScouting() {
			c.sendScout(now, max(fresh, 0))
		}
	case fresh >= 0 && (c.inUse() != used || c.down || c.pings > 1):
		if !used.IsValid() {
			c.pings = min(c.pings, sent) // the rest never left
		}
		c.arrange(c.named[fresh])
		c.settled = false
		if !c.isQuiet {
			c.ping(now)
		}
		c.release(now)
	}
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
