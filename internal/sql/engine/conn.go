package engine

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

const databaseName = "strand"

// Settings of every connection. The journal is needed for savepoints, and secure_delete keeps deleted rows
// out of the pages that later members fetch. So does any analysis_limit, with which ANALYZE stores no sample rows.
const commonSettings = `PRAGMA journal_mode=TRUNCATE; PRAGMA synchronous=OFF; PRAGMA secure_delete=ON; PRAGMA temp_store=FILE;` + wholeAnalysis

// maxKeptMemory is the most that a connection may hold between transactions, beyond what it had once its schema was loaded.
// A module never gives memory back, so one that has grown past this is replaced.
const maxKeptMemory = 10 << 20

// conn is a SQLite connection over a file of pages. It runs one transaction at a time.
//
// A connection remembers much: its schema, statistics, settings and prepared statements. Rather than undo each,
// a transaction that may have changed any of them spoils the connection, which is then replaced.
type conn struct {
	db       *sqlite3.Conn
	module   module
	file     *file
	vfsName  string
	watchdog *watchdog
	world    world
	meter    meter

	members, system statementCache
	schema          schemaPages
	findings
	// outdated says that SQLite's cache may hold a named row that has been overwritten.
	outdated bool
	// builds are those of the Writer that is using the connection.
	builds []*IndexBuild
	// fence is that Writer's, while it runs a program, and behindFence says that it has one.
	fence       *fence
	behindFence bool
	// recording says that the Writer wants each transaction's rows.
	recording bool
	// followed has the tables whose rows' owners it wants.
	followed []string

	// trusted is set while the node's own SQL runs, and compiling while a statement is prepared.
	trusted   bool
	compiling *prepared
	// lastAction is what the authorizer was last asked.
	lastAction sqlite3.AuthorizerActionCode
	// mayDefineTemporary is set while the statement in hand is a temporary table's, view's or index's definition.
	mayDefineTemporary bool

	// windows lends the window in which a confined member's statement runs, and window is that while it does.
	windows *windowPool
	window  *window
	panes   map[caps.Set]*panes
	// kept replaces those while the state is a [KeptBase].
	kept *panes
	// applying is the change that such a statement has listed, while it is made.
	applying *rowChange
	// lender is set if this is a window in use. Its memory counts as that connection's.
	lender *conn
	// windowOverflowed says that the last window's stack has.
	windowOverflowed bool

	transaction
	reader  programs.Reader
	out     output
	scratch []byte

	// The node's own statements run in the middle of a member's, so they have their own buffers.
	systemArgs []byte
	systemOut  output

	// loadedMemory is what the module had when the connection had been opened.
	loadedMemory int

	locked   bool // in a Writer's exclusive mode
	spoiled  bool // replace it when the transaction ends
	dead     bool // SQLite must not be called again
	timedOut bool // which is why it is dead
}

func openConn(base pages.Source, spareDir string) (*conn, error) {
	return openConfigured(base, spareDir, (*conn).configure)
}

func openConfigured(base pages.Source, spareDir string, configure func(*conn) error) (c *conn, err error) {
	c = &conn{file: newFile(spareDir), members: newStatementCache(), system: newStatementCache(), findings: newFindings()}
	if err := c.file.attach(base); err != nil {
		return nil, err
	}
	c.vfsName = register(c.file)
	if c.db, c.module, err = openSQLite("file:"+databaseName+"?vfs="+c.vfsName, MaxMemory); err != nil {
		vfs.Unregister(c.vfsName)
		return nil, err
	}
	c.watchdog = newWatchdog(c.module.memory())
	c.file.draw, c.out.draw = c.draw, c.drawForResult
	if err := c.guard(context.Background(), func() error { return configure(c) }); err != nil {
		c.close()
		return nil, fmt.Errorf("open the database: %w", asFault(err))
	}
	c.loadedMemory = c.module.memoryUsed()
	return c, nil
}

// asFault keeps an error from being taken for a verdict on a program.
func asFault(err error) error {
	if f, ok := err.(*failure.Error); ok { //nolint:errorlint // only a bare failure is a verdict
		return errors.New(f.Message)
	}
	return err
}

