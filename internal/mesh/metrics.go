package mesh

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
)

// counts are plain numbers, which cost a Mesh nothing unless someone collects them.
type counts struct {
	sentBytes, receivedBytes   int64
	sentPackets, resentBytes   int64
	dropped, refused           int64
	handshakes, routes, stalls int64
}

type metric struct {
	desc *prometheus.Desc
	kind prometheus.ValueType
	// value is called under the lock.
	value func(*Mesh) int64
}

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("strandline_mesh_"+name, help, nil, nil)
}

const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue

var allMetrics = []metric{
	{describe("sent_bytes_total", "Bytes sent in packets."), counter, func(m *Mesh) int64 { return m.counts.sentBytes }},
	{describe("sent_packets_total", "Packets sent."), counter, func(m *Mesh) int64 { return m.counts.sentPackets }},
	{describe("resent_bytes_total", "Bytes of messages that were sent again."), counter, func(m *Mesh) int64 { return m.counts.resentBytes }},
	{describe("routes_total", "Times that a session took a new route."), counter, func(m *Mesh) int64 { return m.counts.routes }},
	{describe("received_bytes_total", "Bytes received in packets."), counter, func(m *Mesh) int64 { return m.counts.receivedBytes }},
	{describe("dropped_total", "Messages dropped for want of room or a path."), counter, func(m *Mesh) int64 { return m.counts.dropped }},
	{describe("refused_total", "Calls and messages over a stranger's limits."), counter, func(m *Mesh) int64 { return m.counts.refused }},
	{describe("handshakes_total", "Sessions begun."), counter, func(m *Mesh) int64 { return m.counts.handshakes }},
	{describe("relay_dials_total", "Connections opened to relays."), counter, func(m *Mesh) int64 { return m.relays.Counts.Opened }},
	{describe("relay_failures_total", "Times that a relay was found to be down."), counter, func(m *Mesh) int64 { return m.relays.Counts.Failed }},
	{describe("stalls_total", "Times that a session went silent."), counter, func(m *Mesh) int64 { return m.counts.stalls }},
	{describe("relayed_sessions", "Peers reached through relays."), gauge, countPaths(link.Relayed)},
	{describe("direct_sessions", "Peers reached directly."), gauge, countPaths(link.Direct)},
	{describe("reservations", "Relays at which this device is reachable."), gauge, countReservations},
}

func countPaths(kind string) func(*Mesh) int64 {
	return func(m *Mesh) (n int64) {
		now := time.Now()
		for _, p := range m.peers.byID {
			if p.path(now).Kind == kind {
				n++
			}
		}
		return n
	}
}

func countReservations(m *Mesh) (n int64) {
	for _, a := range m.directory.relaysOf(ids.Strand{}) {
		if m.relays.Conn(a).State(time.Now(), a).Reserved {
			n++
		}
	}
	return n
}

type collector struct{ mesh *Mesh }

func (c collector) Describe(out chan<- *prometheus.Desc) {
	for _, m := range allMetrics {
		out <- m.desc
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range allMetrics {
		c.mesh.mu.Lock()
		value := m.value(c.mesh)
		c.mesh.mu.Unlock()
		out <- prometheus.MustNewConstMetric(m.desc, m.kind, float64(value))
	}
}
