package sequencer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// waiter is a turn for a goroutine that may block.
type waiter struct {
	turn
	kicked chan struct{}
}

func (c *Cores) newTurn() *waiter {
	kicked := make(chan struct{}, 1)
	return &waiter{turn{cores: c, granted: func() { task.Notify(kicked) }}, kicked}
}

func (w *waiter) take(ctx context.Context) {
	for ctx.Err() == nil && !w.turn.take() {
		select {
		case <-w.kicked:
		case <-ctx.Done():
		}
	}
}

func TestAStrandThatHangsOnItsCoreKeepsNoOtherWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores := &Cores{Count: 1}
		hung, other := turn{cores: cores}, turn{cores: cores}
		if !hung.take() || other.take() {
			t.Fatal("the one core did not go to the first")
		}
		if time.Sleep(stalledAfter); !other.take() {
			t.Error("the other still waits")
		}
	})
}

func TestStrandsGetEqualTimeWhateverTheirTransactionsCost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const length = 6 * time.Second
		cores, costs := &Cores{Count: 1}, []time.Duration{100 * time.Microsecond, time.Millisecond, firstBudget}
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		had := make([]time.Duration, len(costs))
		var strands sync.WaitGroup
		for i, cost := range costs {
			strands.Go(func() {
				turn := cores.newTurn()
				defer turn.release()
				for turn.take(ctx); ctx.Err() == nil; turn.take(ctx) {
					time.Sleep(cost)
					had[i] += cost
				}
			})
		}
		time.Sleep(length / 2)
		quiet, began := cores.newTurn(), time.Now()
		if quiet.take(ctx); time.Since(began) > firstBudget+3*slice {
			t.Errorf("a quiet strand waited %v", time.Since(began))
		}
		quiet.release()
		strands.Wait()
		for i, share := range had {
			if (share - length/3).Abs() > 2*firstBudget {
				t.Errorf("the strand whose transactions take %v had %v", costs[i], share)
			}
		}
		if cores.running != 0 || len(cores.waiting) != 0 {
			t.Errorf("%d still run, and %d wait", cores.running, len(cores.waiting))
		}
	})
}

func TestAStreamOfNewcomersDoesNotStarveAStrandThatHasRun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const callers, job = 10, 5 * time.Millisecond
		cores, end := &Cores{Count: 1}, time.Now().Add(2*time.Second)
		run := func(one *waiter) {
			one.take(t.Context())
			time.Sleep(job)
			one.release()
		}
		var crowd sync.WaitGroup
		for range callers {
			crowd.Go(func() {
				for time.Now().Before(end) {
					run(cores.newTurn())
				}
			})
		}
		for busy := cores.newTurn(); time.Now().Before(end); {
			began := time.Now()
			if run(busy); time.Since(began) > 3*callers*job {
				t.Errorf("it waited %v", time.Since(began))
			}
		}
		crowd.Wait()
	})
}

func TestBacklogsTakeTurnsAtHalfTheCoresAndPaymentsWaitForNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cores, outbox := &Cores{Count: 2}, &wire.Submit{Incarnation: 1, Ordered: true}
		add := func(h *head, m *wire.Submit, count uint64) {
			for i := range count {
				if err := h.queue.add("ada", &job{submit: m, tx: &wire.Transaction{Sequence: i}}); err != nil {
					t.Fatal(err)
				}
			}
		}
		strandWith := func(queued uint64) *head {
			h := &head{Sequencer: New(Options{Cores: cores})}
			t.Cleanup(h.task.Close)
			add(h, outbox, queued)
			return h
		}
		next := func(h *head) *job {
			h.rationBacklog()
			return h.queue.next()
		}
		first, second, quiet := strandWith(50), strandWith(50), strandWith(shortBacklog)
		if next(first) == nil || next(second) != nil {
			t.Fatal("one backlog should run, and one wait")
		}
		add(second, new(wire.Submit), 1)
		if j := next(second); j == nil || j.submit == outbox || next(quiet) == nil {
			t.Error("a payment, or a few queued writes, waited for the backlogs")
		}
		if time.Sleep(slice); next(first) != nil || next(second) == nil {
			t.Error("the backlogs didn't change places")
		}
	})
}
