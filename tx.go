package strandline

import (
	"cmp"
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Tx is a transaction on a private snapshot. Many can be open at once, and none blocks another.
//
// It commits only if everything that it handed to the application would be the same at its place in the
// strand's order: rows, errors, and any row count or row id that was asked for.
type Tx struct {
	inner *txn.Tx
	// ctx is for the methods that take none.
	ctx context.Context
	// managed says that Update or View ends it, and chained that even its rollback is validated.
	managed, chained bool
	ended            bool
	// hidden counts its first statements, which carry settings and are not the caller's.
	hidden int
	// cutShort is the error of its context, if database/sql has rolled it back for that.
	cutShort error
	// unshown is set while a transaction from Begin has given no result or description, and so could take another.
	unshown *beginning
}

// beginning is how a transaction was begun.
type beginning struct {
	strand  *Strand
	manager *txn.Manager
	options options
}

var (
	errEnded   = failure.New(ErrInvalid, "the transaction has ended")
	errManaged = failure.New(ErrInvalid, "Update and View end their own transactions: return from the function instead")
)

func (s *Strand) begin(ctx context.Context, o options) (*Tx, error) {
	how := &beginning{strand: s, options: o}
	inner, err := acrossDrop(s, func(m *txn.Manager) (*txn.Tx, error) {
		how.manager = m
		return m.Begin(ctx, o.Options)
	})
	if err != nil {
		return nil, err
	}
	t := &Tx{inner: inner, ctx: context.WithoutCancel(ctx), chained: o.Freshness == txn.Chained}
	if err := t.configure(ctx, o); err != nil {
		t.end()
		return nil, err
	}
	t.unshown = how
	return t, nil
}

// runAll begins again whenever dropping the copy cuts the transaction short before it has shown anything, or says why it can't.
func (t *Tx) runAll(ctx context.Context, statements []programs.Statement) ([]*programs.Result, error) {
	how := t.unshown
	t.unshown = nil
	for {
		results, err := t.inner.RunAll(ctx, statements)
		if how == nil || !errors.Is(err, ErrSnapshotExpired) || !how.manager.Retired() {
			return results, err
		}
		next, err := how.strand.begin(ctx, how.options)
		if err != nil {
			return nil, err
		}
		t.inner.Close()
		t.inner, how = next.inner, next.unshown
	}
}

func (t *Tx) configure(ctx context.Context, o options) (err error) {
	if o.foreignKeysOff && !o.ReadOnly {
		_, err = t.Run(ctx, SQL("PRAGMA foreign_keys = OFF"))
		t.hidden++
	}
	return err
}

// manage calls fn in one transaction after another, until one has no conflict. It returns the last, which has ended.
// If fn fails, its work is not committed, and its error stands once what it saw is known to be current.
func (s *Strand) manage(ctx context.Context, o options, fn func(*Tx) error) (t *Tx, _ Position, _ error) {
	ctx = courier.WithOneSearch(ctx)
	var refusal error
	attempt := func(inner *txn.Tx) (txn.Receipt, error) {
		t = &Tx{inner: inner, ctx: ctx, managed: true}
		defer t.end()
		if refusal = t.configure(ctx, o); refusal == nil {
			refusal = fn(t)
		}
		return inner.FinishAfter(ctx, &refusal)
	}
	receipt, err := acrossDrop(s, func(m *txn.Manager) (txn.Receipt, error) {
		receipt, err := m.Retry(ctx, o.Options, attempt)
		return receipt, cmp.Or(err, refusal)
	})
	if err != nil {
		return t, 0, err
	}
	return t, receipt.Position, nil
}

// Stamp names the snapshot, which may still change before the first statement has run.
// If it is on a storage device, its position is known only then.
func (t *Tx) Stamp() Stamp { return Stamp(t.inner.Stamp()) }

// SetKey has the effect of [Key], for a caller that learns the key only after the transaction has begun.
func (t *Tx) SetKey(key string) {
	if t.inner.SetKey(key); t.unshown != nil {
		t.unshown.options.Key = key
	}
}

// Exec runs a statement. One that fails is undone, and the transaction goes on, unless its conflict clause or a
// trigger's RAISE says otherwise, as in SQLite.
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
	if err := t.usable(); err != nil {
		return nil, err
	}
	bound, err := statement.bind()
	if err != nil {
		return nil, err
	}
	raw, err := t.runAll(ctx, []programs.Statement{bound})
	if err != nil {
		return nil, t.explain(ctx, err)
	}
	return t.result(raw[0]), nil
}

