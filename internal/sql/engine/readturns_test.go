package engine

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestLiveQueriesTakeTurnsThatNoneCanKeep(t *testing.T) {
	s := newStrand(t, "")
	turns := semaphore.NewWeighted(1)
	s.pool.RunLiveQueriesIn(turnsOf(turns))
	read := func(ctx context.Context, sql string) error {
		return s.pool.Trial(ctx, s.base(), admin, script(t, sql), true, Budget{}).Err
	}
	watch := func(ctx context.Context, sql string) error {
		return read(InBackground(ctx), sql)
	}
	const scan, endless = `SELECT sum(value) FROM generate_series(1, 100000)`, `SELECT max(value + 0) FROM generate_series(1, 1e18)`

	must(t, turns.Acquire(t.Context(), 1))
	must(t, read(t.Context(), scan))
	brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if err := watch(brief, `SELECT 1`); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a live query that had no turn gave %v", err)
	}
	turns.Release(1)

	ctx, stop := context.WithCancel(t.Context())
	var hogs sync.WaitGroup
	for range 3 {
		hogs.Go(func() { _ = watch(ctx, endless) })
	}
	for range 3 {
		must(t, watch(t.Context(), scan))
	}
	stop()
	hogs.Wait()
	if !turns.TryAcquire(1) {
		t.Error("the turn was not given back")
	}
}
