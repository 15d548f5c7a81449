package task_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestWorkerSharesARunAmongKicksAndLeavesNoGoroutine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { // which fails if a goroutine outlives it
		var runs atomic.Int32
		w := task.NewWorker(func() { runs.Add(1); time.Sleep(time.Second) })
		for round := range int32(2) {
			w.Kick()
			synctest.Wait()
			for range 10 {
				w.Kick()
			}
			if time.Sleep(time.Minute); runs.Load() != 2*(round+1) {
				t.Fatalf("%d runs after round %d", runs.Load(), round)
			}
		}
	})
}

func TestCloseWaitsForTheRunAndIgnoresLaterKicks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var finished atomic.Int32
		w := task.NewWorker(func() { time.Sleep(time.Second); finished.Add(1) })
		w.Kick()
		synctest.Wait()
		w.Close()
		atClose := finished.Load()
		w.Kick()
		w.Close()
		if time.Sleep(time.Minute); atClose != 1 || finished.Load() != 1 {
			t.Fatalf("%d runs had finished at Close, and %d later", atClose, finished.Load())
		}
	})
}

func TestUntilEndsWithItsConditionOrItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var signal task.Signal
		var done atomic.Bool
		time.AfterFunc(time.Second, signal.Broadcast)
		time.AfterFunc(3*time.Second, func() { done.Store(true); signal.Broadcast() })
		late := errors.New("late")
		ctx, cancel := context.WithTimeoutCause(t.Context(), 2*time.Second, late)
		defer cancel()
		if first, second := signal.Until(ctx, done.Load), signal.Until(t.Context(), done.Load); !errors.Is(first, late) || second != nil {
			t.Fatal(first, second)
		}
	})
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	for failures, want := range map[int]time.Duration{0: time.Second, 1: time.Second, 4: 8 * time.Second, 7: time.Minute, 1 << 30: time.Minute} {
		if got := task.Backoff(failures, time.Second, time.Minute); got != want {
			t.Errorf("after %d failures: %v", failures, got)
		}
	}
}

func TestWaitsOnAGridEndTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(task.OnGrid(0, time.Second) + 300*time.Millisecond)
		for wait, want := range map[time.Duration]int64{0: 700, 700 * time.Millisecond: 700, 701 * time.Millisecond: 1700} {
			if got := task.OnGrid(wait, time.Second); got.Milliseconds() != want {
				t.Errorf("a wait of %v became %v", wait, got)
			}
		}
	})
}
