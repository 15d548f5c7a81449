package doctor_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestARegistryHoldsANodesMetricsOnlyWhileItIsOpen(t *testing.T) {
	n, registry := testkit.NewNetwork(t), prometheus.NewRegistry()
	p := n.Open(strandline.Config{Metrics: registry})
	n.Is(p.Node.Close(), nil)
	p.Node = must(strandline.Open(p.Config))
	before, other := len(must(registry.Gather())), p.Config
	other.Dir = t.TempDir()
	if _, err := strandline.Open(other); err == nil || before == 0 || len(must(registry.Gather())) < before {
		t.Errorf("a second node gave %v, and left %d of %d metrics", err, len(must(registry.Gather())), before)
	}
	if n.Is(p.Node.Close(), nil); len(must(registry.Gather())) > 0 {
		t.Error("a closed node has left its metrics")
	}
}
