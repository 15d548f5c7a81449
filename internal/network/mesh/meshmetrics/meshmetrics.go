// Package meshmetrics shows a mesh's counts to Prometheus, which the mesh itself does without.
package meshmetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/network/mesh"
)

// In returns the [mesh.Options.Metrics] that registers with r, or nil if r is nil.
func In(r prometheus.Registerer) func([]mesh.Metric) (func(), error) {
	if r == nil {
		return nil
	}
	return func(metrics []mesh.Metric) (func(), error) {
		c := &collector{metrics}
		return func() { r.Unregister(c) }, r.Register(c)
	}
}

type collector struct{ metrics []mesh.Metric }

func (c *collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c *collector) Collect(out chan<- prometheus.Metric) {
	for _, m := range c.metrics {
		kind := prometheus.GaugeValue
		if m.Counter {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("strandline_mesh_"+m.Name, m.Help, nil, nil), kind, float64(m.Value()))
	}
}
