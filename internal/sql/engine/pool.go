package engine

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// maxIdle bounds the connections that wait to be used again.
	maxIdle = 2 + 254*is64Bit
	// maxIdleTime is how long one waits. Opening another takes about a millisecond.
	maxIdleTime = 3 * time.Second
	// spareAfter is how long one is kept for its own schema, so that two busy strands don't take turns to replace it.
	spareAfter = time.Second
	// maxCompared bounds the connections whose schema is compared in full with a strand's.
	maxCompared = 4
)

// Pool holds a node's connections to committed state, for all its strands. An unused Pool soon holds none,
// and runs no timer. It is safe for concurrent use.
type Pool struct {
	spareDir string
	windows  *windowPool
	lanes    lanes
	memory   *ration.Budget

	longestLiveRun time.Duration

	awaitedTurns, backgroundTurns readTurns

	mu        sync.Mutex
	idle      []*pooled   // those of transactions and trials, oldest first
	idleBytes int64       // their footprints
	resting   resting     // those of Writers
	open      int         // in use
	sweep     *time.Timer // nil unless one is due, at sweepAt
	sweepAt   time.Time
	closed    bool
}

// pooled is a connection and the state that its caches describe.
type pooled struct {
	*conn
	strand       ids.Strand
	epoch, index uint64
	provisional  bool // as its [Base] is
	writes       bool // it serves Writers, and belongs to no strand
	idleSince    time.Time
	// lent names its last spell with a Writer, and footprint is the memory that it had when it was last given back.
	lent      uint64
	footprint int64
}

// TempDir returns the folder for temporary files that may be large.
func (p *Pool) TempDir() string { return p.spareDir }

// NewPool returns an empty pool. spareDir, unless empty, takes the temporary files that don't fit in TMPDIR.
func NewPool(spareDir string) *Pool {
	p := &Pool{longestLiveRun: longestLiveRun, spareDir: spareDir, lanes: newLanes(), windows: &windowPool{spareDir: spareDir}}
	p.resting.bySchema = map[schemaName][]*list.Element{}
	p.FitMemory(0)
	p.awaitedTurns = newReadTurns()
	p.backgroundTurns = p.awaitedTurns
	return p
}

// FitMemory tells the pool how many bytes the process may have, or 0 if that is not known. It precedes any use.
func (p *Pool) FitMemory(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resting.maxBytes = cmp.Or(bytes, assumedMemory) / restingShare
	p.memory = ration.NewBudget(bytes)
}

// Close closes the idle connections, and the others as their transactions end.
func (p *Pool) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.closeIdle(func(*pooled) bool { return true })
	p.windows.close()
}

// Rest closes the idle connections of a strand's transactions.
func (p *Pool) Rest(strand ids.Strand) {
	for {
		c := p.take(false, func(c *pooled) bool { return c.strand == strand })
		if c == nil {
			return
		}
		c.close()
	}
}

// System runs fn on base with full authority. It is for reading: whatever fn writes is thrown away.
// If the schema has syntax that this SQLite lacks, fn may fail once and be called again.
func (p *Pool) System(base Base, fn func(programs.System) error) error {
	c, err := p.acquire(base, false)
	if err == nil {
		defer p.release(c)
		err = c.runSystem(fn, false)
	}
	if isUnparsedSchema(err) {
		return p.systemInLaterPages(base, fn)
	}
	return err
}

// Trial runs a program on base, throws its writes away, and returns what [Writer.Run] would.
// If readOnly, a statement that writes fails.
func (p *Pool) Trial(ctx context.Context, base Base, env programs.Env, program []byte, readOnly bool, budget Budget) Outcome {
	return p.try(ctx, base, env, program, readOnly, budget, func(*conn) {})
}

// Rehearse is a Trial that returns the pages written, so that other transactions can start from a provisional [Base]
// without waiting for this one's verdict. The pages are never sent anywhere. A change of schema gives none.
func (p *Pool) Rehearse(ctx context.Context, base Base, env programs.Env, program []byte, budget Budget) (changes pages.Changes, err error) {
	err = p.try(ctx, base, env, program, false, budget, func(c *conn) { changes = c.takeWritten() }).Err
	return changes, err
}

func (p *Pool) try(ctx context.Context, base Base, env programs.Env, program []byte, readOnly bool, budget Budget, wrote func(*conn)) Outcome {
	return aroundSetbacks(budget, func(budget Budget, known []setback) Outcome {
		return p.tryOnce(ctx, base, env, program, readOnly, budget, known, wrote)
	})
}

