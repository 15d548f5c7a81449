package localtxn

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/replication/replica"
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
// One that can only read waits instead, since its answers may be large. place is as for [txn.Handle.GoBehind].
func (t *transaction) goBehind(ctx context.Context, readIndex uint64) (went bool, place <-chan struct{}) {
	m := t.manager
	if t.options.ReadOnly || !m.strand.Verified() || m.reaches(ctx, readIndex, false) {
		return false, nil
	}
	reading := m.oldReading(ctx)
	if reading == nil {
		return false, nil
	}
	if tx, err := m.pool.BeginUntil(ctx, reading.Base, reading.Env, true); err == nil {
		if place = t.GoBehind(readIndex, reading.Env, &oldState{reading, tx}); place == nil {
			return true, nil
		}
		tx.Close()
	}
	reading.Release()
	return false, place
}

// oldReading returns the replica as it is, or nil unless that is an earlier state of the voters' history.
func (m *Manager) oldReading(ctx context.Context) *Reading {
	reading, err := m.reader.Stale(ctx, 0)
	if err != nil {
		return nil
	}
	if reading.Snapshot.History() != m.strand.History() {
		reading.Release()
		return nil
	}
	return reading
}

var errPlaceFreed = errors.New("a transaction from behind has ended")

// readUnlessPlace is [transaction.readAt], which gives up with errPlaceFreed once place is closed. That may be nil.
func (t *transaction) readUnlessPlace(ctx context.Context, began time.Time, index uint64, place <-chan struct{}) error {
	if place == nil {
		return t.readAt(ctx, began, index)
	}
	waiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		select {
		case <-place:
			stop(errPlaceFreed)
		case <-waiting.Done():
		}
	}()
	err := t.readAt(waiting, began, index)
	switch {
	case err == nil || !errors.Is(context.Cause(waiting), errPlaceFreed):
		return err
	case time.Since(began) > longestRequest:
		return replica.ErrCopying
	}
	return errPlaceFreed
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
