package localtxn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	// OwnWritesWait is how long a read that isn't fresh waits for the device's own commits.
	OwnWritesWait = 500 * time.Millisecond
	// For a transaction that is retried, a longer wait than retriedWait would cost more than the conflict that it might spare.
	retriedWait = 100 * time.Millisecond
	// Two waits for the feed within waitingSpell show that more will follow.
	waitingSpell = 2 * time.Second
)

func (m *Manager) Begin(ctx context.Context, h txn.Handle) (_ txn.Local, err error) {
	t := &transaction{Handle: h, manager: m, options: h.Options()}
	switch freshness := t.options.Freshness; {
	case freshness == txn.Queued:
		t.reading, err = m.readQueued(ctx)
	case freshness == txn.Stale && m.kept.Any():
		return m.kept.begin(ctx)
	case freshness == txn.Stale:
		t.reading, err = m.reader.Stale(ctx, OwnWritesWait)
	case freshness != txn.Fresh && !m.behind():
		err = t.beginOptimistic(ctx)
	case freshness == txn.Fresh || !t.beginOnOldReplica(ctx):
		return t.beginFresh(ctx)
	}
	return t.open(ctx, err)
}

func (m *Manager) BeginAt(ctx context.Context, h txn.Handle, index uint64) (txn.Local, error) {
	t := &transaction{Handle: h, manager: m, options: h.Options()}
	return t.open(ctx, t.readAt(ctx, time.Now(), index))
}

// open starts SQLite on the transaction's reading, unless err says that it got none.
func (t *transaction) open(ctx context.Context, err error) (txn.Local, error) {
	if err == nil {
		t.local, err = t.manager.pool.BeginUntil(ctx, t.reading.Base, t.reading.Env, !t.options.ReadOnly || t.old != nil)
	}
	if err != nil {
		t.Release()
		t.Close()
		return nil, err
	}
	return t, nil
}

// beginOnOldReplica gives the first attempt of a retried transaction its chance on a replica that is far behind, and
// reports whether it could. What it reads may well still hold, and the leader will say.
func (t *transaction) beginOnOldReplica(ctx context.Context) bool {
	m := t.manager
	if !t.Retried() || t.KnownIndex() != 0 {
		return false
	}
	reading, err := m.reader.Stale(ctx, 0)
	if err == nil {
		m.strand.Warm()
		t.reading, t.asked = reading, m.ask()
	}
	return err == nil
}

func (t *transaction) beginFresh(ctx context.Context) (txn.Local, error) {
	m, began, first := t.manager, time.Now(), t.KnownIndex() == 0
	if !t.options.ReadOnly {
		t.subject = m.retries.Begin()
	}
	needs, err := t.AskIndex(ctx, func() { t.woken = m.feed.Anticipate() })
	if err != nil {
		return nil, err
	}
	if !t.options.ReadOnly && m.replica.State().Index < needs {
		m.noteFeedWait()
	}
	if t.options.ShownAtEnd && first && t.beginOldRead(ctx, began, needs) {
		return t.open(ctx, nil)
	}
	for {
		went, place := t.goBehind(ctx, needs)
		if went {
			return nil, nil
		}
		if err := t.readUnlessPlace(ctx, began, needs, place); !errors.Is(err, errPlaceFreed) {
			return t.open(ctx, err)
		}
	}
}

// readAt waits for a state that covers a read index, which was asked for at began.
func (t *transaction) readAt(ctx context.Context, began time.Time, index uint64) (err error) {
	if t.reading, err = t.manager.reader.freshAt(ctx, began, index); err == nil {
		t.reading.Env.Stale = t.options.Freshness != txn.Fresh // a freshness has one label on the local replica
	}
	return err
}

// noteFeedWait moves a device whose transactions keep waiting for the feed to the leader's. That brings each commit
// along with the read index that covers it, where another voter's is half a round trip later. The move itself holds
// the feed up for a round trip, so one wait is not enough.
func (m *Manager) noteFeedWait() {
	now := time.Now()
	if last := m.waited.Swap(&now); last != nil && now.Sub(*last) < waitingSpell {
		m.feed.PreferLeader()
	}
}

func (t *transaction) beginOptimistic(ctx context.Context) (err error) {
	m, o := t.manager, t.options
	if o.Freshness == txn.Chained && m.gate.Closed() && !m.linesUpLater(o.First) {
		if t.place, err = m.awaitPlace(ctx, contention.Bid{Topic: topicOf(o.First)}); err != nil {
			return err
		}
		if t.place != nil {
			t.reading = t.place.reading
			return nil
		}
	}
	// The leader must be found anyway, and its answer tells how far behind the replica is. Any transaction that
	// isn't retried asks only as it ends, since its caller is told whether what it saw is current then.
	if warm := m.strand.Warm(); !warm && t.Retried() {
		t.woken = m.feed.Anticipate()
		t.asked = m.ask()
	}
	wait := OwnWritesWait
	switch {
	case t.Retried() && m.conflicted.Load():
		wait = retriedWait
	case t.Retried(): // until a conflict has shown that the device's own commits may matter
		wait = 0
	case o.First.SQL != "" && t.foresee(ctx):
		wait = 0
	}
	t.reading, err = m.readStale(ctx, wait)
	return err
}

// linesUpLater reports whether a transaction can run its first query, if that is known, before it waits for a place.
func (m *Manager) linesUpLater(first programs.Statement) bool {
	from, _ := m.openings.find(first.SQL)
	return first.SQL != "" && from > 1
}

func (m *Manager) readStale(ctx context.Context, wait time.Duration) (*Reading, error) {
	if wait > 0 && m.replica.State().Index < m.strand.Own.Acknowledged() {
		m.feed.PreferLeader()
	}
	return m.reader.Stale(ctx, wait)
}
