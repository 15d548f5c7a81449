package localtxn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func callerOf(strand, device int) caller {
	return caller{Strand: ids.Strand{byte(strand)}, Device: ids.Device{byte(device)}}
}

func TestSlowReadsLeaveATurnForALighterUser(t *testing.T) {
	for name, c := range map[string]struct {
		strands, devices int
		spare            bool
		modest           caller
		within           time.Duration
		displaced        int32
	}{
		"one strand's":      {1, 12, false, callerOf(99, 99), 0, 0},
		"many strands'":     {12, 12, false, callerOf(99, 99), 2 * displaceAfter, 3},
		"its fellows'":      {1, 4, false, callerOf(0, 99), displaceAfter, 1},
		"live queries' too": {1, 12, true, callerOf(0, 99), 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var a admission
				var slow sync.WaitGroup
				var running, displaced atomic.Int32
				for i := range 12 {
					slow.Go(func() {
						err := a.do(t.Context(), t.Context(), callerOf(i%c.strands, i%c.devices), c.spare, func(ctx context.Context) error {
							defer running.Add(-1)
							if n := running.Add(1); n > maxTurns+firstTurns {
								t.Errorf("%d run at once", n)
							}
							task.Sleep(ctx, time.Minute)
							return ctx.Err()
						})
						if errors.Is(err, failure.Overloaded) {
							displaced.Add(1)
						} else if err != nil {
							t.Error(err)
						}
					})
					time.Sleep(time.Millisecond)
				}
				began := time.Now()
				err := a.do(t.Context(), t.Context(), c.modest, false, func(context.Context) error { return nil })
				if took := time.Since(began); err != nil || took > c.within {
					t.Errorf("the modest read got %v after %v", err, took)
				}
				if slow.Wait(); displaced.Load() != c.displaced {
					t.Errorf("%d slow reads were refused, want %d", displaced.Load(), c.displaced)
				}
				if len(a.running)+len(a.waiting)+len(a.strands)+len(a.devices) > 0 {
					t.Error("something is left over")
				}
			})
		})
	}
}
