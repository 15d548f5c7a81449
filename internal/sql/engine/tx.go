package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Tx is a transaction on a snapshot. Its writes go to a private overlay, and are only ever committed by sending its
// [Tx.Program] to the leader. One goroutine at a time uses it.
type Tx struct {
	programs.Record
	pool   *Pool
	source awaitedPages
	conn   *pooled // nil once closed
	args   []byte
	ran    []*prepared // to name the tables read
	last   *prepared   // the latest that compiled
	// replayed has the effect of each statement that [Pool.Resume] ran again.
	replayed []programs.Effect

	// meter and size are as the last statement left them.
	meter meter
	size  int64
	evict func()
	revival
}

// maxRan bounds the statements that a Tx remembers for [Tx.Tables].
const maxRan = 64

var errClosed = failure.New(failure.Invalid, "the transaction has ended")

// Begin starts a transaction on base, whose pages must stay readable until [Tx.Close].
// Only a writable transaction keeps a record.
func (p *Pool) Begin(base Base, env programs.Env, writable bool) (*Tx, error) {
	return p.BeginUntil(context.Background(), base, env, writable)
}

// BeginUntil is Begin for a caller that may give up waiting for memory.
func (p *Pool) BeginUntil(ctx context.Context, base Base, env programs.Env, writable bool) (*Tx, error) {
	if env.Now.IsZero() {
		env.Now = time.Now()
	}
	t := &Tx{pool: p, Record: programs.NewRecord(env, writable), source: awaitedPages{base.Pages, ctx}}
	base.Pages = &t.source
	t.base, t.env = base, env
	if err := t.connect(ctx); err != nil {
		return nil, err
	}
	t.rest()
	return t, nil
}

// connect begins SQLite's transaction, and leaves it awake.
func (t *Tx) connect(ctx context.Context) (err error) {
	p, base, env := t.pool, t.base, t.env
	m, err := p.newMeter(ctx, base, env, Budget{})
	defer func() {
		if err != nil {
			m.claim.Release()
		}
	}()
	if err != nil {
		return err
	}
	c, err := p.acquire(base, true)
	if err != nil {
		return err
	}
	err = c.guard(context.Background(), func() error {
		budget := Budget{MaxDirtyPages: maxOverlayPages, ProvesSuspects: true}
		if t.Writable() {
			return c.begin(env, false, budget)
		}
		c.beginReading(env, budget)
		return nil
	})
	if err != nil {
		c.spoiled = true
		p.release(c)
		return err
	}
	c.keysStayOff = true
	t.conn = c
	c.meter, t.evict = m, func() {
		c.spoiled = true
		c.file.forgetWritten()
		p.release(c)
	}
	return nil
}

// rest leaves the connection to the pool, which takes it if the transaction stays idle while others lack memory.
func (t *Tx) rest() {
	c := t.conn
	c.out.reset(0)
	t.size = c.held()
	t.note(c.conn)
	t.meter, c.meter = c.meter, meter{}
	t.meter.claimed = min(t.meter.claimed, inSteps(t.size))
	t.meter.claim.Idle(t.meter.claimed, t.evict)
}

// wake precedes each use of the connection, and rest follows unless it fails.
func (t *Tx) wake(ctx context.Context) error {
	t.source.caller = ctx //nolint:fatcontext // it replaces the last caller's
	if t.conn != nil && !t.meter.claim.Resume() {
		t.conn, t.ran, t.last, t.evict, t.evicted, t.forgotRan = nil, nil, nil, nil, true, true
	}
	switch {
	case t.evicted:
		return errEvicted
	case t.conn == nil:
		return errClosed
	}
	t.meter.patience = patienceOf(ctx)
	t.conn.meter = t.meter
	return nil
}

// Run runs one statement, and records its rows or its error as seen. After a failed statement the transaction
// goes on, as in SQLite, unless [Tx.Err] says otherwise.
func (t *Tx) Run(ctx context.Context, s programs.Statement) (*programs.Result, error) {
	if err := t.use(ctx); err != nil {
		return nil, err
	}
	defer t.rest()
	c := t.conn
	var err error
	if t.args, err = t.EncodeArgs(reuse(t.args), s); err != nil {
		return nil, t.Unfit(failure.AtStatement(err, c.world.statement+1)) // nothing ran, and the data had no part in it
	}
	var p *prepared
	var e programs.Effect
	c.scratch = append(reuse(c.scratch), s.SQL...)
	c.out.reset(programs.MaxResult)
	err = c.guard(ctx, func() (err error) {
		p, e, err = c.run(c.scratch, t.args, true)
		t.NoteReach(c.reachOf(p))
		return err
	})
	t.NoteUse(c.world.used)
	t.NoteRun(c.world.statement)
	if err != nil {
		return nil, t.failed(s.SQL, p, err)
	}
	t.remember(p)
	if t.Writable() || p.Kind != sqltext.Other || p.Pragma != "" { // a reader would have to run no others again
		t.AddStep(s.SQL, t.args, programs.AppendDigest(c.scratch[:0], c.out.buf), false)
	}
	d := programs.Decoder{Rest: c.out.buf[len(p.header):]}
	rows := d.Rows(len(p.result))
	t.NoteRows(c.world.statement, p.result, rows)
	result := &programs.Result{Statement: c.world.statement, Columns: slices.Clone(p.result), Rows: rows}
	e.ApplyTo(result)
	c.meter.handOver(ctx, c.out.size())
	return result, nil
}

