package mobile

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// The levels at which a read can run.
const (
	// ReadFresh reflects every commit acknowledged before it started.
	ReadFresh = "fresh"
	// ReadStale answers from the local replica, with no network. It waits at most half a second, for the phone's own commits.
	ReadStale = "stale"
	// ReadWithQueued is ReadStale, and also shows what this device's queued writes would do. Stamp.Queued counts them.
	ReadWithQueued = "queued"
	// ReadRemote is fresh, and runs on a storage member. It works while the local replica catches up.
	ReadRemote = "remote"
)

func readOptions(level string) ([]strandline.Option, error) {
	switch level {
	case ReadFresh:
		return nil, nil
	case ReadStale:
		return []strandline.Option{strandline.Stale()}, nil
	case ReadWithQueued:
		return []strandline.Option{strandline.WithQueued()}, nil
	case ReadRemote:
		return []strandline.Option{strandline.Remote()}, nil
	default:
		return nil, coded(failure.New(failure.Invalid, "a read is fresh, stale, queued or remote, not %q", level))
	}
}

// Strand is one shared database, as this device sees it.
type Strand struct {
	node   *Node
	strand *strandline.Strand
}

// call is within, with the node's usual time limit.
func call[T any](s *Strand, fn func(context.Context) (T, error)) (T, error) {
	return within(s.node, s.node.timeout, fn)
}

// ID identifies the strand on every device.
func (s *Strand) ID() string { return s.strand.ID() }

// Name is the strand's name on this device.
func (s *Strand) Name() string { return s.strand.Name() }

// Member is the id of this device's member.
func (s *Strand) Member() string { return s.strand.Member() }

// StatusJSON reports what the device knows of the strand now.
func (s *Strand) StatusJSON() (string, error) {
	return call(s, func(ctx context.Context) (string, error) { return toJSON(s.strand.Status(ctx)) })
}

// ProgressListener follows a copy. leftMillis is 0 when it is unknown.
type ProgressListener interface {
	OnProgress(doneBytes, totalBytes, leftMillis int64)
}

// WaitReady waits until the local replica can answer reads. The copy goes on if time runs out. listener may be nil.
func (s *Strand) WaitReady(timeoutMillis int64, listener ProgressListener) error {
	ctx, cancel := context.WithTimeout(s.node.open, millis(timeoutMillis))
	defer cancel()
	return coded(s.strand.WaitReady(ctx, func(p strandline.Progress) {
		if listener != nil {
			listener.OnProgress(p.DoneBytes, p.TotalBytes, p.Left.Milliseconds())
		}
	}))
}

// Query runs one read-only statement at a level.
func (s *Strand) Query(query *Statement, level string) (*Result, error) {
	if query == nil {
		return nil, missing("statement")
	}
	opts, err := readOptions(level)
	if err != nil {
		return nil, err
	}
	return call(s, func(ctx context.Context) (*Result, error) {
		return resultFrom(s.strand.Query(ctx, query.statement, opts...))
	})
}

// Expect says that a write is coming, as when a payment screen opens. The device then keeps in touch with the storage
// members for 30 seconds, or until it is suspended, and writes in that time take about half as long.
// It returns at once, and changes no write's outcome.
func (s *Strand) Expect() { s.strand.Expect() }

// Exec commits one statement as a one-shot transaction.
func (s *Strand) Exec(statement *Statement) (*Result, error) {
	commit, err := s.Commit(NewBatch().Add(statement))
	if err != nil {
		return nil, err
	}
	return commit.Result(0)
}

// Commit runs a batch as a one-shot transaction. It can't conflict, and any failure undoes it all.
func (s *Strand) Commit(b *Batch) (*Commit, error) {
	opts, err := b.options()
	if err != nil {
		return nil, err
	}
	return call(s, func(ctx context.Context) (*Commit, error) {
		reply, err := s.strand.Batch(ctx, b.statements, opts...)
		if err != nil {
			return nil, err
		}
		return &Commit{Position: int64(reply.Position), results: reply.Results}, nil
	})
}

// Transaction is the body of [Strand.Update] or [Strand.View]. It may run more than once, so it must have no effect outside tx.
type Transaction interface {
	Run(tx *Tx) error
}

// Tx is a transaction on a private snapshot. It is valid only during [Transaction.Run].
type Tx struct {
	ctx context.Context
	tx  *strandline.Tx
}

// Run runs a statement. One that fails is undone, and the transaction goes on.
func (t *Tx) Run(statement *Statement) (*Result, error) {
	if statement == nil {
		return nil, missing("statement")
	}
	return resultFrom(t.tx.Run(t.ctx, statement.statement))
}

// Update runs body in a serializable transaction, again after each conflict, and returns the commit's position.
// body reads fresh, committed data. If it fails, nothing is written, and its own error is returned.
func (s *Strand) Update(body Transaction) (int64, error) { return s.update(body, strandline.Fresh()) }

// UpdateOptimistically is Update, but saves a round trip by starting at once on the local replica. body may then see
// old data, or this device's pending writes, so nothing that it reads may be used until the call has returned.
func (s *Strand) UpdateOptimistically(body Transaction) (int64, error) { return s.update(body) }

// UpdateRemotely is Update on a storage device, so it doesn't wait for a replica that is far behind.
// A later stale read may show an earlier state than body saw.
func (s *Strand) UpdateRemotely(body Transaction) (int64, error) {
	return s.update(body, strandline.Fresh(), strandline.Remote())
}

func (s *Strand) update(body Transaction, opts ...strandline.Option) (int64, error) {
	return transact(s, body, func(ctx context.Context, fn func(*strandline.Tx) error) (int64, error) {
		return position(s.strand.Update(ctx, fn, opts...))
	})
}

// View runs body on one read-only snapshot at a level.
func (s *Strand) View(body Transaction, level string) (*Stamp, error) {
	opts, err := readOptions(level)
	if err != nil {
		return nil, err
	}
	return transact(s, body, func(ctx context.Context, fn func(*strandline.Tx) error) (*Stamp, error) {
		stamp, err := s.strand.View(ctx, fn, opts...)
		return stampFrom(stamp), err
	})
}

// transact has run call body. The app's own error comes back untouched, so that it catches the exception that it threw.
func transact[T any](s *Strand, body Transaction, run func(context.Context, func(*strandline.Tx) error) (T, error)) (v T, err error) {
	if body == nil {
		return v, missing("transaction")
	}
	ctx, cancel := context.WithTimeout(s.node.open, s.node.timeout)
	defer cancel()
	var own error
	v, err = run(ctx, func(tx *strandline.Tx) error {
		own = body.Run(&Tx{ctx, tx})
		return own
	})
	if own != nil && errors.Is(err, own) {
		return v, own
	}
	return v, coded(err)
}

func position(p strandline.Position, err error) (int64, error) { return int64(p), err }
