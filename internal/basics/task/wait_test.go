package task

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestRetriesAreSpreadAndNeverLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var pauses []time.Duration
		for range 200 {
			began := time.Now()
			Retry(t.Context(), 9, time.Second, 8*time.Second)
			pauses = append(pauses, time.Since(began))
		}
		if least, most := slices.Min(pauses), slices.Max(pauses); least < 4*time.Second || most > 8*time.Second || most-least < 3*time.Second {
			t.Errorf("they ran from %v to %v", least, most)
		}
		ctx, cancel := context.WithCancel(t.Context())
		if cancel(); Retry(ctx, 1, time.Second, time.Second) {
			t.Error("it outlasted its context")
		}
	})
}
