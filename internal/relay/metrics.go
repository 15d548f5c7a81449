package relay

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/shaper"
)

type metrics struct {
	refusals, cut     *prometheus.CounterVec
	connected, opened prometheus.Counter
	forwarded         [shaper.Classes]prometheus.Counter
	all               []prometheus.Collector
	registerer        prometheus.Registerer
}

func newMetrics(s *Server) *metrics {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "strandline", Subsystem: "relay", Name: name, Help: help}
	}
	gauge := func(name, help string, value func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(counter(name, help)), func() float64 { return float64(value()) })
	}
	forwarded := prometheus.NewCounterVec(counter("forwarded_bytes_total", "Bytes forwarded on circuits."), []string{"class"})
	m := &metrics{
		refusals:  prometheus.NewCounterVec(counter("refusals_total", "Requests refused, by what was refused."), []string{"what"}),
		opened:    prometheus.NewCounter(counter("circuits_total", "Circuits opened.")),
		cut:       prometheus.NewCounterVec(counter("circuits_cut_total", "Circuits that ended because a connection did, by why."), []string{"cause"}),
		connected: prometheus.NewCounter(counter("connections_total", "Connections taken.")),
	}
	m.cut.WithLabelValues(causeOf(nil))
	for class := range shaper.Classes {
		m.forwarded[class] = forwarded.WithLabelValues(class.String())
	}
	m.all = []prometheus.Collector{
		m.refusals, m.connected, m.opened, m.cut, forwarded,
		gauge("connections", "Open connections.", func() int { return s.Load().Connections }),
		gauge("reservations", "Devices reachable here.", func() int { return s.Load().Reservations }),
		gauge("max_reservations", "The limit on reservations.", func() int { return s.registry.maxReservations }),
		gauge("circuits", "Open circuits.", func() int { return s.Load().Circuits }),
		gauge("record_bytes", "Memory held by rendezvous records.", s.board.Bytes),
	}
	return m
}

func (m *metrics) refused(what string) { m.refusals.WithLabelValues(what).Inc() }

// Describe implements [prometheus.Collector].
func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	for _, c := range m.all {
		c.Describe(out)
	}
}

// Collect implements [prometheus.Collector].
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	for _, c := range m.all {
		c.Collect(out)
	}
}

func (m *metrics) register(r prometheus.Registerer) error {
	if r == nil {
		return nil
	}
	if err := r.Register(m); err != nil {
		return err
	}
	m.registerer = r
	return nil
}

func (m *metrics) unregister() {
	if m != nil && m.registerer != nil {
		m.registerer.Unregister(m)
	}
}
