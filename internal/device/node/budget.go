package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/loop"
)

var (
	classSteps  = classMetric("steps_total", "Steps of work that have begun, by class.")
	classTook   = classMetric("seconds_total", "The time that each class of work has had.")
	classWaited = classMetric("wait_seconds_total", "The time that each class's steps have waited for a processor.")
	classLag    = classMetric("lag_seconds", "How long each class's next step has waited so far.")
)

func classMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("strandline_budget_"+name, help, []string{"class"}, nil)
}

// budgetCollector says how the node's processors are shared out.
type budgetCollector struct{ loop *loop.Loop }

func (c budgetCollector) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, to) }

func (c budgetCollector) Collect(to chan<- prometheus.Metric) {
	for _, u := range c.loop.Usage() {
		class := u.Class.String()
		to <- prometheus.MustNewConstMetric(classSteps, prometheus.CounterValue, float64(u.Steps), class)
		to <- prometheus.MustNewConstMetric(classTook, prometheus.CounterValue, u.Took.Seconds(), class)
		to <- prometheus.MustNewConstMetric(classWaited, prometheus.CounterValue, u.Waited.Seconds(), class)
		to <- prometheus.MustNewConstMetric(classLag, prometheus.GaugeValue, u.Lag.Seconds(), class)
	}
}
