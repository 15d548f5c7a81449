package localtxn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// A guard that says yes only because the device's last payment is still in flight costs its application two round trips:
// one for the conflict, and one to confirm the decline, since nothing shows that the retry is part of the same call.
// So such a transaction waits for that payment, while its read index is already on its way.
// A guard that the device's writes leave alone, on the other hand, needn't wait for its last commit to come by the feed.
// This only decides when a transaction starts. It sees a committed snapshot, and is validated like any other.

const (
	// With more writes pending than maxForeseen, the strand is so busy that other devices' writes matter as much.
	maxForeseen = 6
	// A program that is larger or slower than this isn't worth running twice.
	maxForeseenBytes = 8 << 10
	foresightTime    = 20 * time.Millisecond
)

// foresee waits until the device's pending writes would no longer flip the first query, if that is a guard.
// It reports whether the transaction can do without the device's own commits.
func (t *transaction) foresee(ctx context.Context) bool {
	m := t.manager
	// An application whose transactions overlap must be ready for conflicts. Any other relies on seeing its last commit.
	eager := t.options.Freshness == txn.Chained && m.pending.overlapping() && !m.misread.Load()
	if !m.conflicted.Load() && (!eager || m.replica.State().Index >= m.strand.Own.Acknowledged()) {
		return false
	}
	ask := func() {
		if t.asked == nil {
			t.asked = m.ask()
		}
	}
	return m.awaitFlip(ctx, t.options.First, ask) == steady && eager
}

// foreseeFresh is foresee for a Fresh transaction, which has begun by the time that its first statement is known.
// After a wait it moves to the replica's present state. An error has ended it.
func (t *transaction) foreseeFresh(ctx context.Context, first programs.Statement) error {
	m := t.manager
	if !m.conflicted.Load() || m.misread.Load() || sqltext.Writes(first.SQL) || m.outlook(ctx, first) != flips {
		return nil
	}
	m.awaitFlip(ctx, first, func() {})
	t.leaveSnapshot()
	if err := t.resumeAlone(ctx, t.local.Record); err != nil {
		return t.local.End(err)
	}
	return nil
}

// outlook is what the device's pending writes will do to a guard.
type outlook int

const (
	unknown outlook = iota
	steady
	flips
)

// awaitFlip calls waiting each time that it has to wait. If the wait runs out, the transaction takes its chance.
func (m *Manager) awaitFlip(ctx context.Context, guard programs.Statement, waiting func()) outlook {
	ctx, cancel := context.WithTimeout(ctx, OwnWritesWait)
	defer cancel()
	for ctx.Err() == nil {
		advanced, answered := m.replica.Advanced().Next(), m.pending.answered.Next()
		if o := m.outlook(ctx, guard); o != flips {
			return o
		}
		waiting()
		select {
		case <-advanced:
		case <-answered:
		case <-ctx.Done():
		}
	}
	return flips
}

// outlook compares a query's yes or no on the replica's head with its answer after the pending writes.
func (m *Manager) outlook(ctx context.Context, guard programs.Statement) outlook {
	own := m.strand.Own.Acknowledged()
	head, err := m.replica.Head()
	if err != nil {
		return unknown
	}
	defer head.Release()
	programs, latest := m.pending.after(head.Index)
	env, err := m.reader.env(head, m.strand.Device.Self)
	if err != nil || len(programs) == 0 || len(programs) > maxForeseen || latest < own {
		return unknown
	}
	ctx, cancel := context.WithTimeout(ctx, foresightTime)
	defer cancel()
	record := m.recordGuard(ctx, head.Base(), env, guard)
	if record == nil {
		return unknown
	}
	var changes pages.Changes
	for _, program := range programs {
		written, _ := m.pool.Rehearse(ctx, overlaid(head.Base(), changes), env, program, engine.Budget{}) // one that fails writes nothing
		changes = merge(changes, written)
	}
	switch err := m.pool.Trial(ctx, overlaid(head.Base(), changes), env, record, false, engine.Budget{}).Err; {
	case err == nil:
		return steady
	case errors.Is(err, failure.Conflict):
		return flips
	default:
		return unknown
	}
}

// recordGuard returns a program that checks a query's answer, or nil unless that is a yes or a no.
func (m *Manager) recordGuard(ctx context.Context, base engine.Base, env programs.Env, query programs.Statement) []byte {
	tx, err := m.pool.BeginUntil(ctx, base, env, true)
	if err != nil {
		return nil
	}
	defer tx.Close()
	if _, err := tx.Run(ctx, query); err != nil || !tx.IsGuard(1) {
		return nil
	}
	return tx.Program(false)
}
