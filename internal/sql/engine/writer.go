package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// In exclusive mode SQLite neither rereads the header before a transaction nor counts commits in it,
// so most commits leave page 0 alone. The lock is taken by the next read.
const writerSettings = `PRAGMA cache_size=-4096; PRAGMA locking_mode=EXCLUSIVE; PRAGMA schema_version`

// Writer is the leader's connection. It commits programs one after another on top of a head, and hands over the
// changed pages in batches. One goroutine uses it.
type Writer struct {
	pool   *Pool
	conn   *pooled       // nil until it is next needed, after one was spoiled or given back
	batch  pages.Overlay // the head, with everything committed since the last cut
	tables map[string]struct{}
	owners Owners
	closed bool
	// schema is that of the connection that it last gave back, and lent names that spell. They are zero once another
	// connection has been taken, since that may change anything.
	schema schemaName
	lent   uint64

	parked     parking
	fence      *fence // nil unless an Overhaul is under way
	builds     []*IndexBuild
	scrubLimit uint32 // in pages, or 0
	steps      []Step // nil unless the batch is recorded
}

// NewWriter returns a Writer on head. After each [Writer.Cut], the caller makes head include those changes
// before the next call. Nothing else may change head.
func (p *Pool) NewWriter(head pages.Source) (*Writer, error) {
	w := &Writer{tables: map[string]struct{}{}, pool: p}
	w.batch.Base = head
	w.batch.Changes = pages.Changes{Count: head.Count(), Pages: map[uint32]*pages.Page{}}
	var err error
	if w.parked, err = parkingOf(head); err == nil {
		err = w.connect()
	}
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (w *Writer) connect() error {
	if w.closed {
		return errors.New("the writer is closed")
	}
	if w.conn != nil {
		w.conn.followed = w.owners.Followed
		w.conn.builds, w.conn.recording, w.conn.behindFence = w.builds, w.steps != nil, w.fence != nil
		return nil
	}
	c, err := w.borrow()
	if err != nil {
		return err
	}
	w.schema, w.lent = schemaName{}, 0
	if err := c.guard(context.Background(), c.setUpForWriter); err != nil {
		c.close()
		return asFault(err)
	}
	c.followed = w.owners.Followed
	w.conn, c.builds, c.recording, c.behindFence = c, w.builds, w.steps != nil, w.fence != nil
	return nil
}

// A quiet strand's connection forgets its pages once it has maxQuietPages, since the memory that they take is never given back.
const quietAfter, maxQuietPages = 10 * time.Millisecond, 24

// borrow returns a connection on the Writer's pages.
func (w *Writer) borrow() (*pooled, error) {
	c := w.pool.takeResting(w.schema)
	if c != nil && c.lent == w.lent && (c.file.moved <= maxQuietPages || time.Since(c.idleSince) < quietAfter) {
		c.file.base = unparked{w} // nobody has used it since, so all that it remembers is true
		return c, nil
	}
	if c.takesUp(unparked{w}, true) {
		return c, nil
	}
	// A search compares pages, and finds only what the schema's true name would have.
	return w.pool.obtain(unparked{w}, true, c != nil || w.schema == nameOfSpell(w.lent))
}

// Load gives the Writer a connection with its schema, ahead of need.
func (w *Writer) Load() error { return w.connect() }

// Run runs an untrusted program with env's authority. A failure leaves no trace.
func (w *Writer) Run(env programs.Env, program []byte, b Budget) Outcome {
	return w.RunUntil(context.Background(), env, program, b)
}

// RunUntil is Run for a caller that may give up.
func (w *Writer) RunUntil(ctx context.Context, env programs.Env, program []byte, b Budget) Outcome {
	return aroundSetbacks(b, func(b Budget, known []setback) Outcome { return w.runOnce(ctx, env, program, b, known) })
}

func (w *Writer) runOnce(ctx context.Context, env programs.Env, program []byte, b Budget, known []setback) Outcome {
	if err := w.connect(); err != nil {
		return Outcome{Err: err}
	}
	w.conn.fence, w.conn.fenced = w.fence, false
	o := w.conn.runProgram(ctx, env, program, false, b, known)
	w.conn.fence = nil
	if errors.Is(o.Err, failure.Conflict) && w.conn.graftShowed && b.Indexes != nil {
		w.settle(false)
		b.Indexes = nil
		return w.runOnce(ctx, env, program, b, known)
	}
	if w.conn.fenced || o.Wrote && w.fence.stops(w.conn.conn) { // only now has it written all its pages
		w.conn.spoiled, o = w.conn.spoiled || o.Wrote, Outcome{Err: errFenced, Fenced: true}
	}
	w.conn.complete(&o)
	w.settle(o.Wrote)
	return o
}

// complete finishes the outcome of a program that has had its place in the order.
func (c *conn) complete(o *Outcome) {
	o.Err, o.ToldTime = asShortage(o.Err), c.world.toldTime
	if o.Wrote && c.restoring {
		o.Restored = &Restored{Origin: c.restored, ReplacedVersion: int64(int32(userVersion(c.file.first[:])))}
	}
	if o.Wrote {
		if o.Undid = c.undoes; c.world.notified != nil {
			o.Notified = slices.Sorted(maps.Keys(c.world.notified))
		}
	}
}

// System runs fn as its own transaction, with full authority and no budget. An error undoes it.
func (w *Writer) System(fn func(programs.System) error) error {
	if err := w.connect(); err != nil {
		return err
	}
	err := w.conn.runSystem(fn, true)
	w.settle(err == nil)
	return err
}

// Query runs one of the node's own queries, which must not write. It costs less than [Writer.System].
func (w *Writer) Query(sql string, args ...any) (rows [][]any, _ error) {
	err := w.read(func(c *conn) (err error) {
		rows, err = c.query(sql, args...)
		return err
	})
	return rows, err
}

// read runs fn, which must not write, outside any transaction.
func (w *Writer) read(fn func(*conn) error) error {
	if err := w.connect(); err != nil {
		return err
	}
	c := w.conn.conn
	err := c.guard(context.Background(), func() error {
		if err := c.readyFor(false); err != nil {
			return err
		}
		return fn(c)
	})
	w.settle(false)
	return err
}

// LimitScrub has the steps of a scrub fail with a shortage if they would take the database past a size.
func (w *Writer) LimitScrub(maxPages uint32) { w.scrubLimit = maxPages }

// guarded is System for a step of a scrub, or of a check of the quarantine.
func (w *Writer) guarded(ctx context.Context, fn func(*conn) error) error {
	if err := w.connect(); err != nil {
		return err
	}
	c := w.conn.conn
	err := c.runSystem(func(programs.System) error {
		c.file.maxCount = w.scrubLimit
		return c.guard(ctx, func() error {
			if err := c.readyFor(true); err != nil {
				return err
			}
			return fn(c)
		})
	}, true)
	if f := c.file; err != nil && f.outOfPages && (f.maxWritten == 0 || len(f.written) < f.maxWritten) {
		err = failure.New(failure.DiskFull, "the strand's storage devices have no room for it to grow")
	}
	w.settle(err == nil)
	return err
}

// settle keeps or drops the pages of the transaction that has just ended.
func (w *Writer) settle(committed bool) {
	c, redefined := w.conn, false
	if committed && len(c.file.written) > 0 {
		cookie, version := c.file.schemaCookie(), userVersion(c.file.first[:])
		c.file.keepChangeCounter()
		w.keepEarlierPages()
		w.fence.note(c.conn)
		hidesParked := w.parked.Progress != (Progress{}) && c.file.written[0] != nil
		if c.file.moveTo(&w.batch.Changes); hidesParked {
			w.showParked(w.batch.Changes.Pages[0])
		}
		if redefined = c.file.schemaCookie() != cookie; c.schemaChanged || redefined {
			w.tables[AnyTable] = struct{}{}
		}
		for _, b := range w.builds {
			if c.schemaChanged && !c.redefines && b.cookie == cookie { // new statistics change no row
				b.cookie = c.file.schemaCookie()
			}
		}
		for _, name := range c.written {
			w.tables[name] = struct{}{}
		}
		w.keepOwners(c.conn)
		if w.steps != nil {
			w.recordRows(redefined || userVersion(c.file.first[:]) != version)
		}
	}
	if committed && w.steps != nil {
		w.recordFootprint(redefined)
	}
	if !c.reusable() {
		c.close()
		w.conn = nil
	}
}

// Size is the number of pages in the database.
func (w *Writer) Size() uint32 { return w.batch.Changes.Count }

// FreePages is how many pages the database could take without growing. If it can't be read, it has none.
func (w *Writer) FreePages() uint32 { return FreePages(&w.batch) }

// Dirty is the number of pages changed since the last Cut.
func (w *Writer) Dirty() int { return len(w.batch.Changes.Pages) }

// DirtyPages lists those pages, in order.
func (w *Writer) DirtyPages() []uint32 { return slices.Sorted(maps.Keys(w.batch.Changes.Pages)) }

// Cut hands over everything committed since the last Cut. It also names, in lower case and in order, the tables
// that may have changed. The name "*" means that the schema did.
func (w *Writer) Cut() (c pages.Changes, tables []string) {
	c, tables = w.batch.Changes, slices.Sorted(maps.Keys(w.tables))
	w.batch.Changes.Pages = make(map[uint32]*pages.Page, min(len(c.Pages), 256))
	clear(w.tables)
	c.Pack()
	return c, tables
}

// Rest lets other strands use the connection until this one next needs it. Strands with one schema then share a few
// connections, which stay in the processor's caches. The head need not be readable meanwhile.
func (w *Writer) Rest() {
	c := w.conn
	if c == nil {
		return
	}
	c.followed = nil
	c.lent, c.builds, c.recording = spells.Add(1), nil, false
	if c.schema.partial {
		c.schema.name = nameOfSpell(c.lent)
	}
	w.conn, w.schema, w.lent = nil, c.schema.name, c.lent
	c.watchdog.disarm()
	w.pool.keep(c, time.Now())
}

// spells counts the times that Writers have given connections back.
var spells atomic.Uint64

// nameOfSpell makes up a name that only one Writer knows.
func nameOfSpell(lent uint64) (name schemaName) {
	binary.BigEndian.PutUint64(name[:], lent)
	return name
}

// Warm reports whether the Writer would find its schema loaded.
func (w *Writer) Warm() bool { return w.conn != nil || w.pool.hasResting(w.schema) }

// Close gives the connection back to the pool, unless no other Writer could find it there. What hasn't been cut is lost.
func (w *Writer) Close() {
	w.closed = true
	if w.Rest(); w.lent != 0 && w.schema == nameOfSpell(w.lent) {
		if c := w.pool.takeResting(w.schema); c != nil {
			c.close()
		}
	}
}

func (c *conn) setUpForWriter() error {
	if c.schema.sized {
		return nil
	}
	c.schema.sized, c.locked = true, true
	return c.exec(writerSettings)
}
