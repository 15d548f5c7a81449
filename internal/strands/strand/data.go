package strand

import (
	"context"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// The two that a read of the replica can have. A fresh one needs a quorum.
const (
	Fresh = txn.Fresh
	Stale = txn.Stale
)

// WaitReady returns once the device has a copy of the strand that it can read, or needs none.
func (s *Strand) WaitReady(ctx context.Context) error {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	err = s.local.Replica.Advanced().Until(ctx, func() bool { return s.local.Ready() || s.ReadsStale() || s.local.Removed() })
	if s.local.Removed() {
		return s.local.WhyRemoved()
	}
	return err
}

// Read returns a snapshot. Its position is never lower than that of an earlier one on this device.
func (s *Strand) Read(ctx context.Context, freshness txn.Freshness) (*localtxn.Reading, error) {
	if freshness == Stale {
		return s.reader.Stale(ctx, localtxn.OwnWritesWait)
	}
	return s.reader.Fresh(ctx)
}

// MayLackOwnWrites reports whether the replica may lack a commit that was acknowledged to this device.
func (s *Strand) MayLackOwnWrites() bool { return s.local.Own.MayLack(s.local.Replica.State().Index) }

// WaitApplied returns once the replica has reached a committed index. See [localtxn.Reader.WaitApplied].
func (s *Strand) WaitApplied(ctx context.Context, index uint64) error {
	return s.reader.WaitApplied(ctx, index)
}

// Remote runs a read-only program, fresh, on a storage member.
func (s *Strand) Remote(ctx context.Context, program []byte) (Receipt, error) {
	return s.remote.Run(ctx, program)
}

type (
	// Request is one transaction.
	Request = txn.Request
	// Receipt says where a verdict stands in the order.
	Receipt = txn.Receipt
)

// Expect says that a write is coming. See [member.Strand.Expect].
func (s *Strand) Expect() { s.local.Expect() }

// Submit sends a transaction to the leader and waits for its verdict. See [txn.Submitter.Submit].
func (s *Strand) Submit(ctx context.Context, r Request) (Receipt, error) {
	return s.contact.Submit(ctx, r)
}

// Transactions returns what runs the device's interactive transactions.
func (s *Strand) Transactions() *txn.Manager { return s.transactions }

// FileBytes is the size of the replica with its free pages.
func (s *Strand) FileBytes() int64 { return int64(s.local.Replica.Pages().Count()) * pages.Size }

// Outbox returns the strand's queued writes.
func (s *Strand) Outbox() *outbox.Outbox { return s.submitter.Outbox }

// Watcher collects the tables that commits change.
type Watcher = replica.Watcher

// Watch returns a Watcher, which the caller must Close. While one is open, the device checks that its feed is alive.
func (s *Strand) Watch() *Watcher {
	w := s.local.Replica.Watch()
	s.feed.Need(0)
	s.seat.AskForNews()
	return w
}
