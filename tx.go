package strandline

import (
	"cmp"
	"context"
	"slices"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/strand"
)

// Tx is a transaction on a private snapshot. Many can be open at once, and none blocks another.
//
// It commits only if everything that it handed to the application would be the same at its place in the
// strand's order: rows, errors, and any row count or row id that was asked for.
type Tx struct {
	strand *Strand
	// ctx is for the methods that take none.
	ctx   context.Context
	stamp Stamp
	// managed says that Update or View ends it.
	managed bool
	ended   bool
	key     string

	// A transaction is either local, on a snapshot,
	part       *part
	local      *engine.Tx
	reading    *strand.Reading
	optimistic bool
	chained    bool // even its rollback is validated
	ran        bool
	// or remote, with the statements and answers so far.
	asked   []Statement
	answers []*Result
	err     error
}

var (
	errEnded   = failure.New(ErrInvalid, "the transaction has ended")
	errManaged = failure.New(ErrInvalid, "Update and View end their own transactions: return from the function instead")
)

func (s *Strand) begin(ctx context.Context, o options) (*Tx, error) {
	t := &Tx{strand: s, ctx: context.WithoutCancel(ctx), key: o.key, optimistic: o.level() >= strand.Optimistic}
	if o.remote {
		return t, nil
	}
	t.part, t.chained = s.strand(), o.level() >= strand.Chained
	reading, err := t.part.ReadFor(ctx, o.level(), o.first)
	if err != nil {
		return nil, err
	}
	t.stamp, t.reading = stampOf(reading), reading
	if t.local, err = t.part.node.Pool().Begin(reading.Base, reading.Env, !o.readOnly); err != nil {
		reading.Release()
		return nil, err
	}
	if o.foreignKeysOff && !o.readOnly {
		if _, err := t.Run(ctx, SQL("PRAGMA foreign_keys = OFF")); err != nil {
			t.end()
			return nil, err
		}
	}
	return t, nil
}

// Stamp names the snapshot. That of a [Remote] transaction is known once it has run a statement.
func (t *Tx) Stamp() Stamp {
	return t.stamp
}

// SetKey has the effect of [Key], for a caller that learns the key only after the transaction has begun.
func (t *Tx) SetKey(key string) { t.key = key }

// Exec runs a statement. A statement that fails is undone, and the transaction goes on.
func (t *Tx) Exec(text string, args ...any) (*Result, error) {
	return t.Run(t.ctx, SQL(text, args...))
}

// Query is Exec, named for statements that return rows.
func (t *Tx) Query(text string, args ...any) (*Result, error) {
	return t.Exec(text, args...)
}

// QueryRow runs a statement for its first row.
func (t *Tx) QueryRow(text string, args ...any) Row {
	result, err := t.Exec(text, args...)
	return Row{result, err}
}

// Run is Exec with its own context.
func (t *Tx) Run(ctx context.Context, statement Statement) (*Result, error) {
	if t.ended {
		return nil, errEnded
	}
	if t.local == nil {
		return t.runRemotely(ctx, statement)
	}
	if err := t.rolledBack(); err != nil {
		return nil, err
	}
	bound, err := statement.bind()
	if err != nil {
		return nil, err
	}
	t.ran = true
	raw, err := t.local.Run(ctx, bound)
	if err != nil {
		return nil, err
	}
	result := newResult(*raw, t.stamp)
	result.tx = t
	return result, nil
}

// runRemotely asks all the statements so far again. Storage devices keep no snapshot for others, but if the
// earlier answers still stand, the whole transaction might as well have run at the new position.
func (t *Tx) runRemotely(ctx context.Context, statement Statement) (*Result, error) {
	if t.err != nil {
		return nil, t.err
	}
	asked := append(slices.Clip(t.asked), statement)
	reply, err := t.strand.readRemotely(ctx, asked)
	if err != nil {
		return nil, err
	}
	if len(reply.Results) != len(asked) || !slices.EqualFunc(t.answers, reply.Results[:len(t.answers)], sameAnswer) {
		t.err = failure.New(ErrConflict, "an earlier result of this remote transaction has changed: run it again, or send its reads as one batch")
		return nil, t.err
	}
	t.asked, t.answers, t.stamp = asked, reply.Results, reply.Stamp
	return lastResult(reply, nil)
}

