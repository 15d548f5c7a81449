package engine

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestFewLiveQueriesRunAtOnceAndSlowOnesDelayNoQuickOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pool := NewPool("")
		var running, most, finished atomic.Int64
		work := func(length time.Duration) func(context.Context) error {
			return func(ctx context.Context) error {
				now := running.Add(1)
				defer running.Add(-1)
				for seen := most.Load(); now > seen && !most.CompareAndSwap(seen, now); seen = most.Load() {
				}
				if !task.Sleep(ctx, length) {
					return ctx.Err()
				}
				finished.Add(1)
				return nil
			}
		}
		quick := pool.NewLiveQuery()
		_, err := quick.Run(t.Context(), work(time.Millisecond))
		must(t, err)

		const crowd = 300
		var all sync.WaitGroup
		for i := range crowd {
			all.Go(func() {
				length := []time.Duration{30 * time.Millisecond, time.Second, 10 * time.Second}[i%3]
				if took, err := pool.NewLiveQuery().Run(t.Context(), work(length)); err != nil || took != length {
					t.Errorf("a run of %v took %v: %v", length, took, err)
				}
			})
		}
		for range 100 {
			time.Sleep(time.Second)
			began := time.Now()
			_, err := quick.Run(t.Context(), work(time.Millisecond))
			must(t, err)
			equal(t, time.Since(began), time.Millisecond)
		}
		all.Wait()
		equal(t, int(finished.Load()), crowd+101)
		if most.Load() > 4*laneWidth {
			t.Errorf("%d ran at once", most.Load())
		}
	})
}

func TestATrialListsWhatItsResultDependsOn(t *testing.T) {
	s := newStrand(t, `CREATE TABLE a(x); CREATE TABLE b(x); INSERT INTO a VALUES (1);
		CREATE VIEW mine AS SELECT x FROM a WHERE strand_member() IS NOT NULL`)
	for sql, want := range map[string]Inputs{
		`SELECT count(*) FROM a JOIN b USING (x)`: {Tables: []string{"a", "b"}},
		`SELECT * FROM mine`:                      {Tables: []string{"a", "mine"}, Personal: true},
		`SELECT strand_device()`:                  {Personal: true},
		`SELECT random()`:                         {Fleeting: true},
		`SELECT date()`:                           {Fleeting: true},
		`SELECT strand_position()`:                {Fleeting: true},
		`PRAGMA user_version`:                     {Tables: []string{AnyTable}},
	} {
		o := s.pool.Trial(background, s.base(), admin, script(t, sql), true, Budget{ListsInputs: true})
		must(t, o.Err)
		slices.Sort(o.Inputs.Tables)
		equal(t, *o.Inputs, want)
	}
}
