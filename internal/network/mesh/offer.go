package mesh

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// addressesLast is how long this machine's addresses are trusted. They are read only for a direct path, so never while it is idle.
const addressesLast = 5 * time.Second

// ownAddresses are this machine's, as of readAt by the wall clock.
type ownAddresses struct {
	hosts  []netip.Addr
	readAt time.Time
}

// readOwnAddresses notices a new network, which nothing reports to a node on a laptop. Punches that failed on the old one say nothing of that.
func (m *Mesh) readOwnAddresses(now time.Time) []netip.Addr {
	if now.Sub(m.own.readAt).Abs() < addressesLast {
		return m.own.hosts
	}
	hosts := []netip.Addr{m.awake.socket.Local().Addr()}
	if hosts[0].IsUnspecified() {
		hosts = datagram.OwnAddresses()
	}
	if !m.own.readAt.IsZero() && !slices.Equal(hosts, m.own.hosts) {
		for _, p := range m.peers.byID {
			p.punchAfter, p.punches = time.Time{}, 0
		}
	}
	m.own = ownAddresses{hosts, now.Round(0)}
	return hosts
}

// offer sends the address that the relay sees, and those of this machine for a peer on the same network.
func (c *circuit) offer(now time.Time, way route, kind byte) {
	m := c.peer.mesh
	port := m.awake.socket.Local().Port()
	var addresses []netip.AddrPort
	add := func(a netip.AddrPort) {
		if a.IsValid() && len(addresses) < maxAddresses && !slices.Contains(addresses, a) {
			addresses = append(addresses, a)
		}
	}
	if way.relay != nil {
		add(way.relay.Observed())
		// A port that was asked for may be forwarded by a router that gives outgoing packets another.
		if _, asked, _ := net.SplitHostPort(m.options.Listen); asked == strconv.Itoa(int(port)) {
			add(netip.AddrPortFrom(way.relay.Observed().Addr(), port))
		}
	}
	for _, host := range m.readOwnAddresses(now) {
		add(netip.AddrPortFrom(host, port))
	}
	body := []byte{kind}
	for _, address := range addresses {
		body = hop.AppendAddress(body, address)
	}
	c.signal(now, way, body)
}
