package mesh

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/ids"
)

// metrics are plain counters, which cost a Mesh nothing unless someone collects them.
type metrics struct {
	sentBytes, receivedBytes atomic.Int64
	dropped, refused         atomic.Int64
	relayDials, stalls       atomic.Int64
	relayed, direct          atomic.Int64
}

type metric struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*Mesh) int64
}

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("strandline_mesh_"+name, help, nil, nil)
}

const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue

var allMetrics = []metric{
	{describe("sent_bytes_total", "Bytes written to sessions."), counter, func(m *Mesh) int64 { return m.metrics.sentBytes.Load() }},
	{describe("received_bytes_total", "Bytes read from sessions."), counter, func(m *Mesh) int64 { return m.metrics.receivedBytes.Load() }},
	{describe("dropped_total", "Messages dropped for want of room or a path."), counter, func(m *Mesh) int64 { return m.metrics.dropped.Load() }},
	{describe("refused_total", "Calls and messages over a stranger's limits."), counter, func(m *Mesh) int64 { return m.metrics.refused.Load() }},
	{describe("relay_dials_total", "Attempts to connect to a relay."), counter, func(m *Mesh) int64 { return m.metrics.relayDials.Load() }},
	{describe("stalls_total", "Times that a session went silent."), counter, func(m *Mesh) int64 { return m.metrics.stalls.Load() }},
	{describe("relayed_sessions", "Open sessions through relays."), gauge, func(m *Mesh) int64 { return m.metrics.relayed.Load() }},
	{describe("direct_sessions", "Open sessions on direct paths."), gauge, func(m *Mesh) int64 { return m.metrics.direct.Load() }},
	{describe("reservations", "Relays at which this device is reachable."), gauge, countReservations},
}

func countReservations(m *Mesh) (n int64) {
	for _, state := range m.Relays(ids.Strand{}) {
		if state.Reserved {
			n++
		}
	}
	return n
}

func (m *metrics) sessions(r route) *atomic.Int64 {
	if r.isDirect() {
		return &m.direct
	}
	return &m.relayed
}

type collector struct{ mesh *Mesh }

func (c collector) Describe(out chan<- *prometheus.Desc) {
	for _, m := range allMetrics {
		out <- m.desc
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range allMetrics {
		out <- prometheus.MustNewConstMetric(m.desc, m.kind, float64(m.value(c.mesh)))
	}
}
