package meshmetrics

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/network/mesh"
)

func TestEveryMetricIsGatheredUntilTheMeshCloses(t *testing.T) {
	registry, count := prometheus.NewPedanticRegistry(), 0
	m, err := mesh.New(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil, mesh.Options{
		Listen: "127.0.0.1:0", RelayedOnly: true,
		Metrics: func(metrics []mesh.Metric) (func(), error) { count = len(metrics); return In(registry)(metrics) },
	})
	if err != nil {
		t.Fatal(err)
	}
	families, err := registry.Gather()
	if err != nil || len(families) != count || count == 0 {
		t.Errorf("%d of %d metrics, %v", len(families), count, err)
	}
	for _, f := range families {
		if isCounter := f.GetMetric()[0].GetCounter() != nil; isCounter != strings.HasSuffix(f.GetName(), "_total") {
			t.Errorf("%s is a %v", f.GetName(), f.GetType())
		}
	}
	m.Close()
	if families, err := registry.Gather(); err != nil || len(families) > 0 {
		t.Errorf("%d metrics are left, %v", len(families), err)
	}
}
