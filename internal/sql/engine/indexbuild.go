package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// An IndexBuild spares a program's CREATE INDEX statements their scan and sort, for which every other write would wait.
//
//  1. [Writer.BeginIndexBuild] starts to note the rows that change in those tables.
//  2. The program has its trial beside the Writer, and [IndexBuild.Keep] keeps the database that this leaves: the draft.
//  3. [IndexBuild.CatchUp] copies the noted rows from the Writer to the draft, in steps. SQLite updates the draft's indexes.
//  4. The program runs in its place. Each CREATE INDEX copies the last few rows, and then takes the draft's pages.
//
// Nothing of the index is in the strand before the program commits, so a failure at any step leaves nothing to undo.
// The index is right because, when its pages are taken, the table has the same rows in the draft as in the transaction:
// both descend from the trial's snapshot, and every row that either has changed since has been noted, copied and compared.
// Whatever casts doubt on that spoils the build, and the statement then runs in the ordinary way.
//
// It belongs to the Writer's goroutine, except that the trial's may use it in a [Budget] and then call Keep.
type IndexBuild struct {
	writer *Writer
	// cookie is the Writer's count of schema changes. Those can change rows unseen.
	cookie uint32
	tables map[string]*followedTable
	draft  *conn // nil before Keep, and once the build is spoiled
	// spoiled says that rows need no longer be noted.
	spoiled atomic.Bool
	// ownChanges counts those that the program itself has made to the tables.
	ownChanges int64
	// step is how many rows CatchUp copies at once, and behind how many were left when it last began.
	step, behind int
}

const (
	// firstCatchUp is a few milliseconds of copying rows.
	firstCatchUp = 128
	// copyCost is about how many rows SQLite indexes in the time that copying one takes.
	copyCost = 50
)

var errDraftIsSlower = errors.New("copying the program's own rows would take longer than building the index")

