package node_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/rig"
)

// countElections restarts some devices. It returns how many elections they have won since it was last called, by cause.
func countElections(devices []*device, adapt func(*node.Config)) func() map[string]float64 {
	var registries prometheus.Gatherers
	for _, d := range devices {
		d.adapt = func(config *node.Config) {
			r := prometheus.NewRegistry()
			config.Metrics, registries = countersOnly{r}, append(registries, r)
			adapt(config)
		}
		d.stop()
		d.start()
	}
	var before map[string]float64
	return func() map[string]float64 {
		all, since := map[string]float64{}, map[string]float64{}
		for _, r := range registries {
			rig.AddCounters(all, r)
		}
		for name, count := range all {
			if cause, is := strings.CutPrefix(name, "elections."); is && count > before[name] {
				since[cause] = count - before[name]
			}
		}
		before = all
		return since
	}
}

// countersOnly can be read after the node has stopped.
type countersOnly struct{ *prometheus.Registry }

func (r countersOnly) MustRegister(collectors ...prometheus.Collector) {
	for _, c := range collectors {
		if _, is := c.(*prometheus.CounterVec); is {
			r.Registry.MustRegister(c)
		}
	}
}

func TestElectionsAreCountedByCauseAndAReopeningIsNone(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		voters, payer := c.devices[:3], c.devices[3]
		counted := countElections(voters, func(config *node.Config) { config.FoldsAll = true })
		payer.commitsWithin(time.Minute)
		counted()
		after := func(what string, want map[string]float64) {
			payer.commitsWithin(time.Minute)
			if got := counted(); !maps.Equal(got, want) {
				c.Errorf("after %s: %v", what, got)
			}
		}
		c.awaitFolding(voters...)
		after("folding", nil)
		leader := c.leader()
		leader.stop()
		leader.start()
		after("a stop", map[string]float64{"handover": 1})
		time.Sleep(10 * time.Second)
		payer.commitsWithin(time.Minute)
		c.leader().crash()
		after("a crash", map[string]float64{"silent": 1})
	})
}