// RunAll runs statements until one fails, and returns the results of those before it.
// In a transaction that runs on a storage device, they share one round trip.
func (t *Tx) RunAll(ctx context.Context, statements []Statement) ([]*Result, error) {
	if err := t.usable(); err != nil {
		return nil, err
	}
	bound, unbound := bindAll(statements)
	raw, err := t.runAll(ctx, bound)
	return lists.Map(raw, t.result), cmp.Or(t.explain(ctx, err), unbound)
}

// explain words a statement's failure. Update asks for its key when it ends, but the caller of Begin may well drop
// the error of Rollback.
func (t *Tx) explain(ctx context.Context, err error) error {
	if err = txn.Renumber(err, t.hidden); t.managed {
		return err
	}
	return t.inner.Explain(ctx, err)
}

// bindAll stops at the first statement whose arguments are unfit.
func bindAll(statements []Statement) (all []programs.Statement, _ error) {
	for _, s := range statements {
		bound, err := s.bind()
		if err != nil {
			return all, err
		}
		all = append(all, bound)
	}
	return all, nil
}

func (t *Tx) result(raw *programs.Result) *Result {
	result := newResult(raw, t.Stamp())
	result.tx = t
	return result
}

func (t *Tx) usable() error {
	if t.ended {
		return errEnded
	}
	return txn.Renumber(t.inner.RolledBack(), t.hidden)
}

// Describe prepares a statement against the transaction's schema.
func (t *Tx) Describe(text string) (Description, error) {
	if t.ended {
		return Description{}, errEnded
	}
	t.unshown = nil
	d, err := t.inner.Describe(t.ctx, text)
	return Description{Columns: columns(d.Columns), Params: d.Params, ReadOnly: d.ReadOnly, Explain: d.Explain}, err
}

// Err is the failure that ended the transaction early, if one did: OR ROLLBACK, a limit, or a cancelled statement.
func (t *Tx) Err() error { return txn.Renumber(t.inner.Err(), t.hidden) }

// Commit ends a transaction from [Strand.Begin], whatever it returns. After [ErrConflict], begin again at once.
// A transaction that wrote nothing returns its snapshot's position without using the network, unless it is [Optimistic],
// or is on a storage device and has run nothing.
func (t *Tx) Commit(ctx context.Context) (Position, error) {
	reply, err := t.CommitWith(ctx, nil)
	if err != nil {
		return 0, err
	}
	return reply.Position, nil
}

// CommitWith runs the transaction's last statements and commits it. If one of them fails, nothing is committed.
// In a transaction that runs on a storage device, they travel with the commit. An error's Statement counts only among them.
func (t *Tx) CommitWith(ctx context.Context, last []Statement) (Reply, error) {
	switch {
	case t.managed:
		return Reply{}, errManaged
	case t.ended:
		return Reply{}, errEnded
	}
	defer t.end()
	bound, unbound := bindAll(last)
	if failed := cmp.Or(t.inner.RolledBack(), unbound); failed != nil {
		return Reply{}, cmp.Or(t.Rollback(), failed)
	}
	raw, receipt, err := t.inner.FinishWith(ctx, bound)
	if err != nil {
		return Reply{Stamp: Stamp{Position: receipt.FailedAt}}, err
	}
	stamp := Stamp{Position: receipt.Position}
	return Reply{stamp, lists.Map(raw, func(r *programs.Result) *Result { return newResult(r, stamp) })}, nil
}

// Rollback ends a transaction from [Strand.Begin]. It does nothing if the transaction has ended.
//
// If the transaction is [Chained], or under contention was given a row id in advance, it waits to learn whether what it saw,
// its errors included, is current. Likewise with a [Key], to learn that no earlier attempt has an outcome.
// Any error, such as [ErrConflict], means that nothing may be concluded from it.
func (t *Tx) Rollback() error {
	if t.managed || t.ended {
		return nil
	}
	defer t.end()
	ahead := t.inner.Ahead() && !failure.BeginAgain(t.inner.Err()) // otherwise its caller has been told
	if !t.chained && !ahead || !t.inner.Ran() {
		t.inner.Close()
		return t.inner.CheckKey(t.ctx)
	}
	_, err := t.inner.Finish(t.ctx, false)
	return err
}

// Discard is Rollback for a caller that makes no use of what the transaction saw. It never waits.
func (t *Tx) Discard() {
	if !t.managed {
		t.end()
	}
}

func (t *Tx) end() {
	t.inner.Close()
	t.ended = true
}