func (p *Pool) tryOnce(ctx context.Context, base Base, env programs.Env, program []byte, readOnly bool, budget Budget, known []setback, wrote func(*conn)) Outcome {
	if err := ctx.Err(); err != nil {
		return Outcome{Err: err}
	}
	m, err := p.newMeter(ctx, base, env, budget)
	if budget.Claim == nil {
		defer m.claim.Release()
	}
	if err != nil {
		return Outcome{Err: err, OutOfMemory: errors.Is(err, ration.ErrBusy)}
	}
	c, err := p.acquire(base, true)
	if err != nil {
		return Outcome{Err: err}
	}
	defer p.release(c)
	c.meter = m
	if budget.MaxDirtyPages == 0 {
		budget.MaxDirtyPages = maxOverlayPages
	}
	o := c.runProgram(ctx, env, program, readOnly, budget, known)
	o.UsedClock = c.world.used&programs.FlagClock != 0
	if budget.ListsInputs {
		o.Inputs = &Inputs{Tables: c.scanned, Own: c.ownRead, Personal: c.world.personal || c.ownRead != nil, Fleeting: c.world.used != 0}
	}
	c.meter.handOver(ctx, len(o.Results))
	if o.Wrote {
		wrote(c.conn)
	}
	c.file.forgetWritten()
	return o
}

// acquire returns a connection on base. The node's own reads aren't limited, so that applications can't starve them.
func (p *Pool) acquire(base Base, limited bool) (*pooled, error) {
	c, err := p.reserve(base, limited)
	if err != nil {
		return nil, err
	}
	if c != nil && !c.moveTo(base) {
		c.close()
		c = nil
	}
	if c == nil {
		if c, err = p.obtain(base.Pages, false, true); err != nil {
			p.release(nil)
			return nil, err
		}
	}
	c.strand, c.epoch, c.index, c.provisional = base.Strand, base.Epoch, base.Index, base.Provisional
	c.kept, c.watchdog.pool = base.kept, nil
	if limited {
		c.watchdog.pool = p
	}
	return c, nil
}

// obtain returns a connection on src: one that has its schema loaded, or else one that has been idle for a while,
// or else a new one. Without search, the caller knows that there is none of the first kind.
func (p *Pool) obtain(src pages.Source, writes, search bool) (*pooled, error) {
	first := pages.New()
	defer pages.Recycle(first)
	if err := (pages.Overlay{Base: src}).Read(0, first); err != nil {
		return nil, fmt.Errorf("read page 0: %w", err)
	}
	if search {
		if c := p.takeMatching(src, first, writes); c.takesUp(src, true) {
			return c, nil
		}
	}
	c := p.takeSpare(formatOf(first), writes)
	if !c.takesUp(src, false) {
		conn, err := openConn(src, p.spareDir)
		if err != nil {
			return nil, err
		}
		conn.windows = p.windows
		c = &pooled{conn: conn, writes: writes}
	}
	if writes {
		task.Locked(&p.mu, func() { p.resting.shelf.restore(c.conn) })
	}
	return c, nil
}

// takesUp is [conn.adopt] for a connection that may be nil, and that is closed if it fails.
func (c *pooled) takesUp(src pages.Source, sameSchema bool) bool {
	if c == nil {
		return false
	}
	adopted := c.adopt(src, sameSchema)
	if !adopted {
		c.close()
	}
	return adopted
}

// takeMatching takes an idle connection whose schema is that of src, if it finds one. Pages are read outside the lock.
func (p *Pool) takeMatching(src pages.Source, first *pages.Page, writes bool) *pooled {
	digest := digestOfFirst(first)
	for range maxCompared {
		c := p.take(writes, func(c *pooled) bool { return !c.schema.partial && c.schema.first == digest })
		if c == nil || c.schema.matchesRest(src) {
			return c
		}
		defer p.keep(c, c.idleSince) // not before the search is over, or it would be found again
	}
	return nil
}

// takeSpare takes a connection that may be given another schema, which costs a third of opening one.
func (p *Pool) takeSpare(f format, writes bool) *pooled {
	p.mu.Lock()
	defer p.mu.Unlock()
	if writes {
		return p.resting.takeOldest(func(c *pooled) bool { return !p.resting.hasRoom(c.footprint) && c.schema.format == f })
	}
	return p.takeLocked(func(c *pooled) bool {
		return time.Since(c.idleSince) >= spareAfter && c.schema.format == f && !c.hasLargeSchema()
	})
}

// takeResting takes a Writer's connection with a schema, if there is one.
func (p *Pool) takeResting(name schemaName) *pooled {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.resting.take(name)
}

func (p *Pool) hasResting(name schemaName) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.resting.bySchema[name]) > 0
}

