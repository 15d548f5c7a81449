package txn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Tx is an open transaction. One goroutine at a time uses it.
type Tx struct {
	manager *Manager
	options Options
	began   time.Time
	ran     bool
	closed  bool
	// described says that its record depends on the schema.
	described bool
	// sentKey says that it has been sent as a write, with its key if it has one.
	sentKey bool

	// effects has, by statement, the writes whose row count or row id the application has yet to take.
	effects map[int]*effect
	// withheld says that it was refused one.
	withheld bool
	// committing says that it ends by sending its writes.
	committing bool

	// It runs either on a local snapshot,
	local Local
	// or on a voter.
	remote *remote

	// ending is set if it runs on a local snapshot, and its last statements are left to the leader.
	ending *programs.Proxy
}

func (t *Tx) record() *programs.Record {
	if t.remote != nil {
		return &t.remote.Record
	}
	return t.local.Record()
}

// Stamp names the state that the transaction shows. On a voter its position is known once a statement has been answered.
func (t *Tx) Stamp() Stamp {
	if t.remote != nil && t.remote.behind != nil {
		return t.remote.behind.stamp(t.options.Freshness, t.remote.position)
	}
	if t.remote != nil {
		return Stamp{Position: t.remote.position, Remote: true}
	}
	return t.local.Stamp()
}

// SetKey sets the idempotency key.
func (t *Tx) SetKey(key string) { t.options.Key = key }

// Err is the failure that ended the transaction early, if one did.
func (t *Tx) Err() error { return t.manager.explainClosing(t.record().Err()) }

// Ahead reports whether the transaction has been given a row id in advance. Then [Tx.Finish] validates even its rollback.
func (t *Tx) Ahead() bool { return t.local != nil && t.local.Ahead() }

// Ran reports whether the transaction has been given a statement.
func (t *Tx) Ran() bool { return t.ran || (t.local != nil && t.local.Ran()) }

// Tables names the tables that the statements so far have read. The transaction must be Stale.
func (t *Tx) Tables() []string { return t.local.Tables() }

// Outdated returns nil unless time alone can change what the transaction was shown. Otherwise it returns a test of
// whether time may have done so by now, which outlasts the transaction. That must be Stale or Queued.
func (t *Tx) Outdated() func() bool { return t.local.Outdated() }

// Local returns the part of the transaction that is on the device's copy, or nil if it runs on a voter.
func (t *Tx) Local() Local { return t.local }

// Run runs a statement. Its row count and row id must be taken with [Tx.RowsAffected] and [Tx.LastInsertID].
func (t *Tx) Run(ctx context.Context, s programs.Statement) (*programs.Result, error) {
	results, err := t.RunAll(ctx, []programs.Statement{s})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// RunAll runs statements until one fails, and returns the results before that. On a voter they share a round trip.
func (t *Tx) RunAll(ctx context.Context, statements []programs.Statement) (results []*programs.Result, _ error) {
	t.comeHome(ctx)
	if t.remote != nil {
		first, shown := !t.ran, t.remote.Record
		t.ran, t.remote.opening = true, first
		results, err := t.runOnVoter(ctx, statements)
		t.remote.opening = false
		if err != nil {
			err = t.fallBack(ctx, first, shown, err)
		}
		if t.remote == nil {
			return t.RunAll(ctx, statements)
		}
		for i, result := range results {
			t.track(statements[i], result)
			t.noteUnwanted(ctx, i, result)
		}
		return results, t.manager.explainClosing(err)
	}
	if t.manager.Retired() && t.manager.strand.Context().Err() != nil { // its pages may still be in memory, but it could never commit
		return nil, errCopyDropped
	}
	for i, s := range statements {
		result, err := t.local.Run(ctx, s)
		if err != nil {
			return results, t.explainLack(t.manager.explainClosing(err))
		}
		t.track(s, result) // before the next can move the transaction
		t.noteUnwanted(ctx, i, result)
		results = append(results, result)
	}
	return results, nil
}

// fallBack moves a transaction to the copy if a voter's error calls for that, and otherwise returns the error.
// A move that fails ends the transaction, since the voter has run statements whose answers were never shown.
func (t *Tx) fallBack(ctx context.Context, first bool, shown programs.Record, err error) error {
	r, begun := t.remote, first && errors.Is(err, errCopyBegun)
	switch {
	case begun && t.manager.strand.KeepsNoCopy():
		err = errCopyDropped
	case begun:
		err = t.beginOnCopy(ctx)
	case r.metLimit() && shown.Err() == nil:
		err = t.resumeOnCopy(ctx, shown)
	default:
		return err
	}
	if err != nil {
		return r.End(err)
	}
	return nil
}

func (t *Tx) runOnVoter(ctx context.Context, statements []programs.Statement) ([]*programs.Result, error) {
	if t.remote.behind != nil {
		return t.remote.runBehind(ctx, statements)
	}
	return t.remote.run(ctx, statements, t.mayDefer())
}

// mayDefer reports whether writes can be taken to succeed, since the transaction runs again if one doesn't.
// A key would keep the rejection, and refuse that second run.
func (t *Tx) mayDefer() bool {
	o := t.options
	return o.retried && !o.careful && !o.ReadOnly && o.Key == ""
}

// Describe prepares a statement against the transaction's schema.
func (t *Tx) Describe(ctx context.Context, sql string) (programs.Description, error) {
	// The record has no step that only compiles, so the commit depends on the whole schema.
	if !t.options.ReadOnly && !t.described {
		if _, err := t.Run(ctx, programs.Statement{SQL: "PRAGMA schema_version /* it has had a statement described */"}); err != nil {
			return programs.Description{}, err
		}
		t.described = true
	}
	if t.remote != nil {
		return t.remote.describe(ctx, sql)
	}
	d, err := t.local.Describe(ctx, sql)
	return d, t.explainLack(t.manager.explainClosing(err))
}

// explainLack has an error of SQL say what a result's stamp would, since "no such table" is an answer too.
func (t *Tx) explainLack(err error) error {
	if freshness := t.options.Freshness; freshness != Stale && freshness != Queued || !errors.Is(err, failure.SQL) || !t.Stamp().LacksOwnWrites {
		return err
	}
	e := *failure.From(err)
	e.Message += " (in a stale read, perhaps without this device's latest writes)"
	return &e
}

// RolledBack is Err, worded for a later statement.
func (t *Tx) RolledBack() error {
	cause := failure.From(t.Err())
	if cause == nil {
		return nil
	}
	e := *cause
	if err := t.Err(); e.Code == failure.Internal && (errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)) {
		e.Code = failure.Invalid // as for any transaction that has ended; the context's own error would leave the outcome in doubt
	}
	e.Message = "an earlier error rolled the transaction back: " + e.Message
	return &e
}

// ExplainLoss words the failure of a transaction to go on from another snapshot. If it writes, its commit would have
// met the same conflict. If it has only read, all that it saw was true, and the reader has merely lost its snapshot.
func ExplainLoss(err error, writes bool) error {
	if writes || !errors.Is(err, failure.Conflict) {
		return err
	}
	return failure.New(failure.SnapshotExpired, "the transaction's snapshot was lost, and what it has read has changed since: begin again")
}

// Close ends the transaction without a word to the leader. It may be called again.
func (t *Tx) Close() {
	t.release()
	if t.local != nil {
		t.local.Close()
	}
}

// release lets go of all but the record and the question.
func (t *Tx) release() {
	if t.closed {
		return
	}
	t.closed = true
	t.withholdEffects()
	if t.local != nil {
		t.local.Release()
	}
	if t.remote != nil {
		t.remote.close()
	}
}
