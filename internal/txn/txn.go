// Package txn runs a device's interactive transactions in one strand. It decides on which state each starts, where its
// statements run, and how it ends.
//
// A transaction runs on the local replica or, if its caller asks or there is none, on a voter. Either way the device keeps the
// record of what the application saw, and the leader validates that record. So nothing here can break
// serializability. What this package must uphold is that a transaction is shown only what its [Level] allows.
package txn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/contention"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/follow"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
)

// Level says what a transaction may be shown.
type Level int

// The levels. Those from Optimistic on are validated even if they write nothing.
const (
	// Fresh shows only committed data, and every commit acknowledged before the transaction began.
	Fresh Level = iota
	// Remote is Fresh on a voter.
	Remote
	// Stale shows the local replica, after a moment's wait for this device's own commits.
	Stale
	// Queued is Stale, with the device's queued writes run on top. It is read-only.
	Queued
	// Optimistic is Stale, but its commit validates what it saw.
	Optimistic
	// Chained is Optimistic, unless the device is contended. Then it waits for a place in a chain, and sees the
	// transactions before it there, which may yet fail. So it is validated however it ends.
	Chained
)

// Options describe a transaction.
type Options struct {
	Level    Level
	ReadOnly bool
	// Declared says that a Fresh transaction means to write, so that the leader is readied for that as it begins.
	Declared bool
	// First is the first query of an optimistic transaction, if that is known.
	First engine.Statement
	// Key is an idempotency key.
	Key string

	// retried says that the transaction runs again by itself after a conflict.
	retried bool
	// careful says that an earlier attempt deferred a write which then failed.
	careful bool
	// fresh, unless 0, is a log index that covers every commit acknowledged before the application's call began.
	fresh uint64
}

// Manager holds what a device's transactions in one strand share. It is safe for concurrent use.
type Manager struct {
	ctx       context.Context //nolint:containedctx // the strand's lifetime
	strand    *local.Strand
	reader    *Reader
	submitter *Submitter
	client    *RemoteClient
	feed      *follow.Feed
	replica   *replica.Replica
	pool      *engine.Pool

	gate      contention.Gate[*place]
	openings  openings
	forecasts forecasts
	chaining  *task.Worker
	// conflicted says that this device's transactions read what others, or they themselves, keep changing.
	conflicted atomic.Bool
	// misread says that one of them conflicted on something other than a guard.
	misread atomic.Bool
	// waited is when a fresh transaction last had to wait for the feed.
	waited atomic.Pointer[time.Time]
	// placed is when a verdict last passed through PlaceFailure.
	placed atomic.Pointer[time.Time]
	// missed is the latest index that the replica failed to reach in time.
	missed atomic.Pointer[miss]
}

// New returns a Manager whose background work ends with the strand.
func New(reader *Reader, submitter *Submitter) *Manager {
	s := reader.Strand
	m := &Manager{
		forecasts: forecasts{running: task.NewLongLock()},
		ctx:       s.Context(), strand: s, replica: s.Replica, pool: s.Device.Pool,
		reader: reader, submitter: submitter, client: reader.remote, feed: reader.feed,
	}
	m.chaining = task.NewWorker(m.sendChains)
	return m
}

// Close waits for the background work, which must have been told to end.
func (m *Manager) Close() { m.chaining.Close() }

// Retry calls attempt with one transaction after another, until one ends in anything but a conflict or a lost snapshot.
// attempt must end the transaction, and return what [Tx.Finish] did.
// Unless ctx has a deadline, no attempt starts after [timing.Call].
//
// This is the only loop that repeats a transaction. It needs no pause, since each conflict has cost a round trip
// and a contended device waits in line. Every other error is final, overloaded too.
func (m *Manager) Retry(ctx context.Context, o Options, attempt func(*Tx) (Receipt, error)) (Receipt, error) {
	_, bounded := ctx.Deadline()
	o.retried = true
	for began := time.Now(); ; {
		t, err := m.Begin(ctx, o)
		if err != nil {
			return Receipt{}, err
		}
		receipt, err := attempt(t)
		if !failure.BeginAgain(err) || !bounded && time.Since(began) > timing.Call {
			return receipt, err
		}
		// A verdict was given after the call began, so its index is as good as a read index.
		o.fresh, o.careful = max(o.fresh, receipt.Index), o.careful || t.remote != nil && t.remote.misjudged
	}
}
