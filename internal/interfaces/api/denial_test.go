package api

import (
	"strings"
	"testing"
)

// These end a request's context, so the error of a write in doubt quotes them.
func TestNoErrorDeniesACommitThatItCannotRuleOut(t *testing.T) {
	for _, cause := range []error{errTimeout, errHungUp} {
		if strings.Contains(cause.Error(), "commit") {
			t.Errorf("%q speaks of a commit that it knows nothing of", cause)
		}
	}
}
