package loop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestOnlyManyStrandsOnLongLinksBringABeat(t *testing.T) {
	const far, near, step = 40 * time.Millisecond, time.Millisecond, 300 * time.Microsecond
	for name, c := range map[string]struct {
		strands int
		trips   []time.Duration
		apart   time.Duration
		beats   bool
	}{
		"many":            {5, []time.Duration{far}, step, true},
		"one":             {1, []time.Duration{far}, step, false},
		"seldom":          {5, []time.Duration{far}, 11 * time.Millisecond, false},
		"near":            {5, []time.Duration{near}, step, false},
		"one of all near": {5, []time.Duration{near, far, far, far, far}, step, false},
	} {
		t.Run(name, func(t *testing.T) {
			withLoop(t, func(t *testing.T, l *Loop) {
				for i := range 15 {
					l.Wrote(ids.Strand{byte(i % c.strands)}, c.trips[i%len(c.trips)])
					time.Sleep(c.apart)
				}
				wait := func() time.Duration {
					began := time.Now()
					l.AwaitBeat(began.Add(-step))
					return time.Since(began)
				}
				if waited := wait(); c.beats && waited != beat-step || !c.beats && waited != 0 {
					t.Errorf("a reader waited %v", waited)
				}
				if time.Sleep(beatLasts); wait() != 0 {
					t.Error("the beat outlasted the writes")
				}
			})
		})
	}
}

func TestDetachedStepsReuseTheirGoroutines(t *testing.T) {
	withLoop(t, func(t *testing.T, l *Loop) {
		used := map[*runner]bool{}
		for range 20 {
			for range 4 {
				var task *Task
				task = l.NewTask(func() {
					used[task.runner] = true
					task.Detach()
					time.Sleep(time.Millisecond)
				})
				task.Kick()
			}
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
		}
		if len(used) > 5 {
			t.Errorf("four steps at a time took %d goroutines", len(used))
		}
		time.Sleep(parkedFor)
		if synctest.Wait(); len(l.parked) > 0 {
			t.Errorf("an idle loop keeps %d", len(l.parked))
		}
	})
}
