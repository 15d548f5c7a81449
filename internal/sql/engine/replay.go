package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// runProgram runs a program as one transaction. If it wrote, its pages are in c.file.written.
// known has the setbacks of its earlier runs: see [aroundSetbacks].
func (c *conn) runProgram(ctx context.Context, env programs.Env, program []byte, readOnly bool, budget Budget, known []setback) (o Outcome) {
	r := &c.reader
	defer r.Release()
	if err := r.Open(program); err != nil {
		return Outcome{Err: err}
	}
	var q *request
	if r.Mode == programs.ModeRequest {
		q = &request{c: c, r: r, known: known}
	}
	c.world.statement = 0
	err := c.guardWithin(ctx, budget, func() (err error) {
		if err = c.begin(r.ApplyTo(env), readOnly, budget); err != nil {
			return asFault(err)
		}
		if budget.Elapsed == 0 && budget.SchemaTime > 0 && !readOnly && env.Caps.Has(caps.Schema) && changesSchema(program) {
			c.watchdog.extend(budget.SchemaTime) // also for what comes before its first definition
		}
		if err := c.beginErasures(program); err != nil {
			return err
		}
		c.world.own = env.Position + 1 // whatever snapshot the device had
		if r.Flags&programs.FlagRestore != 0 {
			c.restored, _ = OriginOf(program)
		}
		if q != nil {
			o.Wrote, err = q.finish()
		} else {
			o.Wrote, err = c.finishProgram(r, env.Now)
		}
		if !o.Wrote {
			c.rollback()
		}
		return err
	})
	slow := c.erasures.slow
	if c.erasures = (erasures{}); slow != "" && ctx.Err() == nil {
		return Outcome{Err: slow}
	}
	if q != nil && q.setback != nil && !c.dead {
		return Outcome{Err: q.setback}
	}
	if err != nil {
		return Outcome{Err: failure.AtStatement(err, c.world.statement), OutOfTime: c.timedOut, OutOfPages: c.file.outOfPages, OutOfResults: c.out.check() != nil,
			OutOfDirtyPages: c.file.outOfWritten, OutOfMemory: errors.Is(c.file.err, ration.ErrBusy)}
	}
	if r.Mode == programs.ModeOneShot || len(c.out.buf) > 1 {
		o.Results = bytes.Clone(c.out.buf)
	}
	if q != nil && !o.Wrote {
		o.Err = q.rejection()
	}
	c.out.reset(0)
	return o
}

// finishProgram runs the steps and decides. It leaves c.world.statement at the statement to blame, or 0.
func (c *conn) finishProgram(r *programs.Reader, now time.Time) (committed bool, err error) {
	if err := programs.CheckHeaderClock(&r.Header, now); err != nil {
		return false, err
	}
	c.keysStayOff = r.Mode != programs.ModeOneShot || r.Flags&programs.FlagForeignKeysOff != 0
	if r.Flags&programs.FlagForeignKeysOff != 0 {
		if err := c.setForeignKeys(false); err != nil {
			return false, err
		}
	}
	if r.Flags&programs.FlagRestore != 0 {
		if err := c.beginRestore(); err != nil {
			return false, err
		}
	}
	if r.Flags&programs.FlagUndo != 0 {
		if err := c.beginUndo(r.Undoes.Position); err != nil {
			return false, err
		}
	}
	if err := c.runSteps(r); err != nil {
		return false, err
	}
	switch c.world.statement = 0; {
	case r.Bad || len(r.Taken) > 0:
		return false, programs.ErrMalformed()
	case r.Mode == programs.ModeValidate:
		return false, nil
	case r.Mode == programs.ModeAbandoned || c.ended:
		return false, errAbandoned()
	case c.readOnly:
		return false, nil
	case c.queried && !c.world.env.Caps.ChangesData():
		// Its results would be stored on every replica, and all writes would wait for it.
		return false, forbidden(readersQuery)
	}
	err = c.commit()
	return err == nil, err
}

func errAbandoned() error {
	return failure.New(failure.Rejected, "the transaction was rolled back by an earlier error")
}

func (c *conn) startResults() {
	c.out.reset(cmp.Or(c.budget.MaxResult, programs.MaxResult))
	c.out.buf = append(c.out.buf, programs.FormatVersion)
}

// runSteps leaves in c.out the effects of the asked steps, and the results of the open steps that end the program.
func (c *conn) runSteps(r *programs.Reader) error {
	c.startResults()
	var asked []byte
	for s, ok := r.Next(); ok; s, ok = r.Next() {
		var err error
		switch {
		case c.ended:
			return errAbandoned()
		case c.watchdog.Err() != nil:
			return c.watchdog.Err()
		case c.restoring && string(s.SQL) == RunParts:
			err = c.runRestoreParts(s)
		case s.Open:
			err = c.runOneShot(s)
		default:
			var e programs.Effect
			if e, err = c.replay(r, s); s.Asked {
				asked = programs.AppendLateEffect(asked, e)
			}
			c.startResults()
		}
		if err != nil {
			return err
		}
	}
	c.out.buf = slices.Insert(c.out.buf, 1, asked...)
	return c.out.check()
}

