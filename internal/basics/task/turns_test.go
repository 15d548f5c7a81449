package task

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestACrowdOfOneOwnersJobsKeepsNobodyOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turns, began := NewTurns[string](3, 2), time.Now()
		var jobs sync.WaitGroup
		send := func(owner string, count int) {
			for range count {
				jobs.Go(func() { _ = turns.Do(t.Context(), owner, func() error { time.Sleep(time.Second); return nil }) })
			}
			synctest.Wait()
		}
		send("greedy", 100)
		send("other", 2)
		if err := turns.Do(t.Context(), "modest", func() error { return nil }); err != nil || time.Since(began) != time.Second {
			t.Errorf("a modest job ran after %v (%v)", time.Since(began), err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := turns.Do(ctx, "greedy", func() error { return nil }); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a job at the back of a long line gave %v", err)
		}
		if jobs.Wait(); time.Since(began) < 50*time.Second || len(turns.lines) > 0 {
			t.Errorf("the jobs took %v, and left %d lines", time.Since(began), len(turns.lines))
		}
	})
}
