// Package timingtest lets a package's tests state how its durations relate, and step the wall clock.
package timingtest

import (
	"testing"
	"time"
)

// Order maps what must hold to a shorter and a longer duration that make it so.
type Order map[string][2]time.Duration

// Check fails the test for each pair that is out of order, or equal.
func (o Order) Check(t *testing.T) {
	t.Helper()
	for why, pair := range o {
		if pair[0] >= pair[1] {
			t.Errorf("%s: %v should be less than %v", why, pair[0], pair[1])
		}
	}
}
