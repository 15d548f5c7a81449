package localtxn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A Fresh transaction may not see the pending ones of its chain, yet it can follow them wherever they make no difference
// to it, or none but to its automatic row ids: see [engine.Speculation]. A statement to which they do make a difference
// waits for them, as it would for a lock, and the transaction goes on at the head of a later chain.
//
// Nothing says in advance whether such a transaction will write, so it lines up only if others with the same first
// statement have conflicted. A chain's transactions run one at a time while all the other devices wait, so each lines
// up as late as it can: just before the first statement whose answer has been changing.

// Run runs a statement on the replica, in a chain if the transaction is one that needs it.
func (t *transaction) Run(ctx context.Context, s programs.Statement) (*programs.Result, error) {
	m := t.manager
	if err := t.prepareFor(ctx, s); err != nil {
		return nil, err
	}
	if t.options.Freshness == txn.Fresh && len(t.texts) == t.local.Statements() && len(t.texts) < maxTexts {
		t.texts = append(t.texts, s.SQL)
	}
	if t.old != nil && sqltext.ShapeOf(s.SQL).Explain {
		t.old.explains = true
	}
	if t.ran = true; t.speculation == nil {
		return t.runPlainly(ctx, s)
	}
	before := t.local.Record
	result, differs, err := t.speculation.Run(ctx, s)
	if t.local, t.ahead = t.speculation.Tx, t.speculation.Ahead(); !differs {
		return result, err
	}
	t.place.leave(nil, nil) // it is on the committed state now, and no longer on the chain's
	if ctx.Err() != nil && !t.ahead {
		return result, err
	}
	m.gate.Note(true) // it would have conflicted
	if t.ahead {
		// Its row ids hold only in this chain, so it can't wait, and no committed state has them. Its like must not follow others.
		m.openings.keepAlone(t.opening)
		return nil, t.local.End(failure.AtStatement(errFollowed, before.Statements()+1))
	}
	if err := t.lineUp(ctx, before, contention.Bid{Alone: true, Numbered: t.bid.Numbered}); err != nil {
		return nil, err
	}
	return t.Run(ctx, s)
}

var errFollowed = failure.New(failure.Conflict, "the statement's answer depends on this device's transactions that have yet to commit: run the transaction again")

// runPlainly runs a statement once. A state with pending writes has no position, so a query that asks for one
// waits for the head of a later chain.
func (t *transaction) runPlainly(ctx context.Context, s programs.Statement) (*programs.Result, error) {
	before := t.local.Record
	result, err := t.local.Run(ctx, s)
	if errors.Is(err, store.ErrDamaged) { // the repair has begun, as the next read will hear
		return nil, fmt.Errorf("%w: %w", replica.ErrCopying, err)
	}
	if !t.misplaced(t.local, t.reading) || t.Err() != nil {
		return result, err
	}
	if err := t.lineUp(ctx, before, contention.Bid{Alone: true}); err != nil {
		return nil, err
	}
	if t.reading.Base.Provisional {
		return nil, t.local.End(failure.AtStatement(errFollowed, before.Statements()+1))
	}
	return t.runPlainly(ctx, s)
}

// misplaced reports whether a transaction has been given the position of a snapshot beneath pending writes that it can see.
func (t *transaction) misplaced(tx *engine.Tx, r *Reading) bool {
	return t.options.Freshness == txn.Chained && r.Base.Provisional && tx.UsedPosition()
}

// prepareFor has the transaction wait, if its next statement would otherwise be likely to conflict. An error has ended it.
func (t *transaction) prepareFor(ctx context.Context, next programs.Statement) error {
	m, freshness := t.manager, t.options.Freshness
	if !t.ran && !t.options.ReadOnly && (freshness == txn.Fresh || freshness == txn.Chained) {
		if t.opening = next.SQL; t.place == nil && m.gate.Closed() {
			t.linesUpAt, t.bid = m.openings.find(next.SQL)
		}
		if t.linesUpAt == 0 && freshness == txn.Fresh {
			return t.foreseeFresh(ctx, next)
		}
	}
	if t.linesUpAt != t.local.Statements()+1 || t.Err() != nil {
		return nil
	}
	t.linesUpAt = 0
	t.bid.Topic, t.bid.Alone = topicOf(next), t.bid.Alone && freshness == txn.Fresh
	return t.lineUp(ctx, t.local.Record, t.bid)
}

// lineUp waits for a place, and moves the transaction there as it was when record was its own.
// If what it has seen no longer holds, it goes on where it was. An error has ended it.
func (t *transaction) lineUp(ctx context.Context, record programs.Record, bid contention.Bid) error {
	m := t.manager
	t.leaveSnapshot()
	bid.Subject = t.subject
	p, err := m.awaitPlace(ctx, bid)
	switch {
	case p != nil:
		if err = t.moveTo(ctx, record, p); err == nil {
			return nil
		}
		p.reading.Release()
		// On the present state it could overtake the chain, and spoil all of that.
		if p.leave(nil, nil); errors.Is(err, failure.Conflict) {
			err = t.resumeInPlace(ctx, record)
		}
	case err == nil:
		err = t.resumeAlone(ctx, record)
	}
	if err != nil {
		return t.local.End(err)
	}
	return nil
}

func (t *transaction) moveTo(ctx context.Context, record programs.Record, p *place) error {
	if t.options.Freshness == txn.Chained {
		err := t.resumeOn(ctx, record, p.reading)
		if err == nil {
			t.place = p
		}
		return err
	}
	committed := *p.reading
	committed.Base, committed.Env.Stale, committed.LacksOwnWrites = p.chain.base.Base, false, false
	s, err := t.manager.pool.Speculate(ctx, record, committed.Base, p.reading.Base, committed.Env)
	if err == nil {
		p.fresh = true
		t.reading.Release()
		t.reading, t.place, t.speculation, t.local = &committed, p, s, s.Tx
		t.RefreshEffects(s.Refresh)
	}
	return err
}

// resumeAlone prefers the replica's present state, since the wait has made the transaction's own snapshot old.
func (t *transaction) resumeAlone(ctx context.Context, record programs.Record) error {
	if present, err := t.present(ctx); err == nil {
		if t.resumeOn(ctx, record, present) == nil {
			return nil
		}
		present.Release()
	}
	return t.resumeInPlace(ctx, record)
}

// resumeInPlace goes on with the transaction's own snapshot.
func (t *transaction) resumeInPlace(ctx context.Context, record programs.Record) error {
	return txn.ExplainLoss(t.resumeOn(ctx, record, t.reading), record.Wrote() || t.options.Freshness == txn.Chained)
}

func (t *transaction) present(ctx context.Context) (*Reading, error) {
	if t.options.Freshness == txn.Fresh {
		return t.manager.reader.freshAt(ctx, time.Now(), t.KnownIndex())
	}
	return t.manager.reader.Stale(ctx, 0)
}

// resumeOn replays a record on a reading, which becomes the transaction's if all that it has seen holds there.
func (t *transaction) resumeOn(ctx context.Context, record programs.Record, r *Reading) error {
	resumed, err := t.manager.pool.Resume(ctx, record, r.Base, r.Env)
	if err != nil {
		return err
	}
	if t.misplaced(resumed, r) {
		resumed.Close()
		return errFollowed
	}
	if r != t.reading {
		t.reading.Release()
	}
	t.reading, t.local = r, resumed
	t.RefreshEffects(resumed.Refresh)
	return nil
}