// take removes the most recently used of the idle connections that suit.
func (p *Pool) take(writes bool, suits func(*pooled) bool) *pooled {
	p.mu.Lock()
	defer p.mu.Unlock()
	if writes {
		return p.resting.takeNewest(suits)
	}
	return p.takeLocked(suits)
}

func (p *Pool) takeLocked(suits func(*pooled) bool) *pooled {
	for i, c := range slices.Backward(p.idle) {
		if suits(c) {
			p.idle, p.idleBytes = slices.Delete(p.idle, i, i+1), p.idleBytes-c.footprint
			return c
		}
	}
	return nil
}

// reserve counts one more open connection, and takes the strand's most recently used one, if any.
func (p *Pool) reserve(base Base, limited bool) (*pooled, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.closed:
		return nil, kv.ErrClosed
	case limited && p.open >= MaxOpen:
		return nil, failure.New(failure.Overloaded, "%d transactions are open on this node: finish some first", p.open)
	}
	p.open++
	return p.takeLocked(func(c *pooled) bool { return c.strand == base.Strand && c.epoch == base.Epoch }), nil
}

// moveTo puts c on another state of the same history, and reports whether it could.
func (c *pooled) moveTo(base Base) bool {
	if c.index == base.Index && !c.provisional && !base.Provisional && !c.file.diverged {
		c.file.base = base.Pages
		return true
	}
	cookie := c.file.schemaCookie()
	return c.adopt(base.Pages, true) && c.file.schemaCookie() == cookie
}

// release takes back a connection whose transaction has ended, or only its reservation if c is nil.
func (p *Pool) release(c *pooled) {
	p.mu.Lock()
	p.open--
	p.mu.Unlock()
	if c != nil {
		c.kept = nil
		p.keep(c, time.Now())
	}
}

// keep makes c idle, or closes it if it is of no more use.
func (p *Pool) keep(c *pooled, since time.Time) {
	c.file.base, c.idleSince, c.meter = nil, since, meter{}
	useful := c.reusable()
	unwanted := []*pooled{c}
	p.mu.Lock()
	if useful && !p.closed {
		unwanted = p.park(c)
	}
	p.mu.Unlock()
	for _, c := range unwanted {
		c.close()
	}
}

// park adds c to the idle connections, and returns those that it displaces.
func (p *Pool) park(c *pooled) (displaced []*pooled) {
	p.sweepWithin(c.idleSince, c.patience()/2)
	if c.writes {
		return p.resting.add(c)
	}
	c.footprint = c.module.footprint()
	for p.idleBytes += c.footprint; len(p.idle) == maxIdle || len(p.idle) > 0 && p.idleBytes > p.resting.maxBytes/2; {
		displaced, p.idleBytes = append(displaced, p.idle[0]), p.idleBytes-p.idle[0].footprint
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	p.idle = append(p.idle, c)
	return displaced
}

// patience is how long c waits to be used again. A strand that has only been made or joined earns no long wait.
func (c *pooled) patience() time.Duration {
	if c.hasLargeSchema() || (c.writes && len(c.members.bySQL) > 0) {
		return maxRestTime
	}
	return maxIdleTime
}

// sweepWithin makes sure of a sweep by a time. The caller holds the lock.
func (p *Pool) sweepWithin(from time.Time, wait time.Duration) {
	at := from.Add(wait)
	if p.sweep != nil && (!at.Before(p.sweepAt) || !p.sweep.Stop()) {
		return
	}
	p.sweep, p.sweepAt = time.AfterFunc(time.Until(at), p.closeStale), at
}

func (p *Pool) closeStale() {
	p.mu.Lock()
	p.sweep = nil
	p.mu.Unlock()
	now := time.Now()
	p.closeIdle(func(c *pooled) bool {
		stale := now.Sub(c.idleSince) >= c.patience()
		if !stale {
			p.sweepWithin(now, c.patience()/2)
		}
		return stale
	})
}

// closeIdle calls unwanted with the lock held.
func (p *Pool) closeIdle(unwanted func(*pooled) bool) {
	var closing []*pooled
	p.mu.Lock()
	p.idle = slices.DeleteFunc(p.idle, func(c *pooled) bool {
		if !unwanted(c) {
			return false
		}
		closing, p.idleBytes = append(closing, c), p.idleBytes-c.footprint
		return true
	})
	for e := p.resting.byAge.Front(); e != nil; {
		next := e.Next()
		if unwanted(e.Value.(*pooled)) {
			closing = append(closing, p.resting.remove(e))
		}
		e = next
	}
	if len(closing) > 0 && p.resting.byAge.Len() == 0 {
		p.resting.shelf = shelf{}
	}
	p.mu.Unlock()
	for _, c := range closing {
		c.close()
	}
}
