package engine

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// Go gives each busy goroutine 10 ms in turn, so behind 300 scans every step of a payment would wait for seconds. All SQL
// but a Writer's therefore needs a turn once it has proved not to be short, and there are only about as many turns as cores.
// The watchdog ends a turn at its next tick, whatever its holder is doing. So neither an endless query nor a hung disk keeps others waiting.

// Turns waits for a turn at a core, and returns the function that ends it.
type Turns func(context.Context) (done func(), err error)

// readTurns is one class of SQL's share of the cores.
type readTurns struct {
	take Turns
	// free is how often a run may poll the watchdog before it needs a turn. It does for each row, and each thousand instructions.
	free int
}

func turnsOf(cores *semaphore.Weighted) Turns {
	return func(ctx context.Context) (func(), error) { return func() { cores.Release(1) }, cores.Acquire(ctx, 1) }
}

// newReadTurns returns the turns for SQL that someone waits for.
func newReadTurns() readTurns {
	return readTurns{turnsOf(semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))), 200}
}

// RunLiveQueriesIn gives live queries turns of their own, which even a short one needs, since one commit can wake any
// number. It precedes any use.
func (p *Pool) RunLiveQueriesIn(turns Turns) { p.backgroundTurns = readTurns{take: turns} }

type backgroundKey struct{}

// InBackground marks the SQL that runs under ctx as a live query's. The caller bounds how many run at once.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// turnsFor returns the class of the SQL that runs under ctx.
func (p *Pool) turnsFor(ctx context.Context) readTurns {
	if ctx.Value(backgroundKey{}) != nil {
		return p.backgroundTurns
	}
	return p.awaitedTurns
}

// awaitTurn returns once the run has a turn, or has been told to stop. The watchdog doesn't tick meanwhile.
func (w *watchdog) awaitTurn() {
	w.disarm()
	done, err := w.turns.take(w.caller)
	if err != nil {
		w.stop.Store(true)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.turnDone = done
	w.hasTurn.Store(true)
	w.arm(watchTick)
}

func (w *watchdog) endTurn() {
	if w.hasTurn.Load() {
		w.hasTurn.Store(false)
		w.turnDone()
	}
}
