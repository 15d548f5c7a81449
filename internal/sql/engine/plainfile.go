package engine

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// PlainFile is a connection to an ordinary SQLite file, in Strandline's dialect.
type PlainFile struct {
	DB    *sqlite3.Conn
	world world
	// pragmasSet has those of the application's settings that a script has given a value.
	pragmasSet map[string]bool
	writer     scriptWriter
	// searchTable is the FTS5 table that a script's statement in hand creates.
	searchTable string
}

func fileURI(path, query string) (string, error) {
	path, err := filepath.Abs(path)
	uri := url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(path), RawQuery: query}
	return uri.String(), err
}

// WithFile opens path in one of SQLite's modes (ro, rw or rwc) for the length of fn.
func WithFile(ctx context.Context, path, mode string, fn func(*PlainFile) error) (err error) {
	uri, err := fileURI(path, "mode="+mode)
	if err != nil {
		return err
	}
	db, m, err := openSQLite(uri, MaxMemory)
	if err != nil {
		return err
	}
	endCharge, err := chargeFile(ctx, m)
	defer func() { err = cmp.Or(endCharge(), err) }()        // SQLite says only that it is out of memory
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // which is how the stack's guard works
	defer func() {
		if p := recover(); p != nil {
			m.destroy()
			err = fmt.Errorf("SQLite gave up: %v", p)
			return
		}
		if m.restoreStack(); err != nil && ctx.Err() != nil { // SQLite says only that it was interrupted
			err = context.Cause(ctx)
		}
		err = errors.Join(err, db.Close())
	}()
	if err != nil {
		return err
	}
	f := &PlainFile{DB: db}
	env := programs.Env{Now: time.Now()}
	rand.Read(env.Seed[:])
	f.world.enter(db, env)
	// A script has one connection throughout, so SQLite's own count of changes is always right.
	f.world.changed, f.world.counted = true, &counts{last: -1}
	db.SetInterrupt(ctx)
	// Foreign keys and double-quoted strings are as in the sqlite3 shell, for which scripts are written.
	_, inStatements := db.Config(sqlite3.DBCONFIG_DQS_DML, true)
	_, inDefinitions := db.Config(sqlite3.DBCONFIG_DQS_DDL, true)
	// The library would take any 8 reserved bytes at the end of a page for a checksum of its own.
	unchecked := db.Exec(`PRAGMA checksum_verification=OFF`)
	if err := errors.Join(inStatements, inDefinitions, unchecked, f.world.install(db, m), db.BusyTimeout(5*time.Second)); err != nil {
		return err
	}
	if err := f.Exec(`PRAGMA foreign_keys=OFF; PRAGMA secure_delete=ON; PRAGMA trusted_schema=ON`); err != nil {
		return err
	}
	return fn(f)
}

// Exec runs a script.
func (f *PlainFile) Exec(sql string) error { return f.Explain(f.DB.Exec(sql)) }

// Explain gives an error of DB's its code and its cause.
func (f *PlainFile) Explain(err error) error { return f.world.explain(err) }

// Query takes only integers as arguments.
func (f *PlainFile) Query(sql string, args ...any) (rows [][]any, err error) {
	stmt, _, err := f.DB.Prepare(sql)
	if err != nil {
		return nil, f.world.explain(err)
	}
	for i, arg := range args {
		err = errors.Join(err, stmt.BindInt64(i+1, integer(arg)))
	}
	for err == nil && stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		rows, err = append(rows, row), stmt.Columns(row...)
	}
	return rows, f.world.explain(errors.Join(err, stmt.Err(), stmt.Close()))
}

// dropAll drops everything whose name has the prefix.
func (f *PlainFile) dropAll(prefix string) error {
	objects, err := f.Query(`SELECT type, name FROM sqlite_schema ORDER BY rootpage`) // virtual tables before their own
	if err != nil {
		return err
	}
	var script strings.Builder
	for _, o := range objects {
		if name := text(o[1]); sqltext.HasPrefix(name, prefix) {
			fmt.Fprintf(&script, "DROP %s IF EXISTS %s;", o[0], sqlite3.QuoteIdentifier(name))
		}
	}
	return f.Exec("BEGIN;" + script.String() + "COMMIT")
}

// vacuumInto copies the database to a file that is empty or absent, with a strand's layout and the same row ids.
func (f *PlainFile) vacuumInto(target string) error {
	uri, err := fileURI(target, "reserve=0")
	if err != nil {
		return err
	}
	return f.Exec(`PRAGMA foreign_keys=OFF; PRAGMA page_size=4096; PRAGMA auto_vacuum=NONE; VACUUM INTO ` + sqlite3.Quote(uri))
}
