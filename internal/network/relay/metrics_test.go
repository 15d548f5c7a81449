package relay

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// OpenMetrics names a counter's family without its suffix.
func TestNoTwoMetricsAreOneFamily(t *testing.T) {
	metrics := prometheus.NewRegistry()
	server := must(Start(Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Metrics: metrics}))
	defer server.Close()
	seen := map[string]bool{}
	for _, family := range must(metrics.Gather()) {
		name := strings.TrimSuffix(family.GetName(), "_total")
		if seen[name] {
			t.Error("two metrics are of the family", name)
		}
		seen[name] = true
	}
	if !seen["strandline_relay_connections"] {
		t.Error("the families are", seen)
	}
}