// BeginIndexBuild returns nil unless a program indexes a table that it can follow. The caller must close the result.
func (w *Writer) BeginIndexBuild(program []byte) (*IndexBuild, error) {
	b := &IndexBuild{writer: w, tables: map[string]*followedTable{}, step: firstCatchUp}
	for _, name := range tablesIndexedBy(program) {
		err := w.read(func(c *conn) error {
			t, err := c.followTable(name)
			if t != nil && hasPlainFormat(&c.file.first) {
				b.tables[name], b.cookie = t, c.file.schemaCookie()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(b.tables) == 0 {
		return nil, nil //nolint:nilnil // most programs need none
	}
	w.builds = append(w.builds, b)
	return b, nil
}

// hasPlainFormat reports whether text is UTF-8, and pages are plain.
func hasPlainFormat(first *pages.Page) bool {
	const encoding = 56
	return hasPlainPages(first) && word(first, encoding) == 1
}

// hasPlainPages reports whether pages have no reserved bytes and no map of their parents.
func hasPlainPages(first *pages.Page) bool {
	const reserved, autoVacuum = 20, 52
	return first[reserved] == 0 && word(first, autoVacuum) == 0
}

// tablesIndexedBy returns none if the program could replace a table or its rows without SQLite reporting each.
func tablesIndexedBy(program []byte) (names []string) {
	var r programs.Reader
	if r.Open(program) != nil || r.Flags&programs.FlagRestore != 0 {
		return nil
	}
	// A longer program is a load of data, which takes long whatever is done about its indexes.
	const maxSteps = 1000
	var alterations []string
	for range maxSteps {
		step, more := r.Next()
		if !more && slices.ContainsFunc(alterations, func(sql string) bool { return mentions(sql, names...) }) {
			return nil
		} else if !more {
			return names
		}
		switch s := sqltext.ShapeOf(string(step.SQL)); {
		case s.Subject != "":
			names = addName(names, s.Subject)
		case s.Action == "alter" && !s.AddsColumn:
			alterations = append(alterations, string(step.SQL))
		case s.Action == "drop" && s.ObjectType == "table":
			return nil
		}
	}
	return nil
}

// Keep takes the database that the trial has left, which must stay readable until Close.
func (b *IndexBuild) Keep(tried pages.Source) {
	draft, err := openConn(tried, b.writer.pool.spareDir)
	if err != nil {
		b.spoil()
		return
	}
	b.draft = draft
	// The draft only mirrors rows that have been judged elsewhere. Its one transaction is never committed.
	b.inDraft(func() error {
		_, keys := draft.db.Config(sqlite3.DBCONFIG_ENABLE_FKEY, false)
		_, triggers := draft.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false)
		return errors.Join(keys, triggers, draft.exec("PRAGMA ignore_check_constraints = ON"),
			draft.begin(programs.Env{}, false, Budget{MaxDirtyPages: maxOverlayPages}))
	})
	b.inDraft(b.checkGain)
}

// checkGain fails if the program changes much of its tables, as one does that fills a new column. It will change those rows
// again in its place, and every other write would wait while they were copied.
func (b *IndexBuild) checkGain() error {
	worth := (b.ownChanges - firstCatchUp) * copyCost
	for _, t := range b.tables {
		if worth <= 0 {
			break
		}
		counted, err := b.draft.query("SELECT count(*) FROM " + t.from)
		if err != nil {
			return err
		}
		worth -= integer(counted[0][0])
	}
	if worth > 0 {
		return errDraftIsSlower
	}
	return nil
}

// inDraft runs fn, which uses the draft, and reports whether the build is still sound.
func (b *IndexBuild) inDraft(fn func() error) bool {
	if b.draft != nil && b.draft.guard(context.Background(), fn) != nil {
		b.spoil()
	}
	return b.draft != nil
}

func (b *IndexBuild) spoil() {
	b.spoiled.Store(true)
	if b.draft != nil {
		b.draft.close()
		b.draft = nil
	}
}

// CatchUp takes one short step, and reports whether the program should now run.
func (b *IndexBuild) CatchUp() (ready bool, _ error) {
	behind := 0
	for _, t := range b.tables {
		behind += t.behind()
	}
	if b.draft == nil || behind <= b.step {
		return true, nil
	}
	if b.behind > 0 && behind >= b.behind {
		b.step *= 2 // or it would never overtake the writes
	}
	b.behind = behind
	return false, b.writer.read(func(c *conn) error {
		for _, t := range b.tables {
			if err := b.copyRows(c, t, b.step); err != nil {
				return err
			}
		}
		return nil
	})
}

// Close ends the build, which may be nil.
func (b *IndexBuild) Close() {
	if b != nil {
		b.spoil()
		b.writer.builds = slices.DeleteFunc(b.writer.builds, func(other *IndexBuild) bool { return other == b })
	}
}

// note is told of each row that the trial or the Writer is about to change, and reports whether it follows that one.
func (b *IndexBuild) note(row *sqlite3.PreUpdateData) bool {
	t := b.tables[caps.Fold(row.Table)]
	if t == nil || row.Schema != "main" || b.spoiled.Load() {
		return false
	}
	t.note(row)
	return true
}

// createIndex runs a CREATE INDEX, with the draft's pages if it can.
func (c *conn) createIndex(p *prepared, args []byte) error {
	create := func() error { return c.execute(p, args, &c.out) }
	b := c.budget.Indexes
	if b == nil || b.draft == nil || b.tables[p.Subject] == nil {
		return create()
	}
	existing, unread := c.treeNamed(p.Object)
	table, err := c.treeNamed(p.Subject)
	if err = cmp.Or(unread, err); err != nil {
		return err
	}
	if existing.root != 0 { // so the statement fails, or has nothing to do
		return create()
	}
	if err := b.copyLastRows(c, b.tables[p.Subject], table.sql); err != nil {
		return err
	}
	var drafted storedTree
	var tree looseTree
	sound := b.inDraft(func() (err error) {
		if drafted, err = b.draft.treeNamed(p.Object); err == nil {
			tree, err = b.draft.liftTree(drafted.root)
		}
		return err
	})
	if !sound {
		return create()
	}
	if err := c.withoutRows(p.Subject, table.root, create); err != nil {
		return err
	}
	made, err := c.treeNamed(p.Object)
	switch {
	case err != nil:
	case made.sql == drafted.sql:
		err = c.graft(tree, made.root)
	default: // the program goes on to replace it
		err = c.exec("REINDEX main." + sqlite3.QuoteIdentifier(p.Object))
	}
	return err
}

// storedTree is a table's or an index's row in the schema.
type storedTree struct {
	root uint32
	sql  string
}

// treeNamed returns the zero value if there is none.
func (c *conn) treeNamed(name string) (storedTree, error) {
	found, err := c.query(`SELECT rootpage, sql FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE AND rootpage > 0`, name)
	if len(found) == 0 {
		return storedTree{}, err
	}
	return storedTree{uint32(integer(found[0][0])), text(found[0][1])}, nil
}
