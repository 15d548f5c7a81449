// Package localtxn runs transactions on a device's replica: its own, for package txn, and on a voter those of other devices.
// It decides on which state each starts, and chains those that keep conflicting.
package localtxn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Manager is a replica's [txn.Copy], and holds what the transactions there share. It is safe for concurrent use.
type Manager struct {
	ctx       context.Context //nolint:containedctx // the strand's lifetime
	strand    *local.Strand
	reader    *Reader
	submitter *txn.Submitter
	pending   *pending
	kept      *KeptViews
	feed      *follow.Feed
	replica   *replica.Replica
	pool      *engine.Pool

	gate      contention.Gate[*place]
	retries   contention.Retries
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
	// missed is the latest index that the replica failed to reach in time for a transaction, and readMissed for a read.
	missed, readMissed atomic.Pointer[miss]
}

// New returns a Manager whose background work ends with the strand.
func New(reader *Reader, submitter *txn.Submitter, own *OwnWrites, kept *KeptViews) *Manager {
	s := reader.Strand
	m := &Manager{
		forecasts: forecasts{running: task.NewLongLock()},
		ctx:       s.Context(), strand: s, replica: s.Replica, pool: s.Device.Pool,
		reader: reader, submitter: submitter, pending: &own.pending, feed: reader.feed, kept: kept,
	}
	m.chaining = task.NewGuardedWorker(m.strand.Panicked, m.sendChains)
	return m
}

// Close waits for the background work, which must have been told to end.
func (m *Manager) Close() {
	m.chaining.Close()
	m.forecasts.close()
}

// ReadIndex is [Reader.ReadIndex].
func (m *Manager) ReadIndex(ctx context.Context) (uint64, error) { return m.reader.ReadIndex(ctx) }
