package engine

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ration"
)

// watchTick is how often a running statement's deadline and context are looked at.
const watchTick = 5 * time.Millisecond

// longestLiveRun limits a run in the background that has no limit of its own, since no caller's deadline ever ends that.
const longestLiveRun = 25 * time.Second

// watchdog stops a connection that runs too long.
//
// First it asks: SQLite polls Err every thousand VM steps. But one step can take minutes (instr, replace or LIKE on
// large values, among many), so a tick later it takes away access to the module's memory. The next load or store
// panics, whatever loop it is in, and the connection is thrown away.
type watchdog struct {
	context.Context // only so that SQLite can poll Err
	stop            atomic.Bool

	// pool, unless nil, has the turns that long runs take. Only the running goroutine writes turns and polls.
	pool     *Pool
	turns    readTurns
	polls    int
	hasTurn  atomic.Bool // changed under mu, as turnDone is
	turnDone func()
	// awaitsMemory is set while the run may be waiting for that.
	awaitsMemory atomic.Bool

	mu     sync.Mutex
	memory []byte
	// window is the memory of the one that the run is using, if any.
	window    []byte
	timer     *time.Timer
	armed     bool // the timer outlives a short run, so that most runs never touch it
	armedFor  time.Duration
	caller    context.Context // nil between runs
	stopwatch stopwatch
	limit     time.Duration // 0 means none
	// ticked is for how long a run with no limit has worked. It counts ticks, since none come while the device stands still.
	ticked       time.Duration
	inBackground bool
	// outstayed says that the run was stopped because others need the memory of its claim.
	outstayed bool
	claim     *ration.Claim
}

func newWatchdog(memory []byte) *watchdog {
	return &watchdog{Context: context.Background(), memory: memory}
}

func (w *watchdog) Err() error {
	w.polls++
	if w.pool != nil && w.polls > w.turns.free && !w.hasTurn.Load() && !w.stop.Load() {
		w.awaitTurn()
	}
	if w.stop.Load() {
		return context.Canceled
	}
	return nil
}

// start and finish are called by the goroutine that runs SQLite.
func (w *watchdog) start(ctx context.Context, b Budget, claim *ration.Claim) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.caller, w.limit, w.stopwatch = ctx, cmp.Or(b.Elapsed, b.Time), stopwatch{}
	if w.ticked, w.claim = 0, claim; w.limit > 0 {
		w.stopwatch.start(b.Elapsed == 0)
	}
	if w.pool != nil {
		w.turns = w.pool.turnsFor(ctx)
		w.inBackground = ctx.Value(backgroundKey{}) != nil
	}
	switch {
	case ctx != context.Background():
		w.arm(watchTick)
	case w.limit > 0:
		w.arm(cmp.Or(b.Elapsed, watchTick)) // a sooner timer might wake another thread, for nothing
	}
}

// alsoWatch puts a window's memory under the present run, or none if it is nil.
func (w *watchdog) alsoWatch(window []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.window = window
}

// arm makes sure of a tick within a time.
func (w *watchdog) arm(wait time.Duration) {
	switch {
	case w.armed && w.armedFor <= wait:
		return
	case w.timer == nil:
		w.timer = time.AfterFunc(wait, w.tick)
	default:
		w.timer.Reset(wait)
	}
	w.armed, w.armedFor = true, wait
}

// extend raises the present run's limit on processor time, if it has one.
func (w *watchdog) extend(limit time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopwatch.workOnly {
		w.limit = max(w.limit, limit)
	}
}

// finish ends a run. If it was stopped, the module's memory must not be touched again.
func (w *watchdog) finish() (stopped bool, limit time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.caller, w.polls = nil, 0
	w.endTurn()
	w.stopwatch.stop()
	return w.stop.Load(), w.limit
}

// disarm is for when no run will follow soon. It spares the process a waking.
func (w *watchdog) disarm() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.armed = w.armed && !w.timer.Stop()
}

func (w *watchdog) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.endTurn()
	switch {
	case w.caller == nil:
		w.armed = false
		return
	case w.stop.Load():
		if freeze(w.memory); w.window != nil {
			freeze(w.window)
		}
	case w.caller.Err() != nil, w.limit > 0 && w.stopwatch.read() > w.limit:
		w.stop.Store(true)
	case w.limit == 0 && !w.inBackground && w.claim.Outstays(): // a live query would start again, and never reach its limit
		w.outstayed = true
		w.stop.Store(true)
	case w.limit == 0 && w.pool != nil && w.inBackground && !w.awaitsMemory.Load():
		if w.ticked += watchTick; w.ticked > w.pool.longestLiveRun {
			w.limit = w.pool.longestLiveRun
			w.stop.Store(true)
		}
	}
	w.timer.Reset(watchTick)
	w.armedFor = watchTick
}
