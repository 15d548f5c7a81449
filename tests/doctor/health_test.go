package doctor_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestADeadHostOfIdleStrandsShowsOnTheOthers(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		founder, hosts := e.Open(nil), make([]*strandline.Node, 5)
		for i := range hosts {
			hosts[i] = e.Open(&node.HostQuota{})
		}
		// The first host will die. Six strands then have two voters left, one has four, and one never used it.
		for i, stored := range append(slices.Repeat([][]*strandline.Node{hosts[:3]}, 6), hosts, hosts[1:4]) {
			var o strandline.CreateOptions
			for _, host := range stored {
				o.Hosts = append(o.Hosts, host.HostAddress())
			}
			must(founder.Create(e.Context(), fmt.Sprint("circle", i), o))
		}
		survivor := hosts[1]
		time.Sleep(time.Hour)
		if h, findings := must(survivor.Health(e.Context())), survivor.Doctor(e.Context()); !h.Healthy || h.Degraded != 0 || findings[0].Severity == strandline.Problem {
			e.Fatalf("with all hosts up: %+v, %v", h, findings)
		}

		hosts[0].Close()
		time.Sleep(time.Hour)
		h := must(survivor.Health(e.Context()))
		down := slices.DeleteFunc(h.Peers, func(p strandline.Peer) bool { return p.Up })
		if h.Healthy || h.Strands != 8 || h.Degraded != 7 || h.Fragile != 6 || len(down) != 1 || down[0].Device != hosts[0].Device() {
			e.Errorf("the health is %+v", h)
		}
		findings := survivor.Doctor(e.Context())
		if f := findings[0]; f.Severity != strandline.Problem || len(f.Strands) != 6 || len(findings) > 5 || !strings.Contains(fmt.Sprint(findings), hosts[0].Device()[:8]) {
			e.Errorf("the doctor finds %v", findings)
		}
		for _, g := range must(survivor.Guests(e.Context())).Guests {
			if g.Degraded != (g.Strand != "circle7") {
				e.Errorf("a guest is listed as %+v", g)
			}
		}
	})
}

func TestTheAlertsAndTheDashboardUseMetricsThatExist(t *testing.T) {
	n, registry := testkit.NewNetwork(t), prometheus.NewRegistry()
	host := n.Open(strandline.Config{Dir: t.TempDir(), Host: true, Relays: []string{n.StartRelay().Address()}, Metrics: registry})
	n.Is(n.Root.AddHost(n.Ctx, host.Node.HostAddress()), nil)
	n.Eventually("the host has a fellow voter", func() bool { return len(must(must(host.Node.Strand(n.Root.ID())).Status(n.Ctx)).Storage) == 2 })
	must(host.Node.Health(n.Ctx)) // since a scrape waits only briefly for that
	defer must(strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0", Metrics: registry})).Close()
	exported := map[string]bool{}
	for _, family := range must(registry.Gather()) {
		exported[family.GetName()] = true
	}
	for _, file := range []string{"alerts.yml", "dashboard.json"} {
		for _, name := range regexp.MustCompile(`strandline_\w+`).FindAllString(string(must(os.ReadFile("../../packaging/monitoring/"+file))), -1) {
			if !exported[strings.TrimSuffix(name, "_bucket")] {
				t.Errorf("%s uses %s, which nothing exports", file, name)
			}
		}
	}
}
