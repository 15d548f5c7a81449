package crowd

import (
	"github.com/prometheus/client_golang/prometheus"
)

// sifter registers every collector, and the plain counters a second time by themselves. Those can be read at any moment,
// whereas a whole scrape has a host ask its fellow voters how they are.
type sifter struct {
	prometheus.Registerer
	counters prometheus.Registerer
}

func (s sifter) Register(c prometheus.Collector) error {
	switch c.(type) {
	case *prometheus.CounterVec, prometheus.Counter:
		if err := s.counters.Register(c); err != nil {
			return err
		}
	}
	return s.Registerer.Register(c)
}

func (s sifter) Unregister(c prometheus.Collector) bool {
	s.counters.Unregister(c)
	return s.Registerer.Unregister(c)
}
