// Package txn runs a device's interactive transactions in one strand. It decides on which state each starts, where its
// statements run, and how it ends.
//
// A transaction runs on the local replica or, if its caller asks or there is none, on a voter. Either way the device keeps the
// record of what the application saw, and the leader validates that record. So nothing here can break
// serializability. What this package must uphold is that a transaction is shown only what its [Freshness] allows.
//
// It needs no SQLite. Package localtxn is the [Copy] of a device that has a replica.
package txn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
)

// Freshness says what a transaction may be shown.
type Freshness int

// Its values. Those from Optimistic on are validated even if they write nothing.
const (
	// Fresh shows only committed data, and every commit acknowledged before the transaction began.
	Fresh Freshness = iota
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
	Freshness Freshness
	ReadOnly  bool
	// ShownAtEnd says that a read-only transaction is retried, and that its caller uses nothing of it until it has ended.
	ShownAtEnd bool
	// Declared says that a Fresh transaction means to write, so that the leader is readied for that as it begins.
	Declared bool
	// First is the first query of an optimistic transaction, if that is known.
	First programs.Statement
	// Key is an idempotency key.
	Key string

	// retried says that the transaction runs again by itself after a conflict.
	retried bool
	// careful says that an earlier attempt deferred a write which then failed.
	careful bool
	// fresh, unless 0, is a log index that covers every commit acknowledged before the application's call began.
	fresh uint64
}

// Manager begins a device's transactions in one strand. It is safe for concurrent use.
type Manager struct {
	strand    *member.Strand
	submitter *Submitter
	client    *RemoteClient
	copy      Copy
	// behind counts the open transactions that [Handle.GoBehind] has sent to a voter.
	behind atomic.Int32
	// leftBehind is broadcast as one of those ends.
	leftBehind task.Signal
	// onVoters counts the others that run on one.
	onVoters atomic.Int32
	// misread is when one of either kind last lost to another transaction.
	misread atomic.Pointer[time.Time]
}

// Idle reports whether no transaction is open on a voter. The rest show by their snapshots.
func (m *Manager) Idle() bool { return m.behind.Load() == 0 && m.onVoters.Load() == 0 }

// New returns a Manager that runs transactions on a copy, or through a client on the voters.
func New(submitter *Submitter, client *RemoteClient, c Copy) *Manager {
	return &Manager{strand: submitter.Strand, submitter: submitter, client: client, copy: c}
}

// Copy returns what the Manager was given.
func (m *Manager) Copy() Copy { return m.copy }

// PlaceFailure is [Copy.PlaceFailure].
func (m *Manager) PlaceFailure(ctx context.Context, r Receipt, err error) Receipt {
	return m.copy.PlaceFailure(ctx, r, err)
}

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
