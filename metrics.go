package strandline

import (
	"cmp"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// registrations holds what a node has registered, so that the next can take its place.
type registrations struct {
	prometheus.Registerer
	mu         sync.Mutex
	collectors []prometheus.Collector
	// refusal is the first error of MustRegister, which is called only as a node opens.
	refusal error
}

// MustRegister doesn't panic. Those who call Register unregister for themselves.
func (r *registrations) MustRegister(collectors ...prometheus.Collector) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range collectors {
		if err := r.Register(c); err != nil {
			r.refusal = cmp.Or(r.refusal, err)
		} else {
			r.collectors = append(r.collectors, c)
		}
	}
}

func (r *registrations) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.collectors {
		r.Unregister(c)
	}
	r.collectors, r.refusal = nil, nil
}
