package txn

import (
	"bytes"
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Any code but unknown_outcome says that nothing has changed, which is untrue once the device may have lost its storage.
func TestARemovalSaysWhetherItHasBegun(t *testing.T) {
	votes, forbidden := failure.New(failure.Overloaded, "it still votes"), failure.New(failure.Forbidden, "no admin")
	for name, c := range map[string]struct {
		// The last of each is repeated.
		removals, unseatings []error
		want                 error
		unseated             int
	}{
		"it has no vote":             {[]error{nil}, nil, nil, 0},
		"it is refused":              {[]error{forbidden}, nil, failure.Forbidden, 0},
		"it loses its vote in time":  {[]error{votes, votes, votes, nil}, []error{nil}, nil, 1},
		"its storage stays":          {[]error{votes}, []error{forbidden}, failure.Forbidden, 1},
		"the leader is busy":         {[]error{votes, votes, nil}, []error{votes, nil}, nil, 2},
		"it keeps its vote":          {[]error{votes}, []error{nil}, failure.UnknownOutcome, 1},
		"the second step is refused": {[]error{votes, forbidden}, []error{nil}, failure.UnknownOutcome, 1},
	} {
		bubble.Test(t, func(t *testing.T) {
			removed, unseated := 0, 0
			_, err := Remove(t.Context(), "bob", false, func(r Request) (Receipt, error) {
				answers, count := c.removals, &removed
				if bytes.Equal(r.Op, roster.Unseat("bob")) {
					answers, count = c.unseatings, &unseated
				}
				*count++
				return Receipt{Index: 1}, answers[min(*count, len(answers))-1]
			})
			if !errors.Is(err, c.want) || unseated != c.unseated {
				t.Errorf("%s: %v, after %d requests to take its storage", name, err, unseated)
			}
		})
	}
}
