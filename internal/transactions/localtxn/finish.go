package localtxn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func (t *transaction) Finish(ctx context.Context, commit bool) (txn.Receipt, error) {
	if t.old != nil {
		return t.finishOldRead(ctx, commit)
	}
	if err := t.Err(); failure.BeginAgain(err) {
		return txn.Receipt{}, err
	}
	write := commit && (t.local.Wrote() || t.EndsOpen())
	if !write && t.options.Freshness < txn.Optimistic && !t.ahead {
		return txn.Receipt{Position: t.reading.Env.Position}, nil
	}
	if index, err := t.checkAfterWaking(ctx); err != nil {
		return txn.Receipt{Index: index}, err
	}
	tx, err := t.Encode(write)
	if err != nil {
		return txn.Receipt{}, err
	}
	m, began := t.manager, time.Now()
	receipt, err := m.submitter.Track(ctx, tx, write, func(ctx context.Context) (txn.Receipt, error) { return t.deliver(ctx, tx, write) })
	switch {
	case err != nil:
		receipt = m.PlaceFailure(ctx, receipt, err)
	case write:
		err = t.LearnEffects(receipt.Results)
	case commit && receipt.Position != t.reading.Env.Position: // a rollback names no position
		err = m.AwaitShown(ctx, began, receipt)
	}
	conflict := errors.Is(err, failure.Conflict)
	// A guard that flips is not contention. Its retry usually stands, and a chain would only make it wait.
	misread := conflict && !t.local.IsGuard(failure.From(err).Statement)
	if t.options.Freshness == txn.Chained || t.options.Freshness == txn.Fresh {
		if m.gate.Note(misread); misread && receipt.LineUp {
			m.gate.Close()
		}
	}
	if misread {
		m.misread.Store(true)
		t.noteMisreading(failure.From(err).Statement, tx.GetDoomed())
	}
	if conflict {
		m.conflicted.Store(true)
		m.feed.PreferLeader()
		t.awaitVerdictsState(ctx, began, receipt.Index)
	}
	if conflict && tx.GetRival() {
		m.holdLoser(ctx, t.subject)
	}
	return receipt, err
}

// holdLoser returns when a rival may be told of its conflict. Its retry needs a read index, and so misses the next round
// with time to spare for the one after. The rivals that all devices are waiting for get the processor first.
func (m *Manager) holdLoser(ctx context.Context, subject uint64) {
	if m.gate.Busy() {
		task.Sleep(ctx, min(m.strand.Courier.Trip()/8, contention.PlaceTime))
	}
	m.retries.Lost(ctx, subject)
}

// noteMisreading has the transaction's like line up at the statement that has conflicted.
func (t *transaction) noteMisreading(statement int, withOwnChain bool) {
	numbered := statement > 0 && statement <= len(t.texts) && sqltext.ShapeOf(t.texts[statement-1]).Verb == caps.Insert
	if t.manager.openings.note(t.opening, statement, numbered); numbered && !withOwnChain {
		t.manager.gate.NoteLostID()
	}
}

func (t *transaction) deliver(ctx context.Context, tx *wire.Transaction, write bool) (txn.Receipt, error) {
	m, r, fresh := t.manager, t.reading, t.KnownIndex()
	p := t.place
	if t.speculation != nil {
		tx.Rows, t.subject = t.speculation.Rewritten(), t.speculation.Subject()
	}
	chained := p != nil && ctx.Err() == nil && p.leave(tx, t.pagesForChain(write))
	t.Handle.Release()
	switch unreached := t.asked.justFailed(); {
	case chained:
		return p.collect(ctx, write)
	case unreached != nil:
		return txn.Receipt{}, unreached
	case write || t.ahead: // its snapshot never had those ids
		return m.submitter.Send(ctx, tx, write)
	case fresh != 0 && r.Snapshot.Covers(fresh) && !r.Base.Provisional && r.Snapshot.Roster.Closed() == nil:
		return txn.Receipt{Position: r.Env.Position, Index: fresh}, nil
	}
	return m.confirm(ctx, r, tx, t.asked)
}

// checkAfterWaking spares a transaction that will be retried from sending values that are known to be out of date.
// It waits for the read index, as the commit would have, and returns that with a conflict.
func (t *transaction) checkAfterWaking(ctx context.Context) (readIndex uint64, _ error) {
	m, q, own := t.manager, t.asked, t.reading.Snapshot.Index
	if q == nil || !t.Retried() || t.KnownIndex() != 0 || !t.local.SawValues() {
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
func (t *transaction) awaitVerdictsState(ctx context.Context, began time.Time, index uint64) {
	switch t.options.Freshness {
	case txn.Fresh: // it waits when it begins
	case txn.Stale:
		if r, err := t.manager.reader.freshAt(ctx, began, index); err == nil {
			r.Release()
		}
	default:
		t.manager.reaches(ctx, index, false) // if not, it waits as it begins
	}
}
