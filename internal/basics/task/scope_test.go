package task

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
)

func TestAScopeWaitsForItsWorkAndThenTakesNoMore(t *testing.T) {
	closed := errors.New("closed")
	s := NewScope()
	var ended atomic.Int32
	s.Go(func() { <-s.Context().Done(); ended.Add(1) })
	bound, done, err := s.Bind(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	go func() { <-bound.Done(); ended.Add(1); done() }()

	s.Cancel(closed)
	s.GoCleanUp(func() { ended.Add(1) })
	s.Go(func() { ended.Add(100) })
	if _, _, err := s.Bind(t.Context()); !errors.Is(err, closed) {
		t.Errorf("a late Bind got %v", err)
	}
	s.Wait()
	if ended.Load() != 3 || !errors.Is(context.Cause(bound), closed) {
		t.Errorf("%d jobs had ended, and the bound one was told %v", ended.Load(), context.Cause(bound))
	}
}

func TestOnceRunsOneJobAtATime(t *testing.T) {
	s := NewScope()
	var running atomic.Bool
	var runs atomic.Int32
	for range 3 {
		s.Once(&running, func(ctx context.Context) { runs.Add(1); <-ctx.Done() })
	}
	s.Cancel(nil)
	s.Wait()
	if runs.Load() != 1 || running.Load() {
		t.Errorf("%d ran, and the flag is %v", runs.Load(), running.Load())
	}
}
