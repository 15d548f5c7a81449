package mesh

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// counts are plain numbers, which cost a Mesh nothing unless someone collects them.
type counts struct {
	sentBytes, receivedBytes   int64
	sentPackets, resentBytes   int64
	forwardedBytes             int64
	dropped, refused           int64
	handshakes, routes, stalls int64
	letters                    int64
	// paths is as of the last sweep.
	paths pathCounts
}

// Metric is one of the numbers that a Mesh keeps.
type Metric struct {
	Name, Help string
	// Counter says that it never falls.
	Counter bool
	Value   func() int64
}

func (m *Mesh) metrics() []Metric {
	locked := func(value func() int64) func() int64 {
		return func() int64 {
			m.mu.Lock()
			defer m.mu.Unlock()
			return value()
		}
	}
	counter := func(name, help string, value func() int64) Metric { return Metric{name, help, true, locked(value)} }
	gauge := func(name, help string, value func() int64) Metric { return Metric{name, help, false, locked(value)} }
	return []Metric{
		counter("sent_bytes_total", "Bytes sent in packets.", func() int64 { return m.counts.sentBytes }),
		counter("sent_packets_total", "Packets sent.", func() int64 { return m.counts.sentPackets }),
		counter("resent_bytes_total", "Bytes of messages that were sent again.", func() int64 { return m.counts.resentBytes }),
		counter("routes_total", "Times that a session took a new route.", func() int64 { return m.counts.routes }),
		counter("received_bytes_total", "Bytes received in packets.", func() int64 { return m.counts.receivedBytes }),
		counter("forwarded_bytes_total", "Bytes passed on between other members.", func() int64 { return m.counts.forwardedBytes }),
		counter("dropped_total", "Messages dropped for want of room or a path.", func() int64 { return m.counts.dropped }),
		counter("refused_total", "Calls and messages over a stranger's limits, or those on forwarding.", func() int64 { return m.counts.refused }),
		counter("handshakes_total", "Sessions begun.", func() int64 { return m.counts.handshakes }),
		counter("letters_total", "Letters and replies written.", func() int64 { return m.counts.letters }),
		counter("relay_dials_total", "Connections opened to relays.", func() int64 { return m.relays.Counts.Opened }),
		counter("relay_failures_total", "Times that a relay was found to be down.", func() int64 { return m.relays.Counts.Failed }),
		counter("stalls_total", "Times that a session went silent.", func() int64 { return m.counts.stalls }),
		gauge("relayed_sessions", "Peers reached through relays. With hundreds of peers, this may be a minute old.", func() int64 { return m.countPaths().relayed }),
		gauge("direct_sessions", "Peers reached directly. With hundreds of peers, this may be a minute old.", func() int64 { return m.countPaths().direct }),
		gauge("reservations", "Relays at which this device is reachable.", m.countReservations),
	}
}

// pathCounts counts the peers that are reached in each way.
type pathCounts struct{ relayed, direct int64 }

func (n *pathCounts) add(p *peer, now time.Time) {
	// The route to a phone that has gone to sleep is kept, but leads nowhere.
	if c := p.current; c == nil || p.isSleeper() && c.idle(now) > timing.RouteIdle {
		return
	}
	switch p.path(now).Kind {
	case link.Relayed:
		n.relayed++
	case link.Direct:
		n.direct++
	}
}

// countPaths leaves a large table to the sweep, which visits every peer anyway. A walk for each scrape would hold payments up.
func (m *Mesh) countPaths() (n pathCounts) {
	if len(m.peers.byID) >= peersAtOnce {
		return m.counts.paths
	}
	now := time.Now()
	m.eachPeer(func(p *peer) { n.add(p, now) })
	return n
}

func (m *Mesh) countReservations() (n int64) {
	for _, a := range m.directory.relaysOf(ids.Strand{}) {
		if m.relays.Conn(a).State(time.Now(), a).Reserved {
			n++
		}
	}
	return n
}