func (c *conn) runOneShot(s programs.Step) error {
	p, e, err := c.run(s.SQL, s.Args, false)
	if err != nil {
		return err
	}
	c.noteQuery(p)
	return c.out.addEffect(e)
}

// noteQuery follows a statement whose rows go back to the device.
func (c *conn) noteQuery(p *prepared) {
	c.queried = c.queried || (p.Class == sqltext.ClassQuery && p.result != nil && p.StandIn() == "")
}

// replay runs a recorded statement, and checks that the application would have seen the same.
// It runs just as it did on the device, since even a savepoint shows in what an FTS5 table counts as changes.
func (c *conn) replay(r *programs.Reader, s programs.Step) (programs.Effect, error) {
	c.out.reset(programs.MaxResult)
	p, e, err := c.run(s.SQL, s.Args, true)
	if err != nil {
		return e, c.compareFailure(s, failure.From(err))
	}
	if s.Failed {
		return e, c.conflict(s, "failed on the device's snapshot, but now succeeds", "Run the transaction again.")
	}
	if c.scratch = programs.AppendDigest(c.scratch[:0], c.out.buf); !s.Unshown && !p.listsBytecode() && !bytes.Equal(c.scratch, s.Seen) {
		advice := "Select only what you decide on (SELECT balance >= ?, not SELECT balance), or state the condition with require() in a batch."
		if p.inexact {
			advice += " Round the results of exp, ln, pow and trigonometry, whose last bit depends on the processor."
		}
		c.graftShowed = c.grafted && p.showsLayout()
		return e, c.conflict(s, "now returns different rows", advice)
	}
	for t, ok := r.NextTaking(c.world.statement); ok; t, ok = r.NextTaking(c.world.statement) {
		if err := c.compareTaking(s, t, e.InTransaction()); err != nil {
			return e, err
		}
	}
	return e, nil
}

// listsBytecode reports whether p is an EXPLAIN, but of no query plan. That shows addresses and counters of its connection.
func (p *prepared) listsBytecode() bool {
	return p.Explain && len(p.result) > 0 && p.result[0].Name == "addr"
}

func (c *conn) compareTaking(s programs.Step, t programs.Taking, e programs.Effect) error {
	const forIDs = "Use a key such as uuid7(), or insert in a batch and read the id from its result."
	switch {
	case t.Kind == programs.TookCount && t.Value != e.RowsAffected:
		return c.conflict(s, fmt.Sprintf("now changes %d rows, not %d", e.RowsAffected, t.Value),
			"Run the transaction again, or state the condition with require() in a batch.")
	case t.Kind == programs.TookRowID && !e.Inserted:
		return c.conflict(s, fmt.Sprintf("now gives no row id, not %d", t.Value), forIDs)
	case t.Kind == programs.TookRowID && t.Value != e.LastInsertID:
		return c.conflict(s, fmt.Sprintf("now gives row id %d, not %d", e.LastInsertID, t.Value), forIDs)
	case t.Kind == programs.TookNoRowID && e.Inserted:
		return c.conflict(s, fmt.Sprintf("now gives row id %d, where it gave none", e.LastInsertID), forIDs)
	}
	return nil
}

func (c *conn) compareFailure(s programs.Step, f *failure.Error) error {
	switch {
	case s.Failed && f.Code != failure.TooLarge && bytes.Equal(programs.ErrorDigest(f), s.Seen):
		return nil
	case f.Code == failure.Forbidden || f.Code == failure.TooLarge:
		return f // running it again wouldn't help
	}
	// The application would have seen this error, and might have handled it.
	return c.conflict(s, "now fails ("+failure.Shorten(f.Message, 200)+")", "Run the transaction again, or send it as a batch, which can't conflict.")
}

func (c *conn) conflict(s programs.Step, change, advice string) error {
	sql := strings.Join(strings.Fields(failure.Shorten(string(s.SQL[:min(len(s.SQL), 300)]), 200)), " ")
	return failure.New(failure.Conflict, "statement %d (%s) %s. %s", c.world.statement, sql, change, advice)
}

const readersQuery = "a member that can only read can't commit or queue a query: run it as a read"

// IsReadersQuery reports whether a program was refused only because it belongs in a read.
func IsReadersQuery(err error) bool {
	return errors.Is(err, failure.Forbidden) && strings.Contains(err.Error(), readersQuery)
}
