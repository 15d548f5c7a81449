package rig

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// NodeLabel tells the metrics of one process's nodes apart.
const NodeLabel = "node"

// AddCounters sums the counters of all nodes, under short names.
func AddCounters(counts map[string]float64, metrics prometheus.Gatherer) {
	families, _ := metrics.Gather() // the product's collectors never fail
	shorten := strings.NewReplacer("strandline_", "", "_total", "", "messages_total", "msg", ".received", ".in", ".sent", ".out")
	for _, family := range families {
		for _, m := range family.GetMetric() {
			name := []string{family.GetName()}
			for _, label := range m.GetLabel() {
				if label.GetName() != NodeLabel {
					name = append(name, label.GetValue())
				}
			}
			counts[shorten.Replace(strings.Join(name, "."))] += m.GetCounter().GetValue()
		}
	}
}

// FormatCounts lists the counts that are above zero, each after a space.
func FormatCounts(counts map[string]float64) (text string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			text += fmt.Sprintf(" %s=%.0f", name, counts[name])
		}
	}
	return text
}
