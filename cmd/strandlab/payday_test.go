package main

import (
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/strandline/strandline/internal/lab/crowd"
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

func TestPaydayKeepsItsLightDevicesForAnotherRun(t *testing.T) {
	line := fmt.Sprint("payday --scale 0.00012 --market-size 10 --load 100 --relays 1 --profile loopback --phases steady,x4 --rest 1s --phase 2s --warmup 1s --linger 10ms",
		" --relay-cores 0 --server-cores 0 --data ", t.TempDir(), " --port ", freePorts(t))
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