// use is wake for a statement.
func (t *Tx) use(ctx context.Context) error {
	switch {
	case t.conn == nil && !t.evicted:
		return errClosed
	case t.Err() != nil:
		return t.Err()
	case ctx.Err() != nil:
		return ctx.Err()
	}
	err := t.wake(ctx)
	if t.evicted {
		err = t.revive(ctx)
	}
	if err != nil {
		return t.End(err)
	}
	return nil
}

// failed records an error that a replay can repeat. Any other ends the transaction.
func (t *Tx) failed(sql string, p *prepared, err error) error {
	c := t.conn
	if p != nil {
		t.remember(p)
	}
	if t.Writable() && !c.dead && !errors.Is(err, failure.TooLarge) {
		t.AddStep(sql, t.args, programs.ErrorDigest(failure.From(err)), true)
	}
	if err = failure.AtStatement(err, c.world.statement); c.dead || c.ended {
		_ = t.End(err)
	}
	return err
}

func (t *Tx) remember(p *prepared) {
	t.last = p
	if len(t.ran) <= maxRan && !slices.Contains(t.ran, p) {
		t.ran = append(t.ran, p)
	}
}

// Describe compiles a statement without running it. That alone can take minutes.
func (t *Tx) Describe(ctx context.Context, sql string, budget Budget) (d programs.Description, err error) {
	if err := t.use(ctx); err != nil {
		return d, err
	}
	defer t.rest()
	if kind := sqltext.Classify(sql); kind != sqltext.Other {
		return programs.Description{ReadOnly: kind != sqltext.ForeignKeysOff}, nil
	}
	if s := sqltext.ShapeOf(sql); s.Pragma != "" && s.Class == sqltext.ClassSchema {
		return d, nil // compiling it would set it
	}
	c := t.conn
	err = c.guardWithin(ctx, budget, func() error {
		c.world.refusal = nil
		if c.world.env.Caps.Confined() {
			d, err = c.describeConfined(sql)
			return err
		}
		d, err = c.describe(sql, func(c *conn, _ *sqltext.Shape) error { return c.permit(&sqltext.Shape{}) })
		return err
	})
	if c.dead {
		_ = t.End(err)
	}
	return d, err
}

func (c *conn) describe(sql string, allow func(*conn, *sqltext.Shape) error) (d programs.Description, _ error) {
	p, err := c.prepare([]byte(sql), allow)
	if err != nil {
		return d, err
	}
	defer p.release()
	d = programs.Description{Columns: slices.Clone(p.result), ReadOnly: p.Class == sqltext.ClassQuery, Explain: p.Explain}
	for i := range p.params {
		d.Params = append(d.Params, p.stmt.BindName(i+1))
	}
	return d, nil
}

// Tables names, in lower case and in order, the tables that the statements so far have read. It is for live queries,
// and must come before Close. The name "*" means that they can't be listed, so that any change may matter.
func (t *Tx) Tables() (names []string) {
	anything := []string{AnyTable}
	if len(t.ran) > maxRan || t.forgotRan || t.UsedPosition() || t.wake(context.Background()) != nil {
		return anything
	}
	defer t.rest()
	t.conn.meter.patience = 0
	err := t.conn.guard(context.Background(), func() error {
		for _, p := range t.ran {
			scanned, err := t.conn.tablesScanned(p)
			if err != nil {
				return err
			}
			names = append(append(names, p.reads...), scanned...)
		}
		return nil
	})
	if err != nil || slices.Contains(names, AnyTable) {
		return anything
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Close throws the overlay away and frees the connection. It may be called again.
func (t *Tx) Close() {
	awake := t.wake(context.Background()) == nil
	if t.revival = (revival{}); !awake {
		return
	}
	defer t.meter.claim.Release()
	c := t.conn
	t.conn, t.ran, t.last, t.evict, c.meter = nil, nil, nil, nil, meter{}
	if !c.dead {
		_ = c.guard(context.Background(), func() error { c.rollback(); return nil }) // a failure marks c dead
	}
	c.out.reset(0)
	t.pool.release(c)
}
