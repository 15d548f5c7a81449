package api

import (
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/failure"
)

func TestAPassingFailureAtAnyStepLeavesItsWholeChainUndecided(t *testing.T) {
	for _, c := range []chain{{steps: []int{1, 2}, commit: 3}, {steps: []int{1, 2, 3}}} {
		for _, failed := range c.steps {
			for code, open := range map[failure.Code]bool{failure.DiskFull: true, failure.Rejected: false} {
				outcomes, undecided := make([]hrana.Outcome, 5), make([]bool, 5)
				outcomes[failed].Err = hrana.ErrorFrom(failure.New(code, "no"))
				if c.noteDoubt(outcomes, undecided); !slices.Equal(undecided, []bool{false, open, open, open, false}) {
					t.Errorf("after %s at step %d of %v, these are undecided: %v", code, failed, c.steps, undecided)
				}
			}
		}
	}
}
