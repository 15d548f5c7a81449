package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/network/datagram/porttest"
)

func TestPaydayHasItsShape(t *testing.T) {
	d := payday{drill: drill{scale: 1}, marketSize: 2000}
	plan, kinds, rates := d.plan(), map[crowd.Kind]int{}, map[bool]float64{}
	for _, kind := range plan.Kinds {
		kinds[kind]++
	}
	for strand, rate := range d.rates {
		rates[d.isMarket(strand)] += rate
	}
	for what, pair := range map[string][2]float64{
		"devices": {float64(plan.Devices), 1.2e6}, "strands": {float64(len(plan.Strands)), 50100}, "replicas": {float64(kinds[crowd.Closing]), 105000},
		"payments in small strands": {rates[false], 2250}, "payments in markets": {rates[true], 250}, "payments in the busiest": {d.rates[d.small], 100},
	} {
		if math.Abs(pair[0]/pair[1]-1) > 0.01 {
			t.Errorf("%s: %g, and not %g", what, pair[0], pair[1])
		}
	}
}

func TestASlicesHostsHaveTheirFullSizeLoads(t *testing.T) {
	type host struct{ Strands, Memberships, Payments float64 }
	mean := func(plan crowd.Plan, rates []float64) (h host) {
		for i, s := range plan.Strands[:len(rates)] {
			share := float64(len(s.Servers)) / float64(plan.Servers)
			h = host{h.Strands + share, h.Memberships + share*float64(len(s.Members)), h.Payments + share*rates[i]}
		}
		return h
	}
	scaleOf := func(slice string) (scale float64) {
		if _, err := fmt.Sscanf(slice, "--scale %g", &scale); err != nil {
			t.Fatal(err)
		}
		return scale
	}
	for slice, at := range map[string]func(drill) (crowd.Plan, []float64){
		paydaySlice: func(d drill) (crowd.Plan, []float64) {
			p := payday{drill: d, marketSize: 2000}
			plan := p.plan()
			return plan, p.rates
		},
		tallyfieldSlice: func(d drill) (crowd.Plan, []float64) {
			f := tallyfield{drill: d}
			f.fit()
			return f.size.plan(rand.New(rand.NewPCG(1, 1))), f.rates
		},
	} {
		plan, rates := at(drill{scale: scaleOf(slice), slice: true})
		if diff := cmp.Diff(mean(at(drill{scale: 1})), mean(plan, rates), cmpopts.EquateApprox(0.02, 0)); diff != "" || plan.Servers != 3 {
			t.Errorf("%s has %d hosts, which differ from the whole's: %s", slice, plan.Servers, diff)
		}
	}
}

func TestASliceSaysWhereItsTimeWent(t *testing.T) {
	status, stdout, stderr := strandlab(t, "payday --slice --scale 0.00012 --market-size 10 --load 200 --profile loopback --phases steady,bare --phase 2s --warmup 1s --linger 10ms")
	var r paydayResult
	if err := json.Unmarshal([]byte(stdout), &r); err != nil || status != 0 || !r.Slice || len(r.Phases) != 2 {
		t.Fatalf("status %d: %s%s", status, stderr, stdout)
	}
	steady := r.Phases[0]
	hosts, relays := steady.Where[crowd.Storage], steady.Where[crowd.Relay]
	for what, holds := range map[string]bool{
		"three hosts and three relays":   len(hosts.Spread) == 3 && len(steady.ByFounder) == 3 && len(relays.Spread) == 3,
		"a busiest task":                 hosts.BusiestTask.Name != "" && len(hosts.Tasks) > 0,
		"the queues":                     hosts.Queues["loop"].PerS > 0 && hosts.Queues["sequencer"].PerS > 0 && hosts.Queues["log_sync"].PerS > 0,
		"packets by purpose":             hosts.Sent["quorum"].KB > 0 && relays.Sent["live"].Packets > 0 && steady.Where[crowd.Device].Sent["live"].KB > 0,
		"messages by kind":               hosts.Counts["msg.in.submit"] > 0,
		"no accounts of the phase, bare": r.Phases[1].Where == nil,
	} {
		if !holds {
			t.Errorf("the result lacks %s: %s", what, stdout)
		}
	}
}

func TestPaydayKeepsItsLightDevicesForAnotherRun(t *testing.T) {
	line := fmt.Sprint("payday --scale 0.00012 --market-size 10 --load 100 --relays 1 --profile loopback --phases steady,x4 --rest 1s --phase 2s --warmup 1s --linger 10ms",
		" --relay-cores 0 --server-cores 0 --data ", t.TempDir(), " --port ", porttest.Pair(t))
	for range 2 {
		status, stdout, stderr := strandlab(t, line)
		var r paydayResult
		if err := json.Unmarshal([]byte(stdout), &r); err != nil || status != 0 || r.Replicas < 7*3 || r.Payers[0].Light.Offered == 0 {
			t.Fatalf("status %d: %s%s", status, stderr, stdout)
		}
		if steady, raised := r.Phases[0].All.Offered, r.Phases[1].All.Offered; raised < 2*steady {
			t.Errorf("x4 offered %d payments, and steady %d", raised, steady)
		}
	}
}
