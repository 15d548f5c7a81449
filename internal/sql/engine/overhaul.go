package engine

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// An Overhaul commits a program that changes more pages than memory or a log entry holds, by shadow paging.
//
//  1. [Overhaul.Run] runs it on a snapshot, beside the Writer, with the changed pages in a file. A [fence] keeps the pages that it uses as they are.
//  2. [Overhaul.Copy] writes those that are in a tree to parked pages of the strand, a few at a time, where SQLite doesn't look.
//  3. [Overhaul.Switch] writes the roots and the schema, which commits it, and parks the pages that it has replaced.
//  4. [Writer.ClearParked] blanks whatever is parked. After a failure at any earlier step, that is all there is to undo.
//
// It belongs to the Writer's goroutine, except that another may call Run. The rest may not be called meanwhile, but for
// Broken, Report and End.
type Overhaul struct {
	writer *Writer
	tmp    dbfile.TempSpace
	fence  *fence
	// recorded says that the strand keeps a history, which needs the footprint.
	recorded  bool
	footprint []byte
	// ranAs is the position that the program took for its own.
	ranAs uint64
	// prepared counts the pages that the program has written so far.
	prepared atomic.Uint32

	base  *fenced
	spill *dbfile.Spill
	move
	// trunks and leaves are those that it has parked, in any run.
	trunks, leaves []uint32
}

// MayOverhaul reports whether a program is one that an [Overhaul] takes: a change of schema, or a restore.
func MayOverhaul(base pages.Source, env programs.Env, program []byte) (may bool) {
	inHeader(base, func(first *pages.Page) { may = hasPlainPages(first) })
	return may && env.Caps.Has(caps.Schema) && changesSchema(program)
}

// BeginOverhaul must wait until nothing is parked. The caller must call End, and then Close.
func (w *Writer) BeginOverhaul(tmp dbfile.TempSpace) *Overhaul {
	if w.fence != nil || w.parked.Parked > 0 {
		panic("engine: an overhaul has begun before the last was over")
	}
	w.fence = &fence{tables: map[string]bool{}, keys: map[string]columnSet{}}
	return &Overhaul{writer: w, tmp: tmp, fence: w.fence}
}

// Ready precedes each Run, whose snapshot must have all that the Writer has committed by now.
// closeAll turns every program away that writes, and not only those that write what the overhaul uses.
func (o *Overhaul) Ready(closeAll bool) {
	o.fence.reset(closeAll)
	o.recorded = o.writer.steps != nil
}

// Broken reports whether something that the program uses has changed, so that it must run again.
func (o *Overhaul) Broken() bool { return o.fence.isBroken() }

// Closed lists the tables that programs can't write meanwhile, or none if that is all of them.
func (o *Overhaul) Closed() []string {
	return slices.DeleteFunc(o.fence.closed(), func(name string) bool { return isSystem(name) || isInternal(name) })
}

// Run runs the program. Its outcome stands only if the overhaul is not Broken. The snapshot isn't needed afterwards.
func (o *Overhaul) Run(ctx context.Context, snapshot pages.Source, env programs.Env, program []byte, b Budget) Outcome {
	b.MaxDirtyPages, b.Indexes, o.ranAs = 0, nil, env.Position+1
	return aroundSetbacks(b, func(b Budget, known []setback) (out Outcome) {
		var err error
		if o.base, err = o.survey(ctx, snapshot, program); err != nil {
			return Outcome{Err: err}
		} else if err := o.Close(); err != nil {
			return Outcome{Err: err}
		}
		o.spill, o.move = o.tmp.NewSpill("the migration", o.base, o.base.count), move{}
		o.prepared.Store(0)
		err = o.inDraft(o.base, func(c *conn) error {
			// Unlike a trial, it is too long to start again, so it waits for whoever has borrowed its memory.
			c.meter, c.recording = meter{claim: b.Claim, patience: ration.Patience}, o.recorded
			out = c.runProgram(ctx, env, program, false, b, known)
			if c.complete(&out); !out.Wrote {
				return nil
			}
			if o.footprint = programs.EveryValue().EncodeWithin(MaxRecordedBytes); o.recorded {
				o.footprint = c.footprintOf(true)
			}
			o.spill.Resize(c.file.count)
			o.base.loose = nil
			return o.plan(ctx, c)
		})
		if err != nil {
			return Outcome{Err: err}
		}
		return out
	})
}

// inDraft gives fn a connection whose writes go to the file.
func (o *Overhaul) inDraft(base pages.Source, fn func(*conn) error) error {
	c, err := openConn(base, o.writer.pool.spareDir)
	if err != nil {
		return err
	}
	defer c.close()
	c.windows, c.file.overhaul, c.spoiled = o.writer.pool.windows, o, true
	// Freed pages are cleared after the switch. If SQLite did it, it would first copy them all to its journal.
	if err := c.guard(context.Background(), func() error { return c.exec("PRAGMA secure_delete=FAST; PRAGMA cache_size=" + draftCache) }); err != nil {
		return asFault(err)
	}
	return fn(c)
}

// write takes a page from SQLite.
func (o *Overhaul) write(n uint32, p []byte) error {
	page := pages.New()
	defer pages.Recycle(page)
	copy(page[:], p)
	if clearUnused(n, page); !o.spill.Has(n) {
		o.prepared.Add(1)
	}
	o.noteSource(n + 1)
	err := o.spill.Put(n, page)
	if err != nil && !failure.IsShortage(err) {
		return errScratch(err)
	}
	return err
}

// Report puts the progress in the header, where every replica finds it.
func (o *Overhaul) Report() error {
	return o.writer.beneathSQLite(func(*pages.Page) error {
		o.writer.parked.Done, o.writer.parked.Total = max(o.prepared.Load(), 1), 0
		return nil
	})
}

