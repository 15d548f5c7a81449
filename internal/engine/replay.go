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

	"github.com/strandline/strandline/internal/failure"
)

// A recorded transaction keeps its device's time if that is this close to the leader's.
const (
	MaxClockAhead  = 30 * time.Second
	MaxClockBehind = 10 * time.Minute
)

// runProgram runs a program as one transaction. If it wrote, its pages are in c.file.written.
func (c *conn) runProgram(ctx context.Context, env Env, program []byte, readOnly bool, budget Budget) (o Outcome) {
	r := &c.reader
	defer r.release()
	if err := r.open(program); err != nil {
		return Outcome{Err: err}
	}
	c.world.statement = 0
	err := c.guardWithin(ctx, budget, func() (err error) {
		if err = c.begin(r.applyTo(env), readOnly, budget); err != nil {
			return asFault(err)
		}
		c.world.own = env.Position + 1 // whatever snapshot the device had
		if o.Wrote, err = c.finishProgram(r, env.Now); !o.Wrote {
			c.rollback()
		}
		return err
	})
	if err != nil {
		return Outcome{Err: atStatement(err, c.world.statement), OutOfTime: c.timedOut, OutOfPages: c.file.outOfPages, OutOfResults: c.out.check() != nil,
			OutOfDirtyPages: c.file.outOfWritten, MathDiffers: c.world.mathDiffers}
	}
	if r.mode == modeOneShot || len(c.out.buf) > 1 {
		o.Results = bytes.Clone(c.out.buf)
	}
	c.out.reset(0)
	return o
}

// applyTo returns env with the values that the recorded transaction used.
func (h *header) applyTo(env Env) Env {
	if h.flags&flagClock != 0 {
		env.Now = h.now
	}
	if h.flags&flagSeed != 0 {
		env.Seed = h.seed
	}
	if h.flags&flagPosition != 0 {
		env.Position, env.Stale = h.position, h.stale
	}
	return env
}

