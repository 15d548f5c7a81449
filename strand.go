package strandline

import (
	"context"
	"database/sql"
	"iter"
)

// Strand is one shared database, as this device sees it.
type Strand struct{}

// ID identifies the strand on every device, for as long as it exists.
func (s *Strand) ID() string { return "" }

// Name is the strand's name on this device.
func (s *Strand) Name() string { return "" }

// Member is the id of the member that this device belongs to, as strand_member() gives it.
func (s *Strand) Member() string { return "" }

// WaitReady waits until the local replica can answer reads. progress may be nil.
func (s *Strand) WaitReady(ctx context.Context, progress func(Progress)) error { return errUnwired }

// Exec commits one statement as a one-shot transaction. See [Strand.Batch].
func (s *Strand) Exec(ctx context.Context, text string, args ...any) (*Result, error) {
	return nil, errUnwired
}

// Batch commits statements as a one-shot transaction: the leader runs them, so they can't conflict,
// and any failure undoes them all. It takes [Key] and [ForeignKeysOff].
func (s *Strand) Batch(ctx context.Context, statements []Statement, opts ...Option) (Reply, error) {
	return Reply{}, errUnwired
}

// Query runs one read-only statement. It is fresh unless given [Stale] or [Remote].
func (s *Strand) Query(ctx context.Context, query Statement, opts ...Option) (*Result, error) {
	return nil, errUnwired
}

// Run is for SQL that the caller didn't write. It runs statements as one transaction: as a read if none of them
// writes, and as a Batch otherwise. It takes the options of both, and [ReadOnly].
func (s *Strand) Run(ctx context.Context, statements []Statement, opts ...Option) (Reply, error) {
	return Reply{}, errUnwired
}

// Describe prepares a statement against the local replica's schema.
func (s *Strand) Describe(ctx context.Context, text string) (Description, error) {
	return Description{}, errUnwired
}

// View calls fn with a read-only snapshot, and returns its stamp. It is fresh unless given [Stale] or [Remote].
// With Remote, fn may be called again if what it read changes between its statements.
func (s *Strand) View(ctx context.Context, fn func(*Tx) error, opts ...Option) (Stamp, error) {
	return Stamp{}, errUnwired
}

// Update calls fn in a serializable transaction and commits it. After a conflict it calls fn again, until ctx ends,
// so fn must have no effect outside the transaction.
//
// If fn returns an error nothing is written, and the error is returned once what fn saw is confirmed to be current.
// So "insufficient funds" never rests on an old snapshot.
func (s *Strand) Update(ctx context.Context, fn func(*Tx) error, opts ...Option) (Position, error) {
	return 0, errUnwired
}

// Begin starts a transaction that the caller must end with Commit or Rollback. ctx bounds only the call.
// The snapshot is fresh unless given [Stale] or [Optimistic]; [Remote] implies [ReadOnly].
func (s *Strand) Begin(ctx context.Context, opts ...Option) (*Tx, error) { return nil, errUnwired }

// Watch yields a query's result at once, and again whenever it changes, until ctx ends or after an error.
// Results come from the local replica, so they are labelled stale. A slow receiver skips to the latest.
func (s *Strand) Watch(ctx context.Context, query Statement) iter.Seq2[*Result, error] {
	return func(yield func(*Result, error) bool) { yield(nil, errUnwired) }
}

// Export writes a snapshot to a new, ordinary SQLite file. It is fresh unless given [Stale].
func (s *Strand) Export(ctx context.Context, path string, opts ...Option) (Stamp, error) {
	return Stamp{}, errUnwired
}

// DB returns a database/sql handle whose reads use opts. Closing it leaves the node open.
func (s *Strand) DB(opts ...Option) *sql.DB { return nil }
