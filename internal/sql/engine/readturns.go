package engine

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// Go gives each busy goroutine 10 ms in turn, so behind 300 scans every step of a payment would wait for seconds. All SQL
// but a Writer's therefore needs a turn once it has proved not to be short, and there are only about as many turns as cores.
// The watchdog ends a turn at its next tick, whatever its holder is doing. So neither an endless query nor a hung disk keeps others waiting.

// readTurns is one class of SQL's share of the cores.
type readTurns struct {
	*semaphore.Weighted
	// free is how often a run may poll the watchdog before it needs a turn. It does for each row, and each thousand instructions.
	free int
}

// newReadTurns returns the turns for SQL that someone waits for, and for live queries. One commit can wake any number of those.
func newReadTurns() (awaited, background readTurns) {
	cores := int64(runtime.GOMAXPROCS(0))
	return readTurns{semaphore.NewWeighted(cores), 200}, readTurns{semaphore.NewWeighted(max(cores/2, 1)), 20}
}

type backgroundKey struct{}

// turnsFor returns the class of the SQL that runs under ctx.
func (p *Pool) turnsFor(ctx context.Context) readTurns {
	if ctx.Value(backgroundKey{}) != nil {
		return p.backgroundTurns
	}
	return p.awaitedTurns
}

// awaitTurn returns once the run has a turn, or has been told to stop. The watchdog doesn't tick meanwhile.
func (w *watchdog) awaitTurn() {
	if !w.turns.TryAcquire(1) {
		w.disarm()
		if w.turns.Acquire(w.caller, 1) != nil {
			w.stop.Store(true)
			return
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hasTurn.Store(true)
	w.arm(watchTick)
}

func (w *watchdog) endTurn() {
	if w.hasTurn.Load() {
		w.hasTurn.Store(false)
		w.turns.Release(1)
	}
}
