package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/wire"
)

// finish is [Tx.Finish], but for asking after a key that it has not sent.
func (t *Tx) finish(ctx context.Context, commit bool) (Receipt, error) {
	defer t.Close()
	if t.committing = commit; t.remote != nil {
		return t.finishRemote(ctx, commit)
	}
	if err := t.Err(); failure.BeginAgain(err) {
		return Receipt{}, err
	}
	write := commit && (t.local.Wrote() || t.ending != nil)
	if !write && t.options.Level < Optimistic && !t.ahead {
		return Receipt{Position: t.reading.Env.Position}, nil
	}
	if index, err := t.checkAfterWaking(ctx); err != nil {
		return Receipt{Index: index}, err
	}
	t.askEffects()
	tx, err := t.transaction(t.localProgram(write), write)
	if err != nil {
		return Receipt{}, err
	}
	m, began := t.manager, time.Now()
	receipt, err := m.submitter.track(ctx, tx, write, func(ctx context.Context) (Receipt, error) { return t.deliver(ctx, tx, write) })
	switch {
	case err != nil:
		receipt = m.PlaceFailure(ctx, receipt, err)
	case write:
		err = t.learnEffects(receipt.Results)
	case commit && receipt.Position != t.reading.Env.Position: // a rollback names no position
		err = m.awaitShown(ctx, began, receipt)
	}
	conflict := errors.Is(err, failure.Conflict)
	// A guard that flips is not contention. Its retry usually stands, and a chain would only make it wait.
	misread := conflict && !t.local.IsGuard(failure.From(err).Statement)
	if t.options.Level == Chained || t.options.Level == Fresh {
		m.gate.Note(misread)
	}
	if misread {
		m.misread.Store(true)
		m.openings.note(t.opening, failure.From(err).Statement, false)
	}
	if conflict {
		m.conflicted.Store(true)
		m.feed.PreferLeader()
		t.awaitVerdictsState(ctx, began, receipt.Index)
	}
	return receipt, err
}

// FinishWith runs a transaction's last statements and commits it. If one of them fails, nothing is committed.
// On a voter they travel with the commit, unless the transaction only reads. So they do under a key, wherever it runs:
// a repeat then sends the same program, and gets the first attempt's results.
// If there are any, an error's Statement counts only among them.
func (t *Tx) FinishWith(ctx context.Context, last []engine.Statement) (results []*engine.Result, _ Receipt, err error) {
	defer t.Close()
	ctx = courier.WithOneSearch(ctx)
	if before := t.record().Statements(); len(last) > 0 {
		defer func() { err = renumber(err, before) }()
	}
	switch {
	case t.remote != nil && !t.options.ReadOnly && (t.remote.writes || slices.ContainsFunc(last, writes)):
		results, err = t.remote.add(last)
	case t.remote == nil && t.AsksKey() && len(last) > 0 && (t.local.Wrote() || slices.ContainsFunc(last, writes)):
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

// endWith keeps a local transaction's last statements for the leader to run.
func (t *Tx) endWith(last []engine.Statement) (results []*engine.Result, _ error) {
	ending := &engine.Proxy{Record: t.local.Record}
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
		return t.local.Program(write)
	}
	t.ending.Record = t.local.Record // which has since asked for effects
	return t.ending.Program(write)
}

func writes(s engine.Statement) bool { return engine.Writes(s.SQL) }

func renumber(err error, before int) error {
	f, ok := errors.AsType[*failure.Error](err)
	if !ok {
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

func (t *Tx) deliver(ctx context.Context, tx *wire.Transaction, write bool) (Receipt, error) {
	m, r, fresh := t.manager, t.reading, t.options.fresh
	p := t.place
	chained := p != nil && ctx.Err() == nil && p.leave(tx, t.pagesForChain(write))
	t.release()
	switch unreached := t.asked.justFailed(); {
	case chained:
		return p.collect(ctx, write)
	case unreached != nil:
		return Receipt{}, unreached
	case write || t.ahead: // its snapshot never had those ids
		return m.submitter.submit(ctx, tx, write)
	case fresh != 0 && r.Snapshot.Covers(fresh) && !r.Base.Provisional:
		return Receipt{Position: r.Env.Position, Index: fresh}, nil
	}
	return m.confirm(ctx, r, tx, t.asked)
}

// checkAfterWaking spares a transaction that will be retried from sending values that are known to be out of date.
// It waits for the read index, as the commit would have, and returns that with a conflict.
func (t *Tx) checkAfterWaking(ctx context.Context) (readIndex uint64, _ error) {
	m, q, own := t.manager, t.asked, t.reading.Snapshot.Index
	if q == nil || !t.options.retried || t.options.fresh != 0 || !t.local.SawValues() {
		return 0, nil
	}
	select {
	case <-q.answered:
	case <-ctx.Done():
		return 0, nil
	}
	switch {
	case q.err != nil || q.index <= own && !m.behind() || t.reading.Base.Provisional:
		return 0, nil
	case t.woken || q.index > own+longGap || m.behind():
		if !m.reaches(ctx, q.index, t.woken) {
			return 0, nil // only the leader can tell, and the next attempt would have to wait for the replica
		}
	case !m.reader.WaitBriefly(ctx, briefPatience, q.index):
		return 0, nil
	}
	check := recheck{tried: own}
	m.replay(ctx, t.local.Program(false), &check)
	return q.index, check.conflict
}

// awaitVerdictsState lets the next attempt start on a state that has what this one conflicted with.
func (t *Tx) awaitVerdictsState(ctx context.Context, began time.Time, index uint64) {
	switch t.options.Level {
	case Fresh: // it waits when it begins
	case Stale:
		if r, err := t.manager.reader.freshAt(ctx, began, index); err == nil {
			r.Release()
		}
	default:
		t.manager.reaches(ctx, index, false) // if not, it waits as it begins
	}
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
		return Receipt{Position: r.position, Index: r.needs}, nil
	}
	t.askEffects()
	tx, err := t.transaction(r.Program(true), true)
	if err != nil {
		return Receipt{}, err
	}
	t.release()
	receipt, err := submitter.track(ctx, tx, true, func(ctx context.Context) (Receipt, error) { return submitter.submit(ctx, tx, true) })
	if err == nil {
		return receipt, t.learnEffects(receipt.Results)
	}
	if failed := failure.From(err).Statement; failed > r.Statements() && failed <= r.deferred {
		err = r.misjudge(err)
	}
	return receipt, err
}