// End takes the fence down.
func (o *Overhaul) End() { o.writer.fence = nil }

// Close deletes the file, which may take a while.
func (o *Overhaul) Close() (err error) {
	if o.spill != nil {
		err, o.spill = o.spill.Close(), nil
	}
	return err
}

// fenced is the state on which an overhaul runs. It tells the fence of each page that is read.
type fenced struct {
	// pages is the snapshot. For the switch it is the Writer, in which all that is read is the same.
	pages pages.Source
	count uint32
	fence *fence
	free  pageSet
	// hidden are the roots of the leader's own records. Those change all the time, and look empty to an ANALYZE or a REINDEX.
	hidden []uint32
	// loose pages may change, while the program checks its foreign keys: see [conn.spareTables].
	loose    pageSet
	counters counterMerge
	// owners has the tables that a root page stands for, and definitions what the schema says of each table.
	owners      map[uint32][]string
	definitions map[string]storedDefinition
	// order lists the pages as they were first read.
	order []uint32
}

// storedDefinition is a table's rows in the schema, and the root pages in them.
type storedDefinition struct {
	text  string
	roots []uint32
}

func (c *conn) storedDefinitions() (map[string]storedDefinition, error) {
	rows, err := c.query(`SELECT tbl_name, rootpage, quote(name) || rootpage || quote(sql) FROM main.sqlite_schema ORDER BY name, type`)
	all := map[string]storedDefinition{}
	for _, row := range rows {
		table := caps.Fold(text(row[0]))
		d := all[table]
		if d.text += text(row[2]); integer(row[1]) > 0 {
			d.roots = append(d.roots, uint32(integer(row[1])))
		}
		all[table] = d
	}
	return all, err
}

func (o *Overhaul) survey(ctx context.Context, snapshot pages.Source, program []byte) (*fenced, error) {
	f := &fenced{count: snapshot.Count(), fence: o.fence, owners: map[uint32][]string{}}
	c, err := openConn(snapshot, o.writer.pool.spareDir)
	if err != nil {
		return nil, err
	}
	defer c.close()
	err = c.guard(context.Background(), func() (err error) {
		if f.definitions, err = c.storedDefinitions(); err == nil {
			f.counters, err = beginCounterMerge(c, f.definitions, program)
		}
		return err
	})
	for table, d := range f.definitions {
		names := []string{table}
		if owner := table[:max(strings.LastIndexByte(table, '_'), 0)]; f.definitions[owner].text != "" && f.definitions[owner].roots == nil {
			names = append(names, owner) // a virtual table, of which this is a part
		}
		for _, root := range d.roots {
			f.owners[root] = names
		}
		if sqltext.IsPrivate(table) && table != lostCounters && table != owedCounters {
			f.hidden = append(f.hidden, d.roots...)
		}
	}
	if err != nil {
		return nil, asFault(err)
	}
	if f.pages, err = withEmptyTrees(ctx, snapshot, f.hidden); err == nil {
		f.free, err = freeSet(f.pages, math.MaxUint32, true)
	}
	return f, err
}

func (f *fenced) Count() uint32 { return f.count }

func (f *fenced) Read(n uint32, dst *pages.Page) error {
	if err := f.use(n + 1); err != nil {
		return err
	}
	return f.pages.Read(n, dst)
}

// holds reports whether a page was in a tree. The first page counts apart.
func (f *fenced) holds(number uint32) bool {
	return 1 < number && number <= f.count && !f.free.has(number) && !slices.Contains(f.hidden, number)
}

func (f *fenced) use(number uint32) error {
	if !f.holds(number) || f.loose.has(number) || number == f.counters.root {
		return nil
	}
	first, err := f.fence.use(number, f.owners[number])
	if first {
		f.order = append(f.order, number)
	}
	return err
}

// finishDraft gives the schema the places of the trees that the program has created, and brings the file up to date with the strand.
func (o *Overhaul) finishDraft() error {
	return o.inDraft(o.spill, func(c *conn) error {
		err := c.runSystem(func(programs.System) error {
			return c.guard(context.Background(), func() error {
				_, err := c.db.Config(sqlite3.DBCONFIG_DEFENSIVE, false)
				err = cmp.Or(err, c.readyFor(true), o.mergeCounters(c), o.moveSuspects(c), c.exec("PRAGMA writable_schema = ON"))
				for _, root := range o.newRoots {
					err = cmp.Or(err, c.exec(`UPDATE main.sqlite_schema SET rootpage = ? WHERE rowid = ?`, int64(o.places[root.number]), root.row))
				}
				return err
			})
		}, true)
		o.spill.Resize(c.file.count)
		return asFault(err)
	})
}

// moveSuspects follows the roots that move, since the quarantine knows its objects by those.
func (o *Overhaul) moveSuspects(c *conn) error {
	list, err := c.suspects()
	hasMoved := func(s suspect) bool { return o.isMoved.has(uint32(s.root)) }
	var moved []suspect
	for _, s := range list {
		if hasMoved(s) {
			moved = append(moved, suspect{int64(o.places[s.root]), s.kind, s.reason})
		}
	}
	if moved == nil {
		return err
	}
	return c.replaceSuspects(hasMoved, moved...)
}

// Redate follows the switch, which took a position. The program has dated the counters that it lost by its snapshot.
func (o *Overhaul) Redate(position uint64) error {
	return o.writer.System(func(s programs.System) error {
		if rows, err := s.Query(`SELECT 1 FROM main.sqlite_schema WHERE name = ?`, lostCounters); len(rows) == 0 {
			return err
		}
		return s.Exec(`UPDATE `+lostCounters+` SET position = ? WHERE position = ?`, int64(position), int64(o.ranAs))
	})
}
