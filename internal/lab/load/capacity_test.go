package load

import "testing"

func TestCapacityIsFoundFromAnyGuessDespiteHiccups(t *testing.T) {
	const capacity = 1700
	for _, guess := range []float64{0, 300, capacity, 50_000} {
		tried := map[float64]bool{}
		found, err := FindCapacity(guess, func(rate float64) (bool, error) {
			hiccup := !tried[rate]
			tried[rate] = true
			return rate <= capacity && !hiccup, nil
		})
		if err != nil || found > capacity || found < 0.9*capacity {
			t.Errorf("from %v: found %v, %v", guess, found, err)
		}
	}
	if found, err := FindCapacity(100, func(float64) (bool, error) { return false, nil }); err == nil {
		t.Errorf("a system that sustains nothing has a capacity of %v", found)
	}
}
