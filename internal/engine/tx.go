package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/failure"
)

// Tx is a transaction on a snapshot. Its writes go to a private overlay, and are only ever committed by sending its
// [Tx.Program] to the leader. One goroutine at a time uses it.
type Tx struct {
	Record
	pool *Pool
	conn *pooled // nil once closed
	args []byte
	ran  []*prepared // to name the tables read
	last *prepared   // the latest that compiled
	// replayed has the effect of each statement that [Pool.Resume] ran again.
	replayed []effect
}

// maxRan bounds the statements that a Tx remembers for [Tx.Tables].
const maxRan = 64

var errClosed = failure.New(failure.Invalid, "the transaction has ended")

// Begin starts a transaction on base, whose pages must stay readable until [Tx.Close].
// Only a writable transaction keeps a record.
func (p *Pool) Begin(base Base, env Env, writable bool) (*Tx, error) {
	c, err := p.acquire(base, true)
	if err != nil {
		return nil, err
	}
	if env.Now.IsZero() {
		env.Now = time.Now()
	}
	err = c.guard(context.Background(), func() error {
		budget := Budget{MaxDirtyPages: maxOverlayPages}
		if writable {
			return c.begin(env, false, budget)
		}
		c.beginReading(env, budget)
		return nil
	})
	if err != nil {
		c.spoiled = true
		p.release(c)
		return nil, err
	}
	c.keysStayOff = true
	h := header{now: env.Now, seed: env.Seed, position: env.Position, stale: env.Stale}
	return &Tx{pool: p, conn: c, Record: Record{writable: writable, header: h}}, nil
}

// Run runs one statement, and records its rows or its error as seen. After a failed statement the transaction
// goes on, as in SQLite, unless [Tx.Err] says otherwise.
func (t *Tx) Run(ctx context.Context, s Statement) (*Result, error) {
	if err := t.usable(ctx); err != nil {
		return nil, err
	}
	c := t.conn
	var err error
	if t.args, err = appendArgs(reuse(t.args), s.Args, s.Named); err == nil {
		err = t.record.checkRoom(s.SQL, t.args, len(t.takings)*maxTakingSize)
	}
	if err != nil {
		return nil, t.Unfit(atStatement(err, c.world.statement+1)) // nothing ran, and the data had no part in it
	}
	var p *prepared
	var e effect
	c.scratch = append(reuse(c.scratch), s.SQL...)
	c.out.reset(MaxResult)
	err = c.guard(ctx, func() (err error) {
		p, e, err = c.run(c.scratch, t.args, true)
		return err
	})
	t.header.flags, t.statements = c.world.used, c.world.statement
	if err != nil {
		return nil, t.failed(s.SQL, p, err)
	}
	t.remember(p)
	if t.writable {
		t.record.add(s.SQL, t.args)
		t.record.addSeen(appendDigest(c.scratch[:0], c.out.buf), false)
	}
	d := decoder{rest: c.out.buf[len(p.header):]}
	rows := d.rows(len(p.result))
	t.noteRows(c.world.statement, p.result, rows)
	result := &Result{Statement: c.world.statement, Columns: slices.Clone(p.result), Rows: rows}
	e.applyTo(result)
	return result, nil
}

func (t *Tx) usable(ctx context.Context) error {
	switch {
	case t.conn == nil:
		return errClosed
	case t.err != nil:
		return t.err
	}
	return ctx.Err()
}

// failed records an error that a replay can repeat. Any other ends the transaction.
func (t *Tx) failed(sql string, p *prepared, err error) error {
	c := t.conn
	if p != nil {
		t.remember(p)
	}
	if t.writable && !c.dead && !errors.Is(err, failure.TooLarge) {
		t.record.add(sql, t.args)
		t.record.addSeen(errorDigest(failure.From(err)), true)
	}
	if err = atStatement(err, c.world.statement); c.dead || c.ended {
		t.err = err
	}
	return err
}

func (t *Tx) remember(p *prepared) {
	t.last, t.wrote = p, t.wrote || p.class != classQuery
	if len(t.ran) <= maxRan && !slices.Contains(t.ran, p) {
		t.ran = append(t.ran, p)
	}
}

// Describe compiles a statement without running it. That alone can take minutes.
func (t *Tx) Describe(ctx context.Context, sql string, budget Budget) (d Description, err error) {
	if err := t.usable(ctx); err != nil {
		return d, err
	}
	if kind := Classify(sql); kind != Other {
		return Description{ReadOnly: kind != ForeignKeysOff}, nil
	}
	if s := shapeOf(sql); s.pragma != "" && s.class == classSchema {
		return d, nil // compiling it would set it
	}
	c := t.conn
	err = c.guardWithin(ctx, budget, func() error {
		c.world.refusal = nil
		p, err := c.prepare([]byte(sql), func(c *conn, _ *shape) error { return c.permit(&shape{}) })
		if err != nil {
			return err
		}
		d = Description{Columns: slices.Clone(p.result), ReadOnly: p.class == classQuery, Explain: p.explain}
		for i := range p.params {
			d.Params = append(d.Params, p.stmt.BindName(i+1))
		}
		p.release()
		return nil
	})
	if c.dead {
		t.err = err
	}
	return d, err
}

// Tables names, in lower case and in order, the tables that the statements so far have read. It is for live queries,
// and must come before Close. The name "*" means that they can't be listed, so that any change may matter.
func (t *Tx) Tables() (names []string) {
	anything := []string{AnyTable}
	if t.conn == nil || len(t.ran) > maxRan || t.UsedPosition() {
		return anything
	}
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
	c := t.conn
	if c == nil {
		return
	}
	t.conn, t.ran, t.last = nil, nil, nil
	if !c.dead {
		_ = c.guard(context.Background(), func() error { c.rollback(); return nil }) // a failure marks c dead
	}
	c.out.reset(0)
	t.pool.release(c)
}
