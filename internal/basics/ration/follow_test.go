package ration

import "testing"

func TestABudgetFollowsItsLimit(t *testing.T) {
	const claim = 100 << 20
	limit, b := int64(8<<30), NewBudget(8<<30)
	b.Follow(func() int64 { return limit })
	for _, c := range []struct {
		limit int64
		want  int
	}{{8 << 30, 5}, {512 << 20, 1}, {8 << 30, 5}} {
		limit = c.limit
		var granted []*Claim
		for range 5 {
			if next := b.Claim(Read, Owner{}); next.Grow(t.Context(), claim, 0) == nil {
				granted = append(granted, next)
			}
		}
		if len(granted) != c.want {
			t.Errorf("with %d MiB, %d claims were granted", limit>>20, len(granted))
		}
		for _, each := range granted {
			each.Release()
		}
	}
}
