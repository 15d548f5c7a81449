package localtxn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// oldState is a [txn.OldState].
type oldState struct {
	reading *Reading
	// tx is nil once it is closed.
	tx *engine.Tx
}

// goBehind sends a transaction to a voter if the replica is far from a read index, and reports whether it did.
// One that can only read waits instead, so that its position says how fresh it is.
func (t *transaction) goBehind(ctx context.Context, readIndex uint64) bool {
	m := t.manager
	if t.options.ReadOnly || !m.strand.Verified() || m.reaches(ctx, readIndex, false) {
		return false
	}
	reading, err := m.reader.Stale(ctx, 0)
	if err != nil {
		return false
	}
	if reading.Snapshot.History() == m.strand.History() {
		if tx, err := m.pool.BeginUntil(ctx, reading.Base, reading.Env, true); err == nil {
			if t.GoBehind(readIndex, reading.Env, &oldState{reading, tx}) {
				return true
			}
			tx.Close()
		}
	}
	reading.Release()
	return false
}

func (o *oldState) Stamp() txn.Stamp { return o.reading.Stamp() }

func (o *oldState) Agrees(ctx context.Context, statements []programs.Statement, results []*programs.Result, record *programs.Record) bool {
	for i, s := range statements {
		own, err := o.tx.Run(ctx, s)
		if i < len(results) && (err != nil || own.RowsAffected != results[i].RowsAffected) {
			return false
		}
	}
	return !record.UsedPosition() && o.tx.SawTheSame(record)
}

func (o *oldState) Close() {
	if o.tx != nil {
		o.tx.Close()
		o.reading.Release()
		o.tx = nil
	}
}

func (m *Manager) Reaches(ctx context.Context, index uint64) bool {
	return m.replica.Advanced().Until(ctx, func() bool { return m.holds(index) }) == nil
}

func (m *Manager) Resume(ctx context.Context, h txn.Handle, index uint64, record programs.Record) (txn.Local, error) {
	t := &transaction{Handle: h, manager: m, options: h.Options(), ran: record.Statements() > 0}
	err := t.readAt(ctx, time.Now(), index)
	if err == nil {
		err = t.resumeOn(ctx, record, t.reading)
	}
	if err != nil {
		t.Release()
		return nil, err
	}
	return t, nil
}