// openSQLite turns the library's panic, when there is no address space left, into an error.
func openSQLite(uri string, maxMemory int64) (db *sqlite3.Conn, m module, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("start SQLite: %v", p)
		}
	}()
	if db, err = openWithoutExtensions(sqlite3.WithMaxMemory(context.Background(), maxMemory), uri); err != nil {
		return nil, m, err
	}
	if m, err = moduleOf(db); err != nil {
		return nil, m, errors.Join(err, db.Close())
	}
	m.enlargeStack()
	return db, m, nil
}

func (c *conn) configure() error {
	for limit, value := range sqliteLimits {
		c.db.Limit(limit, value)
	}
	c.db.SetInterrupt(c.watchdog)
	c.db.PreUpdateHook(func(row sqlite3.PreUpdateData) {
		if c.beforeRowChange(row); c.recording {
			c.noteTouch(&row)
		}
		if c.followed != nil {
			c.noteOwners(&row)
		}
	})
	// Defensive mode shields the schema table and FTS5's own tables. No function is unsafe in a view or trigger.
	_, defensive := c.db.Config(sqlite3.DBCONFIG_DEFENSIVE, true)
	_, trustedSchema := c.db.Config(sqlite3.DBCONFIG_TRUSTED_SCHEMA, true)
	return c.observeSchema(func() error {
		return errors.Join(defensive, trustedSchema, c.world.install(c.db, c.module), c.module.runEveryCheck(), c.module.inspectWithoutChecks(),
			c.module.beforeGrowth(c.draw),
			c.module.watchVirtualTables(func() { c.schema.partial = true }),
			c.db.CreateFunction(noteGivenID, 1, sqlite3.DIRECTONLY, c.noteGivenID), c.defineChangeFunctions(),
			c.db.Exec(commonSettings), c.db.SetAuthorizer(c.authorize))
	})
}

func (c *conn) close() {
	c.dead = true
	c.module.destroy()
	vfs.Unregister(c.vfsName)
}

// reusable reports whether another transaction may follow on c.
func (c *conn) reusable() bool {
	return !c.dead && !c.spoiled && c.module.memoryUsed() <= c.loadedMemory+maxKeptMemory && c.isClean()
}

// hasLargeSchema reports whether loading it again would take over ten milliseconds or so.
func (c *conn) hasLargeSchema() bool { return len(c.schema.rest) > 128 }

// guard runs fn, which uses SQLite, under the watchdog. Every call into SQLite is made inside it.
// Running out of time, memory or stack, and any failure of the file, kill the connection and become errors.
func (c *conn) guard(ctx context.Context, fn func() error) error {
	return c.guardWithin(ctx, Budget{}, fn)
}

func (c *conn) guardWithin(ctx context.Context, budget Budget, fn func() error) (err error) {
	if c.dead {
		return errors.New("the connection was lost after an earlier error")
	}
	c.watchdog.start(ctx, budget, c.meter.claim)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		p := recover()
		stopped, limit := c.watchdog.finish()
		switch {
		case stopped && ctx.Err() != nil:
			err = ctx.Err()
		case stopped && c.watchdog.outstayed:
			err = errOutstayed
		case stopped:
			c.timedOut = true
			err = c.explainTimeout(limit)
		case c.file.err != nil:
			err = c.file.err
		case p != nil:
			err = c.explainPanic(p)
		default:
			return
		}
		c.dead = true
	}()
	return fn()
}

func (c *conn) explainTimeout(limit time.Duration) error {
	advice := "add an index, or split it into several"
	if c.leaves != nil {
		advice = "split it into several. It changes a search index, whose secure-delete setting makes deleting and editing slow"
	}
	return failure.New(failure.TooLarge, "the transaction ran for more than %v: %s", limit, advice)
}

func (c *conn) explainPanic(p any) error {
	text := fmt.Sprint(p)
	_, fromSystem := p.(syscall.Errno) // the library panics when it is refused memory
	switch {
	case fromSystem:
		return failure.New(failure.Overloaded, "the device that ran the transaction has no memory left for it (%s)", text)
	case c.module.stackOverflowed() || c.windowOverflowed:
		return failure.New(failure.TooLarge, "the statement is nested too deeply: simplify it")
	case strings.HasSuffix(text, "out of memory"):
		return errTooMuchMemory()
	}
	return failure.New(failure.SQL, "SQLite could not run the statement: %s", text)
}

func errTooMuchMemory() error {
	return programs.ErrTooLarge("the transaction's memory", MaxMemory, "work on fewer rows at a time")
}