// recording reports whether what the application takes from a result still has to be validated. t may be nil.
func (t *Tx) recording() bool { return t != nil && !t.ended }

// Describe prepares a statement against the transaction's schema.
func (t *Tx) Describe(text string) (Description, error) {
	if t.ended {
		return Description{}, errEnded
	}
	if t.local == nil {
		return t.strand.Describe(t.ctx, text)
	}
	d, err := t.local.Describe(text)
	return Description{Columns: columns(d.Columns), Params: d.Params, ReadOnly: d.ReadOnly, Explain: d.Explain}, err
}

// Err is the failure that ended the transaction early, if one did: OR ROLLBACK, a limit, or a cancelled statement.
func (t *Tx) Err() error {
	if t.local == nil {
		return t.err
	}
	return t.local.Err()
}

func (t *Tx) rolledBack() error {
	cause := failure.From(t.Err())
	if cause == nil {
		return nil
	}
	e := *cause
	e.Message = "an earlier error rolled the transaction back: " + e.Message
	return &e
}

// Commit ends a transaction from [Strand.Begin], whatever it returns. After [ErrConflict], begin again at once:
// Commit has already waited for the state that the next attempt needs.
// A transaction that wrote nothing returns its snapshot's position without using the network, unless it is [Optimistic].
func (t *Tx) Commit(ctx context.Context) (Position, error) {
	switch {
	case t.managed:
		return 0, errManaged
	case t.ended:
		return 0, errEnded
	}
	defer t.end()
	if failed := t.rolledBack(); failed != nil {
		return 0, cmp.Or(t.Rollback(), failed)
	}
	return positionOf(t.finish(ctx, t.local != nil && t.local.Wrote()))
}

// Rollback ends a transaction from [Strand.Begin]. It does nothing if the transaction has ended.
//
// It fails only if the transaction is [Chained]. It then waits to learn whether what the transaction saw, its errors
// included, is current. Any error, such as [ErrConflict], means that nothing may be concluded from it.
func (t *Tx) Rollback() error {
	if t.managed || t.ended {
		return nil
	}
	defer t.end()
	if !t.chained || !t.ran {
		return nil
	}
	_, err := t.finish(t.ctx, false)
	return err
}

// Discard is Rollback for a caller that makes no use of what the transaction saw. It never waits.
func (t *Tx) Discard() {
	if !t.managed {
		t.end()
	}
}

func (t *Tx) end() {
	if !t.ended && t.local != nil {
		t.local.Close()
		t.reading.Release()
	}
	t.ended = true
}

// finish validates what the transaction saw, unless that is known to be current, and commits it if write is set.
func (t *Tx) finish(ctx context.Context, write bool) (strand.Receipt, error) {
	if !write && !t.optimistic {
		return strand.Receipt{Position: t.stamp.Position}, nil
	}
	t.ended, t.reading.Key = true, t.key
	return t.part.Commit(ctx, t.reading, t.local, write)
}

func (t *Tx) view(ctx context.Context, fn func(*Tx) error) error {
	t.ctx, t.managed = ctx, true
	defer t.end()
	return fn(t)
}

// update is one attempt of [Strand.Update]. refusal is why fn's work was not to be committed; it stands only if err is nil.
func (t *Tx) update(ctx context.Context, fn func(*Tx) error) (receipt strand.Receipt, refusal, err error) {
	t.ctx, t.managed = ctx, true
	defer t.end()
	refusal = cmp.Or(fn(t), t.Err())
	switch {
	case refusal == nil:
		receipt, err = t.finish(ctx, t.local.Wrote())
	case t.ran:
		receipt, err = t.finish(ctx, false)
		receipt.Position = 0
	}
	return receipt, refusal, err
}