// finishProgram runs the steps and decides. It leaves c.world.statement at the statement to blame, or 0.
func (c *conn) finishProgram(r *programReader, now time.Time) (committed bool, err error) {
	if err := checkClock(&r.header, now); err != nil {
		return false, err
	}
	c.keysStayOff = r.mode != modeOneShot || r.flags&flagForeignKeysOff != 0
	if r.flags&flagForeignKeysOff != 0 {
		if err := c.setForeignKeys(false); err != nil {
			return false, err
		}
	}
	if r.flags&flagRestore != 0 {
		if err := c.beginRestore(); err != nil {
			return false, err
		}
	}
	if err := c.runSteps(r); err != nil {
		return false, err
	}
	switch c.world.statement = 0; {
	case r.bad || len(r.taken) > 0:
		return false, errMalformed()
	case r.mode == modeValidate:
		return false, nil
	case r.mode == modeAbandoned || c.ended:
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

func checkClock(h *header, now time.Time) error {
	if h.flags&flagClock == 0 || !h.now.After(now.Add(MaxClockAhead)) && !h.now.Before(now.Add(-MaxClockBehind)) {
		return nil
	}
	return failure.New(failure.Conflict, "the transaction used the time %s, but the strand's time is %s: run it again, and keep it open for less than %v",
		h.now.UTC().Format(time.DateTime), now.UTC().Format(time.DateTime), MaxClockBehind)
}

func (c *conn) startResults() {
	c.out.reset(cmp.Or(c.budget.MaxResult, MaxResult))
	c.out.buf = append(c.out.buf, formatVersion)
}

// runSteps leaves in c.out the effects of the asked steps, and the results of the open steps that end the program.
func (c *conn) runSteps(r *programReader) error {
	c.startResults()
	var asked []byte
	for s, ok := r.next(); ok; s, ok = r.next() {
		var err error
		switch {
		case c.ended:
			return errAbandoned()
		case c.watchdog.Err() != nil:
			return c.watchdog.Err()
		case s.open:
			err = c.runOneShot(s)
		default:
			var e effect
			if e, err = c.replay(r, s); s.asked {
				asked = appendLateEffect(asked, e)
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

func (c *conn) runOneShot(s step) error {
	p, e, err := c.run(s.sql, s.args, false)
	if err != nil {
		return err
	}
	c.queried = c.queried || p.class == classQuery && p.result != nil && p.standIn() == ""
	return c.out.addEffect(e)
}

// replay runs a recorded statement, and checks that the application would have seen the same.
// It runs just as it did on the device, since even a savepoint shows in what an FTS5 table counts as changes.
func (c *conn) replay(r *programReader, s step) (effect, error) {
	c.out.reset(MaxResult)
	p, e, err := c.run(s.sql, s.args, true)
	if err != nil {
		return e, c.compareFailure(s, failure.From(err))
	}
	if s.failed {
		return e, c.conflict(s, "failed on the device's snapshot, but now succeeds", "Run the transaction again.")
	}
	if c.scratch = appendDigest(c.scratch[:0], c.out.buf); !s.unshown && !p.listsBytecode() && !bytes.Equal(c.scratch, s.seen) {
		advice := "Select only what you decide on (SELECT balance >= ?, not SELECT balance), or state the condition with require() in a batch."
		if p.inexact {
			advice += " Round the results of exp, ln, pow and trigonometry, whose last bit depends on the processor."
		}
		return e, c.conflict(s, "now returns different rows", advice)
	}
	for t, ok := r.nextTaking(c.world.statement); ok; t, ok = r.nextTaking(c.world.statement) {
		if err := c.compareTaking(s, t, e.inTransaction()); err != nil {
			return e, err
		}
	}
	return e, nil
}

// listsBytecode reports whether p is an EXPLAIN, but of no query plan. That shows addresses and counters of its connection.
func (p *prepared) listsBytecode() bool {
	return p.explain && len(p.result) > 0 && p.result[0].Name == "addr"
}

func (c *conn) compareTaking(s step, t taking, e effect) error {
	const forIDs = "Use a key such as uuid7(), or insert in a batch and read the id from its result."
	switch {
	case t.kind == tookCount && t.value != e.rowsAffected:
		return c.conflict(s, fmt.Sprintf("now changes %d rows, not %d", e.rowsAffected, t.value),
			"Run the transaction again, or state the condition with require() in a batch.")
	case t.kind == tookRowID && !e.inserted:
		return c.conflict(s, fmt.Sprintf("now gives no row id, not %d", t.value), forIDs)
	case t.kind == tookRowID && t.value != e.lastInsertID:
		return c.conflict(s, fmt.Sprintf("now gives row id %d, not %d", e.lastInsertID, t.value), forIDs)
	case t.kind == tookNoRowID && e.inserted:
		return c.conflict(s, fmt.Sprintf("now gives row id %d, where it gave none", e.lastInsertID), forIDs)
	}
	return nil
}

func (c *conn) compareFailure(s step, f *failure.Error) error {
	switch {
	case s.failed && f.Code != failure.TooLarge && bytes.Equal(errorDigest(f), s.seen):
		return nil
	case f.Code == failure.Forbidden || f.Code == failure.TooLarge:
		return f // running it again wouldn't help
	}
	// The application would have seen this error, and might have handled it.
	return c.conflict(s, "now fails ("+shorten(f.Message, 200)+")", "Run the transaction again, or send it as a batch, which can't conflict.")
}

func (c *conn) conflict(s step, change, advice string) error {
	sql := strings.Join(strings.Fields(shorten(string(s.sql[:min(len(s.sql), 300)]), 200)), " ")
	return failure.New(failure.Conflict, "statement %d (%s) %s. %s", c.world.statement, sql, change, advice)
}

const readersQuery = "a member that can only read can't commit or queue a query: run it as a read"

// IsReadersQuery reports whether a program was refused only because it belongs in a read.
func IsReadersQuery(err error) bool {
	return errors.Is(err, failure.Forbidden) && strings.Contains(err.Error(), readersQuery)
}
