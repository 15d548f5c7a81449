package engine

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// system implements [System] on a connection whose transaction is open.
type system struct{ c *conn }

func (s system) Exec(sql string, args ...any) error {
	return s.c.guard(context.Background(), func() error {
		if err := s.c.readyFor(true); err != nil {
			return err
		}
		return s.c.exec(sql, args...)
	})
}

func (s system) Insert(sql string, args ...any) (id int64, err error) {
	if err = s.Exec(sql, args...); err == nil {
		err = s.c.guard(context.Background(), func() error {
			id = s.c.db.LastInsertRowID()
			return nil
		})
	}
	return id, err
}

func (s system) Query(sql string, args ...any) (rows [][]any, err error) {
	err = s.c.guard(context.Background(), func() (err error) {
		if err := s.c.readyFor(!strings.HasPrefix(sql, "SELECT ") || strings.Contains(sql, ";")); err != nil {
			return err
		}
		rows, err = s.c.query(sql, args...)
		return err
	})
	return rows, err
}

// readyFor precedes the node's own SQL. SQLite is told of the transaction only once that may write.
func (c *conn) readyFor(writing bool) error {
	if c.outdated {
		if err := c.forgetPages(); err != nil {
			return err
		}
	}
	if !writing || !c.unbegun {
		return nil
	}
	c.unbegun = false
	return asFault(c.exec("BEGIN"))
}

// exec runs the node's own SQL, with full authority. Without arguments it may be a script.
func (c *conn) exec(sql string, args ...any) error {
	_, err := c.runTrusted(sql, args)
	return err
}

// query is like exec, and returns the last statement's rows.
func (c *conn) query(sql string, args ...any) ([][]any, error) {
	p, err := c.runTrusted(sql, args)
	if err != nil {
		return nil, err
	}
	d := programs.Decoder{Rest: c.systemOut.buf[len(p.header):]}
	return d.Rows(len(p.result)), nil
}

func (c *conn) runTrusted(sql string, args []any) (p *prepared, err error) {
	if c.systemArgs, err = programs.AppendArgs(reuse(c.systemArgs), args, nil); err != nil {
		return nil, err
	}
	c.trusted = true
	defer func() { c.trusted = false }()
	for more := true; more; more = sqltext.Classify(sql) != sqltext.Empty {
		if p, sql, err = c.prepareTrusted(sql); err != nil {
			return nil, err
		}
		c.noteWrites(p)
		c.systemOut.reset(math.MaxInt32)
		err = c.execute(p, c.systemArgs, &c.systemOut)
		if p.release(); err != nil || sql == "" {
			break
		}
	}
	return p, err
}

func (c *conn) prepareTrusted(sql string) (p *prepared, tail string, err error) {
	if p = c.system.touch(c.system.bySQL[sql]); p != nil {
		return p, "", nil
	}
	p = &prepared{sql: sql, text: sql, Shape: sqltext.ShapeOf(sql[:sqltext.CutStatement(sql).End])}
	if p.Class == sqltext.ClassSchema {
		c.spoiled = true
		c.system.clear()
	}
	if tail, err = c.compile(p, &c.system); err == nil && sqltext.Classify(tail) == sqltext.Empty {
		c.system.add(p)
	}
	return p, tail, err
}

// runSystem runs fn in a transaction. Once the connection has failed, so does the transaction, whatever fn returns.
func (c *conn) runSystem(fn func(programs.System) error, commit bool) error {
	ctx := context.Background()
	err := c.guard(ctx, func() error {
		c.enter(programs.Env{Now: time.Now()}, !commit, Budget{})
		c.unbegun = true // it may only read
		return nil
	})
	if err == nil {
		err = fn(system{c})
	}
	if c.file.err != nil {
		return c.file.err
	}
	if err == nil && c.unbegun && !c.dead {
		return nil
	}
	ended := c.guard(ctx, func() (failed error) {
		if commit && err == nil {
			if failed = c.commit(); failed == nil {
				return nil
			}
		}
		c.rollback()
		return failed
	})
	if err != nil {
		return err
	}
	return ended
}
