package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Copy runs transactions on a device's replica. It is safe for concurrent use.
type Copy interface {
	// Begin starts a transaction on a state that its freshness allows, and BeginAt on one that covers a read index.
	// Begin returns nothing if it has called [Handle.GoBehind].
	Begin(ctx context.Context, h Handle) (Local, error)
	BeginAt(ctx context.Context, h Handle, index uint64) (Local, error)
	// Resume is BeginAt for a transaction that has run elsewhere. It fails unless all that the record has seen holds there too.
	Resume(ctx context.Context, h Handle, index uint64, record programs.Record) (Local, error)
	// Reaches waits for the replica to hold a log index, and reports whether it does.
	Reaches(ctx context.Context, index uint64) bool
	// ReadIndex returns a log index that covers every commit acknowledged before the call.
	ReadIndex(ctx context.Context) (uint64, error)
	// AwaitShown returns once no later read of the replica can go back behind a receipt, for a call that began earlier.
	AwaitShown(ctx context.Context, began time.Time, r Receipt) error
	// PlaceFailure leaves a failure its position only if the same holds of that, or does in a moment.
	PlaceFailure(ctx context.Context, r Receipt, err error) Receipt
}

// Local is the part of a [Tx] that is on the replica. Where a method has no comment, it is as on Tx.
type Local interface {
	// Record is valid until the next statement.
	Record() *programs.Record
	Stamp() Stamp
	Ahead() bool
	Ran() bool
	Tables() []string
	Outdated() func() bool
	Run(ctx context.Context, s programs.Statement) (*programs.Result, error)
	Describe(ctx context.Context, sql string) (programs.Description, error)
	Finish(ctx context.Context, commit bool) (Receipt, error)
	// Release lets go of the snapshot. It is called once.
	Release()
	// Close ends what else is under way. It may be called again.
	Close()
}

// Stamp says which state an answer came from.
type Stamp struct {
	Position                                           uint64
	Stale, LacksOwnWrites, Provisional, Remote, Behind bool
	Queued                                             int
}

// Handle is what a [Local] may ask of its transaction, and an application may not.
type Handle struct{ tx *Tx }

// Options returns those that the transaction began with.
func (h Handle) Options() Options { return h.tx.options }

// Retried reports whether it runs again by itself after a conflict.
func (h Handle) Retried() bool { return h.tx.options.retried }

// KnownIndex returns a log index that covers every commit acknowledged before the application's call began, or 0.
func (h Handle) KnownIndex() uint64 { return h.tx.options.fresh }

// AskIndex is [Tx.askIndex].
func (h Handle) AskIndex(ctx context.Context, asking func()) (uint64, error) {
	return h.tx.askIndex(ctx, asking)
}

// Err is [Tx.Err].
func (h Handle) Err() error { return h.tx.Err() }

// EndsOpen reports whether its last statements are left to the leader.
func (h Handle) EndsOpen() bool { return h.tx.ending != nil }

// Encode returns what is sent to the leader, to be committed if write is set and otherwise only validated.
func (h Handle) Encode(write bool) (*wire.Transaction, error) {
	h.tx.askEffects()
	return h.tx.transaction(h.tx.localProgram(write), write)
}

// RefreshEffects follows a move to another snapshot.
func (h Handle) RefreshEffects(refresh func(*programs.Result)) {
	for _, e := range h.tx.effects {
		refresh(e.Result)
	}
}

// LearnEffects takes the results of the commit.
func (h Handle) LearnEffects(results []byte) error { return h.tx.learnEffects(results) }

// Release lets go of all that isn't needed to get a verdict.
func (h Handle) Release() { h.tx.release() }
