package strandline

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/strand"
)

// Strand is one shared database, as this device sees it.
type Strand struct {
	owner *Node
	part  atomic.Pointer[part]
}

// ID identifies the strand on every device, for as long as it exists.
func (s *Strand) ID() string {
	return s.strand().ID().String()
}

// Name is the strand's name on this device.
func (s *Strand) Name() string {
	return s.strand().Name()
}

// Member is the id of the member that this device belongs to, as strand_member() gives it.
func (s *Strand) Member() string {
	return s.strand().Member()
}

const progressEvery = 200 * time.Millisecond

// WaitReady waits until the local replica can answer reads. progress may be nil.
func (s *Strand) WaitReady(ctx context.Context, progress func(Progress)) error {
	for {
		wait, cancel := context.WithTimeout(ctx, progressEvery)
		err := s.outlast(wait, func(p *part) error { return p.WaitReady(wait) })
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if copying := progressOf(s.strand().Status().CatchUp); copying != nil && progress != nil {
			progress(*copying)
		}
	}
}

// confirm returns once the local replica is as current as o asks.
func (s *Strand) confirm(ctx context.Context, o options) error {
	reading, err := s.strand().Read(ctx, o.readLevel())
	if err == nil {
		reading.Release()
	}
	return err
}

// Exec commits one statement as a one-shot transaction. See [Strand.Batch].
func (s *Strand) Exec(ctx context.Context, text string, args ...any) (*Result, error) {
	return lastResult(s.Batch(ctx, []Statement{SQL(text, args...)}))
}

// Batch commits statements as a one-shot transaction: the leader runs them, so they can't conflict,
// and any failure undoes them all. It takes [Key] and [ForeignKeysOff].
func (s *Strand) Batch(ctx context.Context, statements []Statement, opts ...Option) (Reply, error) {
	o := gather(opts)
	program, err := oneShot(statements, o)
	if err != nil {
		return Reply{}, err
	}
	return newReply(s.strand().Submit(ctx, strand.Request{Program: program, Key: o.key}))
}

// Query runs one read-only statement. It is fresh unless given [Stale] or [Remote].
func (s *Strand) Query(ctx context.Context, query Statement, opts ...Option) (*Result, error) {
	return lastResult(s.read(ctx, []Statement{query}, gather(opts)))
}

// Run is for SQL that the caller didn't write. It runs statements as one transaction: as a read if none of them
// writes, and as a Batch otherwise. It takes the options of both, and [ReadOnly].
func (s *Strand) Run(ctx context.Context, statements []Statement, opts ...Option) (Reply, error) {
	o := gather(opts)
	if !o.readOnly && slices.ContainsFunc(statements, func(s Statement) bool { return engine.Writes(s.SQL) }) {
		return s.Batch(ctx, statements, opts...)
	}
	return s.read(ctx, statements, o)
}

func (s *Strand) read(ctx context.Context, statements []Statement, o options) (Reply, error) {
	if o.remote {
		return s.readRemotely(ctx, statements)
	}
	tx, err := s.begin(ctx, options{stale: o.stale, readOnly: true})
	if err != nil {
		return Reply{}, err
	}
	defer tx.Discard()
	reply := Reply{Stamp: tx.Stamp(), Results: make([]*Result, len(statements))}
	for i, statement := range statements {
		if reply.Results[i], err = tx.Run(ctx, statement); err != nil {
			return Reply{Stamp: reply.Stamp}, err
		}
	}
	return reply, nil
}

func (s *Strand) readRemotely(ctx context.Context, statements []Statement) (Reply, error) {
	program, err := oneShot(statements, options{})
	if err != nil {
		return Reply{}, err
	}
	return newReply(s.strand().Remote(ctx, program))
}

// Describe prepares a statement against the local replica's schema.
func (s *Strand) Describe(ctx context.Context, text string) (Description, error) {
	tx, err := s.begin(ctx, options{stale: true})
	if err != nil {
		return Description{}, err
	}
	defer tx.Discard()
	return tx.Describe(text)
}

// View calls fn with a read-only snapshot, and returns its stamp. It is fresh unless given [Stale] or [Remote].
// With Remote, fn may be called again if what it read changes between its statements.
func (s *Strand) View(ctx context.Context, fn func(*Tx) error, opts ...Option) (Stamp, error) {
	o := gather(opts)
	o.readOnly = true
	for {
		tx, err := s.begin(ctx, o)
		if err != nil {
			return Stamp{}, err
		}
		if err := tx.view(ctx, fn); !errors.Is(tx.err, ErrConflict) {
			return tx.Stamp(), err
		}
	}
}

// Update calls fn in a serializable transaction and commits it. After a conflict it calls fn again, until ctx ends,
// so fn must have no effect outside the transaction.
//
// If fn returns an error nothing is written, and the error is returned once what fn saw is confirmed to be current.
// So "insufficient funds" never rests on an old snapshot. It takes [Fresh], [Key], [StartsWith] and [ForeignKeysOff].
func (s *Strand) Update(ctx context.Context, fn func(*Tx) error, opts ...Option) (Position, error) {
	given := gather(opts)
	o := options{optimism: strand.Retried, foreignKeysOff: given.foreignKeysOff, first: given.first, fresh: given.fresh, key: given.key}
	var fresh uint64
	for {
		tx, err := s.begin(ctx, o)
		if err != nil {
			return 0, err
		}
		tx.reading.Fresh = fresh
		receipt, refusal, err := tx.update(ctx, fn)
		if !errors.Is(err, ErrConflict) {
			return receipt.Position, cmp.Or(err, refusal)
		}
		fresh = cmp.Or(fresh, receipt.Index)
	}
}

// Begin starts a transaction that the caller must end with Commit or Rollback. ctx bounds only the call.
// The snapshot is fresh unless given [Stale], [Optimistic] or [Chained]; [Remote] implies [ReadOnly].
func (s *Strand) Begin(ctx context.Context, opts ...Option) (*Tx, error) {
	return s.begin(ctx, gather(opts))
}

// Export writes a snapshot to an ordinary SQLite file, replacing any database at path. It is fresh unless given [Stale].
func (s *Strand) Export(ctx context.Context, path string, opts ...Option) (Stamp, error) {
	reading, err := s.strand().Read(ctx, gather(opts).readLevel())
	if err != nil {
		return Stamp{}, err
	}
	defer reading.Release()
	return stampOf(reading), engine.Export(ctx, reading.Base.Pages, path)
}
