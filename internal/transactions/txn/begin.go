package txn

import (
	"context"
	"time"
)

// Begin starts a transaction, which the caller must Close.
func (m *Manager) Begin(ctx context.Context, o Options) (_ *Tx, err error) {
	t := &Tx{manager: m, options: o, began: time.Now(), effects: map[int]*effect{}}
	// A voter's snapshot is ahead of a replica, and the next stale read would go back. So with a copy, only a caller may choose one.
	onVoter := o.Freshness == Remote || (m.strand.KeepsNoCopy() && o.Freshness != Stale && o.Freshness != Queued)
	switch {
	case m.Retired():
		err = errCopyDropped
	case onVoter:
		err = t.beginRemote(ctx)
	default:
		t.local, err = m.copy.Begin(ctx, Handle{t})
	}
	if err != nil {
		return nil, t.unasked(m.explainClosing(err))
	}
	return t, nil
}

func (t *Tx) beginRemote(ctx context.Context) error {
	if o := t.options; o.Freshness == Remote && o.ReadOnly && t.manager.strand.KnowsTime() { // otherwise a read index brings it
		t.goRemote(o.fresh)
		return nil
	}
	needs, err := t.askIndex(ctx, func() {})
	if err == nil {
		t.goRemote(needs)
	}
	return err
}

// askIndex returns the least log index that a fresh transaction may be shown. If it must ask the voters, it calls asking first.
func (t *Tx) askIndex(ctx context.Context, asking func()) (_ uint64, err error) {
	m, o := t.manager, &t.options
	if o.fresh == 0 {
		if meansToWrite := !o.ReadOnly && (o.Declared || o.Freshness >= Optimistic); meansToWrite {
			m.strand.Warm()
		}
		asking()
		if o.fresh, err = m.copy.ReadIndex(ctx); err != nil {
			return 0, err
		}
	}
	return max(o.fresh, m.submitter.own.Acknowledged()), nil // a retry's index may be older than other transactions of this device
}

// beginOnCopy moves a transaction that has shown nothing to the copy that its device has just begun, if that arrives in time.
func (t *Tx) beginOnCopy(ctx context.Context) error {
	t.remote.close()
	onCopy, err := t.manager.copy.BeginAt(ctx, Handle{t}, t.remote.needs)
	if err == nil {
		t.remote, t.local, t.ran = nil, onCopy, false
	}
	return err
}
