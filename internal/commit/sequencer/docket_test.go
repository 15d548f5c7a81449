package sequencer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/bubble"
)

// court runs trials that only take time, and fails the test if more than two run at once.
type court struct {
	docket
	t       *testing.T
	running atomic.Int32
}

func (c *court) hear(length time.Duration) (waited time.Duration) {
	began := time.Now()
	c.run(c.t.Context(), func(ctx context.Context) bool {
		if c.running.Add(1) > 2 {
			c.t.Error("three trials run at once")
		}
		defer c.running.Add(-1)
		return task.Sleep(ctx, length)
	})
	return time.Since(began)
}

func TestATrialWaitsForNoRunawaysWholeBudget(t *testing.T) {
	for _, length := range []time.Duration{time.Millisecond, time.Second} {
		bubble.Test(t, func(t *testing.T) {
			c := &court{t: t}
			var runaways sync.WaitGroup
			for range 4 {
				runaways.Go(func() { c.hear(2 * time.Minute) })
				time.Sleep(5 * time.Second)
			}
			if took := c.hear(length); took > leastHearing+4*length {
				t.Errorf("a trial of %v took %v", length, took)
			}
			runaways.Wait()
		})
	}
}

func TestALongTrialEndsAmongEndlessShortOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &court{t: t}
		var others sync.WaitGroup
		for began := time.Now(); c.running.Load() < 2; time.Sleep(time.Millisecond) {
			for range 4 {
				others.Go(func() {
					for time.Since(began) < time.Minute {
						c.hear(100 * time.Millisecond)
					}
				})
			}
		}
		if took := c.hear(5 * time.Second); took > 6*time.Second {
			t.Errorf("it took %v", took)
		}
		others.Wait()
	})
}
