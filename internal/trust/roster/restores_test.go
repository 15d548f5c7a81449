package roster

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// The model keeps, for each position, the set of commits whose rows that state holds.
func TestACommitIsCalledUndoneOnlyIfTheStateLacksIt(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		length, mayBeUnsure := uint64(30), seed%2 == 1
		if seed < 2 {
			length = 4 * maxRestores
		}
		var list Restores
		var payments []uint64
		states := []map[uint64]bool{{}}
		for position := uint64(1); position <= length; position++ {
			if random.IntN(3) > 0 {
				states, payments = append(states, maps.Clone(states[position-1])), append(payments, position)
				states[position][position] = true
				continue
			}
			r := Restore{Position: position, After: position - 1 - random.Uint64N(min(position, 12)), Through: position - 1}
			states = append(states, states[r.After])
			if mayBeUnsure && random.IntN(4) == 0 {
				r.After, r.Unsure = 0, true
			}
			list = append(list[max(len(list)+1-maxRestores, 0):], r)
		}
		for _, payment := range payments {
			got, held := list.Undoing(payment), states[length][payment]
			if got.Unsure && !mayBeUnsure && len(list) < maxRestores {
				t.Fatalf("seed %d: it is unsure of %d, though every restore had a position", seed, payment)
			}
			if !got.Unsure && held != (got.By == 0) {
				t.Fatalf("seed %d: the state holds %d: %v, but got %+v", seed, payment, held, got)
			}
		}
		if !list.Undoing(0).Unsure {
			t.Fatalf("seed %d: it is sure of a commit with no position", seed)
		}
	}
}
