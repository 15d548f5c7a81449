package mesh

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

// asFeed is what a relay has forwarded in that class.
func asFeed(metrics *prometheus.Registry) (bytes float64) {
	families, _ := metrics.Gather()
	for _, f := range families {
		for _, m := range f.GetMetric() {
			if f.GetName() == "strandline_relay_forwarded_bytes_total" && m.GetLabel()[0].GetValue() == "feed" {
				bytes += m.GetCounter().GetValue()
			}
		}
	}
	return bytes
}

func TestAReturningVotersEntriesYieldOnlyWhileAnotherKeepsUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		metrics := prometheus.NewRegistry()
		addresses := []string{startRelay(t, relay.Config{Dir: t.TempDir(), Listen: relayHost(0) + ":0", Metrics: metrics}).Address()}
		x, y, z := startHub(t, "x", addresses, "y", "z"), startHub(t, "y", addresses, "x"), startHub(t, "z", addresses, "x")
		entry := link.Message{Lane: link.Steady, Data: make([]byte, 1000)}
		want := func(when string, withY, yields bool) {
			if time.Sleep(time.Second); withY {
				x.reach(t, y.id, time.Second)
			}
			before := asFeed(metrics)
			x.Send(z.id, entry)
			if time.Sleep(100 * time.Millisecond); (asFeed(metrics)-before > 1000) != yields {
				t.Errorf("%s, %.0f bytes went as a feed", when, asFeed(metrics)-before)
			}
		}
		x.reach(t, z.id, time.Second)
		want("at first", true, false)

		_ = z.Close()
		x.Send(z.id, entry)
		time.Sleep(2 * timing.GiveUp)
		z = startHub(t, "z", addresses, "x")
		x.reach(t, z.id, time.Second)
		want("once it is back", true, true)
		want("with no other voter", false, false)
		time.Sleep(timing.GiveUp)
		want("later", true, false)
	})
}

// A host has many fellows, so the one that it hears may share no strand with the one that returns.
func TestAReturningVotersEntriesGoFirstWhileAnotherIsMissing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		metrics := prometheus.NewRegistry()
		addresses := []string{startRelay(t, relay.Config{Dir: t.TempDir(), Listen: relayHost(0) + ":0", Metrics: metrics}).Address()}
		x := startHub(t, "x", addresses, "hub", "y", "z")
		w, y, z := startHub(t, "hub", addresses, "x"), startHub(t, "y", addresses, "x"), startHub(t, "z", addresses, "x")
		entry := link.Message{Lane: link.Steady, Data: make([]byte, 1000)}
		want := func(when string, yields bool) {
			time.Sleep(time.Second)
			x.reach(t, w.id, time.Second)
			before := asFeed(metrics)
			x.Send(z.id, entry)
			if time.Sleep(100 * time.Millisecond); (asFeed(metrics)-before > 1000) != yields {
				t.Errorf("%s, %.0f bytes went as a feed", when, asFeed(metrics)-before)
			}
		}
		x.reach(t, w.id, time.Second)
		x.reach(t, y.id, time.Second)
		x.reach(t, z.id, time.Second)
		_ = z.Close()
		x.Send(z.id, entry)
		time.Sleep(2 * timing.GiveUp)
		z = startHub(t, "z", addresses, "x")
		x.reach(t, z.id, time.Second)
		want("once it is back", true)

		_ = y.Close()
		x.Send(y.id, entry)
		for range 6 {
			want("after a second death", false)
		}
	})
}
