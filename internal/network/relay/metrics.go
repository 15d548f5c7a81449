package relay

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/network/hop"
)

type metrics struct {
	refusals                map[hop.Reason]prometheus.Counter
	connected, hellos, full prometheus.Counter
	visits, sentAway        prometheus.Counter
	received, sent          prometheus.Counter
	forwarded, dropped      [hop.Classes]prometheus.Counter
	all                     *prometheus.Registry
	registerer              prometheus.Registerer
}

func newMetrics(s *Server) *metrics {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "strandline", Subsystem: "relay", Name: name, Help: help}
	}
	gauge := func(name, help string, value func() int) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(counter(name, help)), func() float64 { return float64(value()) })
	}
	refusals := prometheus.NewCounterVec(counter("refusals_total", "Packets refused, by why."), []string{"what"})
	forwarded := prometheus.NewCounterVec(counter("forwarded_bytes_total", "Bytes forwarded between devices."), []string{"class"})
	dropped := prometheus.NewCounterVec(counter("dropped_total", "Frames dropped for want of time or bandwidth."), []string{"class"})
	m := &metrics{
		refusals:  map[hop.Reason]prometheus.Counter{},
		connected: prometheus.NewCounter(counter("accepted_connections_total", "Connections taken, by ticket or by hello.")),
		full:      refusals.WithLabelValues("reservation"),
		visits:    prometheus.NewCounter(counter("visits_total", "Visits let through to hosts.")),
		sentAway:  refusals.WithLabelValues("host"),
		received:  prometheus.NewCounter(counter("received_packets_total", "Packets read.")),
		sent:      prometheus.NewCounter(counter("sent_packets_total", "Packets sent.")),
		hellos:    prometheus.NewCounter(counter("hellos_total", "Connections that needed public-key work.")),
	}
	for reason, name := range reasonNames {
		m.refusals[reason] = refusals.WithLabelValues(name)
	}
	for class := range hop.Classes {
		m.forwarded[class], m.dropped[class] = forwarded.WithLabelValues(class.String()), dropped.WithLabelValues(class.String())
	}
	m.all = prometheus.NewRegistry()
	m.all.MustRegister(
		refusals, forwarded, dropped, m.connected, m.hellos, m.received, m.sent, m.visits,
		gauge("connections", "Open connections.", func() int { return s.Load().Connections }),
		gauge("reservations", "Devices reachable here.", func() int { return s.Load().Reservations }),
		gauge("max_reservations", "The limit on reservations.", func() int { return s.registry.maxReservations }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts(counter("month_sent_bytes", "What it has sent in this calendar month.")),
			func() float64 { return float64(s.meter.sent.Load()) }),
		gauge("record_bytes", "Memory held by rendezvous records.", s.board.Bytes),
	)
	return m
}

func (m *metrics) register(r prometheus.Registerer) error {
	if r == nil {
		return nil
	}
	if err := r.Register(m.all); err != nil {
		return err
	}
	m.registerer = r
	return nil
}

func (m *metrics) unregister() {
	if m != nil && m.registerer != nil {
		m.registerer.Unregister(m.all)
	}
}
