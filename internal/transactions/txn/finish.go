package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// finish is [Tx.Finish], but for asking after a key that it has not sent.
func (t *Tx) finish(ctx context.Context, commit bool) (Receipt, error) {
	defer t.Close()
	if t.committing = commit && !t.leavesNothing(); t.remote != nil {
		return t.finishRemote(ctx, t.committing)
	}
	return t.local.Finish(ctx, t.committing)
}

// leavesNothing reports that the transaction wrote only temporary tables, and needs the leader for nothing else.
// It then takes its place in the order at its snapshot, as one that only reads does.
func (t *Tx) leavesNothing() bool {
	if r := t.remote; r != nil && (r.Waiting() || r.moved > 0 && len(t.effects) > 0) { // only the commit can tell those results
		return false
	}
	return t.record().WroteOnlyTemporary() && t.Err() == nil && t.ending == nil && t.options.Freshness < Optimistic && !t.Ahead()
}

// FinishWith runs a transaction's last statements and commits it. If one of them fails, nothing is committed.
// On a voter they travel with the commit, unless the transaction only reads. So they do under a key, wherever it runs:
// a repeat then sends the same program, and gets the first attempt's results.
// If there are any, an error's Statement counts only among them.
func (t *Tx) FinishWith(ctx context.Context, last []programs.Statement) (results []*programs.Result, _ Receipt, err error) {
	defer t.Close()
	ctx = courier.WithOneSearch(ctx)
	if before := t.record().Statements(); len(last) > 0 {
		defer func() { err = Renumber(err, before) }()
	}
	switch lasts := t.mayLast(last); {
	case t.remote != nil && !t.options.ReadOnly && (t.remote.writes && !t.leavesNothing() || lasts):
		results, err = t.remote.add(last)
	case t.remote == nil && t.AsksKey() && len(last) > 0 && (t.record().Wrote() && !t.leavesNothing() || lasts):
		results, err = t.endWith(last)
	default:
		results, err = t.RunAll(ctx, last)
		for _, r := range results { // they have just been answered, so neither can fail
			_, _ = t.RowsAffected(ctx, r)
			_, _, _ = t.LastInsertID(ctx, r)
		}
	}
	if err != nil {
		if _, unconfirmed := t.Finish(ctx, false); unconfirmed != nil {
			err = unconfirmed
		}
		return nil, Receipt{}, err
	}
	receipt, err := t.Finish(ctx, true)
	return results, receipt, err
}

// mayLast reports, from their text, whether statements may write more than the transaction's temporary tables.
// A wrong no costs only a round trip, since they are then run before the commit.
func (t *Tx) mayLast(statements []programs.Statement) bool {
	var temporary []string
	isTemporary := func(s sqltext.Shape) bool {
		name := caps.Fold(cmp.Or(s.Table, s.Subject, s.Object))
		if s.Temporary && name != "" {
			temporary = append(temporary, name)
		}
		return s.Temporary || slices.Contains(temporary, name)
	}
	var r programs.Reader
	if t.record().WroteOnlyTemporary() && r.Open(t.record().Program(false)) == nil {
		for s, ok := r.Next(); ok; s, ok = r.Next() {
			isTemporary(sqltext.ShapeOf(string(s.SQL)))
		}
	}
	return slices.ContainsFunc(statements, func(s programs.Statement) bool { return writes(s) && !isTemporary(sqltext.ShapeOf(s.SQL)) })
}

// endWith keeps a local transaction's last statements for the leader to run.
func (t *Tx) endWith(last []programs.Statement) (results []*programs.Result, _ error) {
	ending := &programs.Proxy{Record: *t.record()}
	for _, s := range last {
		result, err := ending.Add(s)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	t.ending = ending
	return results, nil
}

// localProgram is the record, and then any statements that travel with the commit.
func (t *Tx) localProgram(write bool) []byte {
	if t.ending == nil {
		return t.record().Program(write)
	}
	t.ending.Record = *t.record() // which has since asked for effects
	return t.ending.Program(write)
}

func writes(s programs.Statement) bool { return sqltext.Writes(s.SQL) }

// Renumber leaves a transaction's first statements out of an error's count.
func Renumber(err error, before int) error {
	f, ok := errors.AsType[*failure.Error](err)
	if !ok || before == 0 || f.Statement == 0 {
		return err
	}
	renumbered := *f
	renumbered.Statement = max(f.Statement-before, 0)
	return &renumbered
}

func (t *Tx) transaction(program []byte, write bool) (*wire.Transaction, error) {
	tx := &wire.Transaction{Program: program}
	if t.sentKey = write; write {
		return tx, tx.SetKey(t.options.Key)
	}
	return tx, nil
}

// finishRemote needs the leader only for writes, since a voter shows fresh, committed data.
func (t *Tx) finishRemote(ctx context.Context, commit bool) (Receipt, error) {
	r, submitter := t.remote, t.manager.submitter
	if (!commit || t.options.Key != "") && r.deferred > r.Statements() {
		_ = r.flush(ctx) // the decision rested on their success, and a key that was set since would keep their failure
	}
	// After a write that was taken to succeed and never ran, or an effect that was withheld, no decision can stand.
	if err := r.Err(); failure.BeginAgain(err) || err != nil && (r.deferred > r.Statements() || t.withheld) {
		return Receipt{Index: r.needs}, err
	}
	if !commit || r.readOnly || !r.Wrote() && !r.Waiting() {
		if commit && r.Err() == nil && t.Stamp().Position == 0 { // only a statement gives it a snapshot
			if _, err := r.run(ctx, []programs.Statement{{SQL: "SELECT 1"}}, false); err != nil {
				return Receipt{Index: r.needs}, err
			}
		}
		return Receipt{Position: t.Stamp().Position, Index: r.needs}, nil
	}
	t.askEffects()
	tx, err := t.transaction(r.Program(true), true)
	if err != nil {
		return Receipt{}, err
	}
	t.release()
	receipt, err := submitter.Track(ctx, tx, true, func(ctx context.Context) (Receipt, error) { return t.sendRemote(ctx, tx) })
	if err == nil {
		return receipt, t.learnEffects(receipt.Results)
	}
	if failed := failure.From(err).Statement; failed > r.Statements() && failed <= r.deferred {
		err = r.misjudge(err)
	}
	if !r.chosen {
		receipt = t.manager.PlaceFailure(ctx, receipt, err)
	}
	return receipt, err
}
