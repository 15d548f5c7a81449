package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// plainFile is a connection to an ordinary SQLite file, in Strandline's dialect.
type plainFile struct {
	db    *sqlite3.Conn
	world world
}

// withFile opens path in one of SQLite's modes (ro, rw or rwc) for the length of fn.
func withFile(ctx context.Context, path, mode string, fn func(*plainFile) error) (err error) {
	if path, err = filepath.Abs(path); err != nil {
		return err
	}
	uri := url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(path), RawQuery: "mode=" + mode}
	db, m, err := openSQLite(uri.String(), MaxMemory)
	if err != nil {
		return err
	}
	defer func() {
		if p := recover(); p != nil {
			m.destroy()
			err = fmt.Errorf("SQLite gave up: %v", p)
			return
		}
		err = errors.Join(err, db.Close())
	}()
	f := &plainFile{db: db}
	env := Env{Now: time.Now()}
	rand.Read(env.Seed[:])
	f.world.enter(db, env)
	f.world.changed = true // a script has one connection throughout, as in SQLite
	db.SetInterrupt(ctx)
	if err := errors.Join(f.world.install(db, m), db.BusyTimeout(5*time.Second)); err != nil {
		return err
	}
	if err := f.exec(`PRAGMA secure_delete=ON; PRAGMA trusted_schema=ON`); err != nil {
		return err
	}
	return fn(f)
}

func (f *plainFile) exec(sql string) error { return f.world.explain(f.db.Exec(sql)) }

// query takes no arguments.
func (f *plainFile) query(sql string, _ ...any) (rows [][]any, err error) {
	stmt, _, err := f.db.Prepare(sql)
	if err != nil {
		return nil, f.world.explain(err)
	}
	for err == nil && stmt.Step() {
		row := make([]any, stmt.ColumnCount())
		rows, err = append(rows, row), stmt.Columns(row...)
	}
	return rows, f.world.explain(errors.Join(err, stmt.Err(), stmt.Close()))
}

// dropAll drops everything whose name has the prefix.
func (f *plainFile) dropAll(prefix string) error {
	objects, err := f.query(`SELECT type, name FROM sqlite_schema ORDER BY rootpage`) // virtual tables before their own
	if err != nil {
		return err
	}
	var script strings.Builder
	for _, o := range objects {
		if name := text(o[1]); hasPrefix(name, prefix) {
			fmt.Fprintf(&script, "DROP %s IF EXISTS %s;", o[0], sqlite3.QuoteIdentifier(name))
		}
	}
	return f.exec("PRAGMA foreign_keys=OFF; BEGIN;" + script.String() + "COMMIT")
}
