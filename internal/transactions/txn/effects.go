package txn

import (
	"context"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A write's row count and row id are its effect. While the transaction is open, taking one makes the commit depend on it.
// One that is first taken after the commit is the leader's. If there is neither, it is an error.

// effect is a write's result, for as long as the application has yet to take some of its effect.
type effect struct {
	*programs.Result
	countLeft, idLeft bool
	// unknown is why what is left can't be told.
	unknown error
}

var (
	errNotCommitted = failure.New(failure.Invalid, "the transaction is not known to have committed, so the statement has no row count or row id")
	errEffectsLost  = failure.New(failure.Invalid, "the transaction committed, but its row counts and row ids are no longer known: read them before the commit")
)

// track notes a statement's result, if it can have an effect.
func (t *Tx) track(s programs.Statement, r *programs.Result) {
	if count, rowID := sqltext.HasEffect(s.SQL); count {
		t.effects[r.Statement] = &effect{Result: r, countLeft: true, idLeft: rowID}
	}
}

// RowsAffected returns a result's row count.
func (t *Tx) RowsAffected(ctx context.Context, r *programs.Result) (int64, error) {
	e := t.effects[r.Statement]
	if e != nil && !e.countLeft {
		return r.RowsAffected, nil
	}
	if err := t.take(ctx, r, (*programs.Record).TookRowsAffected); err != nil {
		return 0, err
	}
	if e != nil && !t.closed {
		e.countLeft = false
		t.forgetIfTaken(e)
	}
	return r.RowsAffected, nil
}

// LastInsertID returns a result's row id, if there is one. That an INSERT has none is validated too.
func (t *Tx) LastInsertID(ctx context.Context, r *programs.Result) (id int64, ok bool, _ error) {
	if e := t.effects[r.Statement]; e != nil && e.idLeft {
		if err := t.take(ctx, r, (*programs.Record).TookLastInsertID); err != nil {
			return 0, false, err
		}
		if !t.closed {
			e.idLeft = false
			t.forgetIfTaken(e)
		}
	}
	if !r.HasLastInsertID {
		return 0, false, nil
	}
	return r.LastInsertID, true, nil
}

// Unknown returns why some of a result's effect can't be told, or nil.
func (t *Tx) Unknown(r *programs.Result) error {
	if e := t.effects[r.Statement]; e != nil {
		return e.unknown
	}
	return nil
}

func (t *Tx) forgetIfTaken(e *effect) {
	if !e.countLeft && !e.idLeft {
		delete(t.effects, e.Statement)
	}
}

// take makes sure that a part of r's effect holds on the transaction's snapshot, and has record note it.
func (t *Tx) take(ctx context.Context, r *programs.Result, record func(*programs.Record, *programs.Result)) (err error) {
	e := t.effects[r.Statement]
	if err := t.Unknown(r); err != nil || t.closed {
		return err
	}
	if e == nil || t.remote == nil {
		record(t.record(), r)
		return nil
	}
	if r.Statement > t.remote.Statements() { // it was deferred
		err = t.remote.flush(ctx)
	}
	if err == nil {
		record(t.record(), r)
		if r.Statement <= t.remote.moved {
			err = t.remote.replay(ctx)
		}
	}
	if err != nil { // which has ended the transaction
		e.unknown, t.withheld = err, true
	}
	return err
}

// askEffects has the commit return the effects that are left. Those of open statements come with it anyway.
func (t *Tx) askEffects() {
	answered := t.record().Statements()
	t.record().AskEffects(slices.DeleteFunc(slices.Sorted(maps.Keys(t.effects)), func(statement int) bool { return statement > answered }))
}

// withholdEffects says, as the transaction ends, that the effects which are left are unknown. Only a rollback
// spares them, where they are those of a committed snapshot and need no validation.
func (t *Tx) withholdEffects() {
	if len(t.effects) == 0 {
		return
	}
	spared := !t.committing && t.Err() == nil && t.options.Freshness < Optimistic && !t.Ahead()
	for statement, e := range t.effects {
		current := t.remote == nil || statement > t.remote.moved && statement <= t.remote.Statements()
		if e.unknown == nil && (!spared || !current) {
			e.unknown = errNotCommitted
		}
	}
}

// learnEffects takes the results of the transaction's commit.
func (t *Tx) learnEffects(results []byte) error {
	var learned []programs.Result
	answered := t.record().Statements()
	open := t.ending
	if t.remote != nil {
		open = t.remote.Proxy
	}
	if open == nil {
		learned = t.record().Effects(results)
	} else {
		learned = open.Effects(results)
		if err := open.Committed(results); err != nil {
			return err
		}
	}
	for _, r := range learned {
		e := t.effects[r.Statement]
		e.RowsAffected, e.LastInsertID, e.HasLastInsertID = r.RowsAffected, r.LastInsertID, r.HasLastInsertID
		delete(t.effects, r.Statement)
	}
	maps.DeleteFunc(t.effects, func(statement int, _ *effect) bool { return statement > answered })
	for _, e := range t.effects {
		e.unknown = errEffectsLost
	}
	return nil
}
