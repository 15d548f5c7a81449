package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPopulationHasTallyfieldsShape(t *testing.T) {
	p := wholeTallyfield
	plan := p.plan(rand.New(rand.NewPCG(1, 1)))
	seats := make([]int, p.devices)
	for i, s := range plan.Strands {
		devices := slices.Sorted(slices.Values(slices.Concat(s.Members...)))
		if n := len(s.Members); n < 3 || n > 60 || len(s.Servers) != 3 || len(slices.Compact(slices.Clone(devices))) != len(devices) {
			t.Fatalf("strand %d is %+v", i, s)
		}
		for _, device := range devices {
			seats[device]++
		}
	}
	if len(plan.Strands) != 25000 || slices.Min(seats) == 0 {
		t.Errorf("%d strands, and a device in %d of them", len(plan.Strands), slices.Min(seats))
	}
	rates, total := p.rates(), 0.0
	for _, rate := range rates {
		total += rate
	}
	if rates[0] != 400 || math.Abs(total-6000) > 10 {
		t.Errorf("the busiest strand takes %v of %v a second", rates[0], total)
	}
}
