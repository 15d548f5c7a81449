package courier

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// A device that is two recoveries behind holds one inquiry after another.
func TestNoRunOfInquiriesHoldsARequestForAWholeCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := New(Options{
			Send: func(Message) {}, Paths: new(story), Council: council.New(0, 0, ids.Device{1}), JoinedAt: func() uint64 { return 1 },
			Learned: func(*wire.Council) {}, Heard: func(ids.Device, *wire.Standing) {}, LookUp: func() {}, Crowded: func() bool { return false },
		})
		ctx, cancel := context.WithTimeout(t.Context(), timing.Call)
		defer cancel()
		go func() {
			for task.Sleep(ctx, time.Second/4) {
				c.ExpectVoters()
			}
		}()
		began := time.Now()
		if _, err := c.ReadIndex(ctx); !errors.Is(err, failure.NoQuorum) || time.Since(began) < timing.Pursuit {
			t.Errorf("after %v the read got %v", time.Since(began), err)
		}
	})
}
