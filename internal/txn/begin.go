package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/contention"
	"github.com/strandline/strandline/internal/engine"
)

const (
	// OwnWritesWait is how long a read that isn't fresh waits for the device's own commits.
	OwnWritesWait = 500 * time.Millisecond
	// For a transaction that is retried, a longer wait than retriedWait would cost more than the conflict that it might spare.
	retriedWait = 100 * time.Millisecond
	// Two waits for the feed within waitingSpell show that more will follow.
	waitingSpell = 2 * time.Second
)

// Begin starts a transaction, which the caller must Close.
func (m *Manager) Begin(ctx context.Context, o Options) (_ *Tx, err error) {
	t := &Tx{manager: m, options: o, effects: map[int]*effect{}}
	defer func() { err = t.unasked(m.explainClosing(err)) }()
	switch {
	case m.Retired():
		err = errCopyDropped
	case o.Level == Remote && o.ReadOnly && m.reader.knowsTime(): // otherwise a read index brings it
		t.goRemote(o.fresh)
	case o.Level == Remote:
		err = t.beginFresh(ctx)
	case o.Level == Queued:
		t.reading, err = m.readQueued(ctx)
	case o.Level == Stale:
		t.reading, err = m.reader.Stale(ctx, OwnWritesWait)
	case o.Level != Fresh && !m.behind():
		err = t.beginOptimistic(ctx)
	case o.Level == Fresh || !t.beginOnOldReplica(ctx):
		err = t.beginFresh(ctx)
	}
	if err == nil && t.remote == nil {
		t.local, err = m.pool.Begin(t.reading.Base, t.reading.Env, !o.ReadOnly)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// beginOnCopy moves a transaction that has shown nothing to the copy that its device has just begun, if that arrives in time.
func (t *Tx) beginOnCopy(ctx context.Context) error {
	m := t.manager
	reading, err := m.reader.freshAt(ctx, time.Now(), t.remote.needs)
	if err != nil {
		return err
	}
	reading.Env.Stale = t.options.Level != Fresh // a level has one label on the local replica
	onCopy, err := m.pool.Begin(reading.Base, reading.Env, !t.options.ReadOnly)
	if err != nil {
		reading.Release()
		return err
	}
	t.remote, t.reading, t.local, t.ran = nil, reading, onCopy, false
	return nil
}

// beginOnOldReplica gives the first attempt of a retried transaction its chance on a replica that is far behind, and
// reports whether it could. What it reads may well still hold, and the leader will say.
func (t *Tx) beginOnOldReplica(ctx context.Context) bool {
	m := t.manager
	if !t.options.retried || t.options.fresh != 0 {
		return false
	}
	reading, err := m.reader.Stale(ctx, 0)
	if err == nil {
		m.warm()
		t.reading, t.asked = reading, m.ask()
	}
	return err == nil
}

func (t *Tx) beginFresh(ctx context.Context) (err error) {
	m, o, began := t.manager, &t.options, time.Now()
	if o.fresh == 0 {
		if t.declared() {
			m.warm()
		}
		if o.Level != Remote {
			t.woken = m.feed.Anticipate()
		}
		if o.fresh, err = m.reader.ReadIndex(ctx); err != nil {
			return err
		}
	}
	needs := max(o.fresh, m.strand.Own.Acknowledged()) // a retry's index may be older than other transactions of this device
	// A voter's snapshot is ahead of the replica, and the next stale read would go back. So only a caller may choose one.
	if o.Level == Remote || m.strand.KeepsNoCopy() {
		t.goRemote(needs)
		return nil
	}
	if !o.ReadOnly && m.replica.State().Index < needs {
		m.noteFeedWait()
	}
	if t.reading, err = m.reader.freshAt(ctx, began, needs); err == nil {
		t.reading.Env.Stale = o.Level != Fresh // a level has one label on the local replica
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

// declared reports whether the transaction means to write.
func (t *Tx) declared() bool {
	return !t.options.ReadOnly && (t.options.Declared || t.options.Level >= Optimistic)
}

func (t *Tx) beginOptimistic(ctx context.Context) (err error) {
	m, o := t.manager, t.options
	if o.Level == Chained && m.gate.Closed() && !m.linesUpLater(o.First) {
		if t.place, err = m.awaitPlace(ctx, contention.Claim{Topic: topicOf(o.First)}); err != nil {
			return err
		}
		if t.place != nil {
			t.reading = t.place.reading
			return nil
		}
	}
	// The leader must be found anyway, and its answer tells how far behind the replica is. Any transaction that
	// isn't retried asks only as it ends, since its caller is told whether what it saw is current then.
	if warm := m.warm(); !warm && o.retried {
		t.woken = m.feed.Anticipate()
		t.asked = m.ask()
	}
	wait := OwnWritesWait
	switch {
	case o.retried && m.conflicted.Load():
		wait = retriedWait
	case o.retried: // until a conflict has shown that the device's own commits may matter
		wait = 0
	case o.First.SQL != "" && t.foresee(ctx):
		wait = 0
	}
	t.reading, err = m.readStale(ctx, wait)
	return err
}

// linesUpLater reports whether a transaction can run its first query, if that is known, before it waits for a place.
func (m *Manager) linesUpLater(first engine.Statement) bool {
	from, _ := m.openings.find(first.SQL)
	return first.SQL != "" && from > 1
}

func (m *Manager) readStale(ctx context.Context, wait time.Duration) (*Reading, error) {
	if wait > 0 && m.replica.State().Index < m.strand.Own.Acknowledged() {
		m.feed.PreferLeader()
	}
	return m.reader.Stale(ctx, wait)
}

// warm has the next read index ready the leader for a write, and reports whether one could be sent without that.
func (m *Manager) warm() bool { return m.strand.Removed() || m.strand.Courier.Warm() }
