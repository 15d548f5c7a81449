package txn

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/contention"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
)

// A Fresh transaction may not see the pending ones of its chain, yet it can follow them wherever they make no difference
// to it, or none but to its automatic row ids: see [engine.Speculation]. A statement to which they do make a difference
// waits for them, as it would for a lock, and the transaction goes on at the head of a later chain.
//
// Nothing says in advance whether such a transaction will write, so it lines up at its first statement,
// and only if others that began with that statement have conflicted.

// runLocally runs a statement on the replica, in a chain if the transaction is one that needs it.
func (t *Tx) runLocally(ctx context.Context, s engine.Statement) (*engine.Result, error) {
	m := t.manager
	if !t.ran && t.options.Level == Fresh && !t.options.ReadOnly {
		t.opening = s.SQL
		if hot, alone := m.conflictsAfter(s.SQL); hot {
			if err := t.lineUp(ctx, t.local.Record, contention.Claim{Topic: topicOf(s), Alone: alone}); err != nil {
				return nil, err
			}
		} else if err := t.foreseeFresh(ctx, s); err != nil {
			return nil, err
		}
	}
	if t.ran = true; t.speculation == nil {
		return t.local.Run(ctx, s)
	}
	before := t.local.Record
	result, differs, err := t.speculation.Run(ctx, s)
	if t.local = t.speculation.Tx; !differs || ctx.Err() != nil {
		return result, err
	}
	m.gate.Note(true) // it would have conflicted
	if t.speculation.Ahead() {
		// Its row ids hold only in this chain, so it can't wait. It will conflict, and its like must not follow others.
		m.openings.note(t.opening, true)
		t.place.leave(nil)
		return result, err
	}
	if err := t.lineUp(ctx, before, contention.Claim{Alone: true}); err != nil {
		return nil, err
	}
	return t.runLocally(ctx, s)
}

// lineUp waits for a place, and moves the transaction there as it was when record was its own.
// If what it has seen no longer holds, it goes on where it was. An error has ended it.
func (t *Tx) lineUp(ctx context.Context, record engine.Record, claim contention.Claim) error {
	m := t.manager
	t.leaveSnapshot()
	p, err := m.awaitPlace(ctx, claim)
	if p != nil {
		if err = t.moveTo(ctx, record, p); err == nil {
			return nil
		}
		p.reading.Release()
		p.leave(nil)
	}
	if err == nil || errors.Is(err, failure.Conflict) {
		err = t.resumeAlone(ctx, record)
	}
	if err != nil {
		return t.local.End(err)
	}
	return nil
}

func (t *Tx) moveTo(ctx context.Context, record engine.Record, p *place) error {
	committed := *p.reading
	committed.Base, committed.Env.Stale, committed.LacksOwnWrites = p.chain.base.Base, false, false
	s, err := t.manager.pool.Speculate(ctx, record, committed.Base, p.reading.Base, committed.Env)
	if err == nil {
		p.fresh = true
		t.reading.Release()
		t.reading, t.place, t.speculation, t.local = &committed, p, s, s.Tx
	}
	return err
}

// resumeAlone prefers the replica's present state, since the wait has made the transaction's own snapshot old.
func (t *Tx) resumeAlone(ctx context.Context, record engine.Record) error {
	m := t.manager
	if present, err := m.reader.freshAt(ctx, time.Now(), t.options.fresh); err == nil {
		if resumed, err := m.pool.Resume(ctx, record, present.Base, present.Env); err == nil {
			t.reading.Release()
			t.reading, t.local = present, resumed
			return nil
		}
		present.Release()
	}
	resumed, err := m.pool.Resume(ctx, record, t.reading.Base, t.reading.Env)
	if err == nil {
		t.local = resumed
	}
	return explainLoss(err, record.Wrote())
}

func (m *Manager) conflictsAfter(opening string) (hot, alone bool) {
	if !m.gate.Closed() {
		return false, false
	}
	return m.openings.find(opening)
}

const (
	maxOpenings  = 256
	openingLasts = time.Minute
)

// openings remembers the first statements of transactions that have lately conflicted. The zero value is empty.
type openings struct {
	mu     sync.Mutex
	byForm map[uint64]opening
}

type opening struct {
	// conflicted is when one last did, and aloneUntil how long they must not follow others in a chain.
	conflicted, aloneUntil time.Time
}

func (o *openings) note(sql string, alone bool) {
	form, now := engine.FormOf(sql), time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	known, isKnown := o.byForm[form]
	if o.byForm == nil || !isKnown && len(o.byForm) >= maxOpenings {
		o.byForm = map[uint64]opening{}
	}
	if known.conflicted = now; alone {
		known.aloneUntil = now.Add(openingLasts)
	}
	o.byForm[form] = known
}

func (o *openings) find(sql string) (hot, alone bool) {
	form := engine.FormOf(sql)
	o.mu.Lock()
	defer o.mu.Unlock()
	known := o.byForm[form]
	return time.Since(known.conflicted) < openingLasts, time.Now().Before(known.aloneUntil)
}
