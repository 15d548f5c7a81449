package engine

import (
	"cmp"
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// window is a second SQLite, with its own memory and none of any strand's pages. A confined member's SQL runs only there.
// Its only tables are panes, one for each table or view that the member is granted. The strand's own connection, the
// host, runs only text that the engine has written.
//
// A window keeps nothing from one statement to the next, so it serves any member and strand with the same panes.
type window struct {
	*conn
	frame string
	// visit is nil between statements.
	*visit
}

// visit is the state of one statement in a window.
type visit struct {
	host    *conn
	granted *panes
	// fetched has the views that have been computed, and fetchedBytes counts those and the rows that have been set aside.
	fetched      map[fetchKey][][]any
	fetchedBytes int
	numbered     numberedRows
	listed       rowChange
	// metStrayText says that a numeric column has given a text, with which a scan may be compared as with a number.
	metStrayText bool
}

func openWindow(p *panes, spareDir string) (*window, error) {
	w := &window{frame: p.frame}
	_, err := openConfigured(pages.Empty{}, spareDir, func(c *conn) error {
		w.conn = c
		// With a first page and a lock of its own, a write to a pane has nothing to do to the file.
		errs := []error{c.configure(), c.exec("PRAGMA locking_mode=EXCLUSIVE; PRAGMA user_version=1")}
		for i, granted := range p.list {
			//nolint:staticcheck // the method that replaces it needs a later Go
			errs = append(errs, sqlite3.CreateModule(c.db, granted.name, nil, func(db *sqlite3.Conn, _, _, _ string, _ ...string) (*paneTable, error) {
				return &paneTable{w, i}, w.declare(db, w.granted.list[i])
			}))
		}
		c.spoiled = false
		return errors.Join(errs...)
	})
	return w, err
}

func (w *window) declare(db *sqlite3.Conn, p *pane) error {
	err := db.DeclareVTab(p.declaration())
	for i, column := range p.columns {
		if err == nil && column.computed {
			err = w.module.dropAffinity(db, i)
		}
	}
	return err
}

// inWindow runs fn with a window on the member's grants, under this transaction's limits of time and memory.
func (c *conn) inWindow(fn func(*window) error) error {
	granted, err := c.panesOf(c.world.env.Caps)
	if err != nil {
		return err
	}
	w, err := c.windows.take(granted)
	if err != nil {
		return err
	}
	invariant.Check(w.visit == nil && c.window == nil, "a window serves one statement at a time")
	invariant.Check(w.file.base == pages.Empty{}, "a window has none of a strand's pages")
	w.visit, w.lender, c.window = &visit{host: c, granted: granted}, c, w
	w.db.SetInterrupt(c.watchdog)
	c.watchdog.alsoWatch(w.module.memory())
	w.world.enterWindow(w.db, &c.world)
	returned := false
	defer func() {
		c.watchdog.alsoWatch(nil)
		c.windowOverflowed = !returned && w.module.stackOverflowed()
		c.file.err = cmp.Or(c.file.err, w.file.err)
		w.visit, w.lender, c.window = nil, nil, nil
		if !returned || c.watchdog.stop.Load() || c.file.err != nil || !w.reusable() {
			w.close()
			return
		}
		w.db.SetInterrupt(w.watchdog)
		c.windows.keep(w)
	}()
	err = fn(w)
	c.world.leaveWindow(&w.world)
	returned = true
	return err
}

// compileMembers compiles a confined member's statement for a run. The caller releases it.
func (w *window) compileMembers(sql []byte) (*prepared, error) {
	p, err := w.prepare(sql, w.permitRun)
	if err == nil && p.Class == sqltext.ClassChange && p.result != nil && w.granted.find(p.Table).table != nil {
		p.release()
		return nil, forbidden("RETURNING on a table needs the read capability: insert into a view, or select the row afterwards")
	}
	return p, w.explainMissing(err)
}

// explainMissing names the capability for a table that the window lacks, whether or not the strand has one.
func (w *window) explainMissing(err error) error {
	if _, name, missing := strings.Cut(errorText(err), "no such table: "); missing && errors.Is(err, failure.SQL) {
		if name = strings.TrimPrefix(name, "main."); w.host.kept != nil {
			return w.granted.errNotKept(name)
		}
		return errUnselectable(name)
	}
	return err
}

func errUnselectable(name string) *failure.Error {
	return forbidden("this needs the capability read or select:%s", failure.Shorten(name, 200))
}

// screenConfined refuses what no confined member may compile.
func screenConfined(_ *conn, s *sqltext.Shape) error {
	switch {
	case s.Class == sqltext.ClassSchema || s.Action != "" || s.Optimizes():
		return forbidden("definitions and settings need the schema capability, and temporary objects need write")
	case s.Explain:
		return forbidden("EXPLAIN needs the read capability")
	case s.Pragma != "" && s.Pragma != "table_info" && s.Pragma != "foreign_keys" && s.StandIn() == "":
		return forbidden("PRAGMA %s needs the read capability", s.Pragma)
	case s.Upsert:
		return forbidden("an upsert needs the read capability: put it in a view's trigger")
	}
	return nil
}

// permitRun precedes each run, since members share a window's statements.
func (w *window) permitRun(c *conn, s *sqltext.Shape) error {
	if err := cmp.Or(screenConfined(c, s), w.host.permit(s)); err != nil {
		return err
	}
	if s.Class == sqltext.ClassChange && w.granted.find(s.Table) == nil {
		return failure.New(failure.SQL, "the strand has no table or view %s", s.Table)
	}
	return nil
}

func (c *conn) describeConfined(sql string) (d programs.Description, _ error) {
	if own, ok := sqltext.RewrittenControl(sql); ok {
		return c.describe(own, screenConfined)
	}
	err := c.inWindow(func(w *window) (err error) {
		d, err = w.describe(sql, screenConfined)
		return w.explainMissing(err)
	})
	return d, err
}

// runConfined is [conn.run] for a confined member. The statement that it returns only describes the member's.
func (c *conn) runConfined(sql, args []byte, mayContinue bool) (p *prepared, e programs.Effect, err error) {
	if own, ok := sqltext.RewrittenControl(string(sql)); ok {
		p, _, err = c.runDirectly([]byte(own), args, mayContinue)
		return p, c.world.shown.effect(), err
	}
	c.world.statement++
	var change rowChange
	err = c.inWindow(func(w *window) error {
		compiled, err := w.compileMembers(sql)
		if err != nil {
			return err
		}
		defer compiled.release()
		p, w.listed.of = compiled.outline(), compiled
		w.world.writing, w.world.sql = p.Class == sqltext.ClassChange, p.sql
		c.world.writing, c.world.sql = w.world.writing, ""
		if err := c.beginBefore(&p.Shape); err != nil {
			return err
		}
		if err := w.execute(compiled, args, &c.out); err != nil {
			return err
		}
		change, err = w.finishChange()
		return err
	})
	if e = c.world.shown.effect(); err == nil && p.Class == sqltext.ClassChange {
		e, err = c.applyChange(&change, mayContinue)
	}
	c.ended = c.ended || errors.Is(err, failure.TooLarge)
	return p, e, err
}

// outline returns what callers need to know of a statement, without its ties to a connection.
func (p *prepared) outline() *prepared {
	if p.outlined == nil {
		p.outlined = &prepared{Shape: p.Shape, sql: p.sql, result: p.result, header: p.header, scanned: []string{AnyTable}}
	}
	return p.outlined
}

// withoutValues keeps the schema's own reasons for refusing. Some of SQLite's other messages quote a value.
func withoutValues(err error) error {
	if errors.Is(err, failure.SQL) {
		return failure.New(failure.SQL, "a view or trigger of the strand has failed; a member with the read capability is told why")
	}
	return err
}
