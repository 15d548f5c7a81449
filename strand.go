package strandline

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/operations/admin"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/operations/rewind"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Strand is one shared database, as this device sees it. Most applications need only these of its methods:
//
//   - To write: [Strand.Exec], [Strand.Batch], [Strand.Update] and [Strand.Begin].
//   - To write while offline: [Strand.Queue], [Strand.Await], [Strand.WatchOutbox] and [Strand.Dismiss].
//   - To read: [Strand.Query], [Strand.View] and [Strand.Watch].
//   - To do either through database/sql: [Strand.DB].
//   - To set up: [Strand.Migrate], [Strand.Invite] and [Strand.WaitReady].
//
// The rest are for whoever runs it. Start with [Strand.Doctor], [Strand.Members], [Strand.AddHost] and [Strand.Backup].
type Strand struct {
	owner *Node
	held  *handle.Strand
}

func (s *Strand) strand() *handle.Part { return s.held.Part() }

func (s *Strand) admin() admin.Strand { return admin.Strand{Strand: s.held} }

func (s *Strand) past() rewind.Strand { return rewind.Strand{Strand: s.held} }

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

// WaitReady waits until the local replica can answer reads. progress may be nil.
func (s *Strand) WaitReady(ctx context.Context, progress func(Progress)) error {
	for {
		wait, cancel := context.WithTimeout(ctx, timing.Progress)
		err := s.held.Outlast(wait, func(p *handle.Part) error { return p.WaitReady(wait) })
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
	return s.held.Confirm(ctx, o.ofReplica())
}

// Expect says that a write is coming, as when a payment screen opens. The device then keeps in touch with the storage
// members for 30 seconds, or until it is suspended, and writes in that time take about half as long.
// It returns at once, and changes no write's outcome.
func (s *Strand) Expect() { s.strand().Expect() }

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
	// All that such a member can run is queries, and migrations that have nothing to do. If those fail, the leader has the last
	// word: it may know of a newer grant, or of an earlier outcome under the key.
	if s.mayOnlyRead() {
		if reply, err := s.runAsReader(ctx, statements); err == nil || errors.Is(err, ErrNoQuorum) || errors.Is(err, ErrCatchingUp) {
			return reply, err
		}
	}
	if o.Key != "" && sqltext.UndoesAll(textsOf(statements)) { // a rollback leaves its key free
		o.Key = ""
	}
	receipt, err := s.strand().Submit(ctx, strand.Request{Program: program, Key: o.Key})
	if engine.IsReadersQuery(err) { // this device has yet to learn what its member may do
		return s.read(ctx, statements, options{})
	}
	return newReply(s.strand().Transactions().PlaceFailure(ctx, receipt, err), err)
}

// runAsReader runs a batch as a fresh read. A voter first tries one that may write, so that a payment never waits for a
// replica that has yet to learn of a grant. Its answer is not shown, since the next stale read could be behind it.
func (s *Strand) runAsReader(ctx context.Context, statements []Statement) (Reply, error) {
	if mayWrite(statements) {
		if _, err := s.readRemotely(ctx, statements); err != nil {
			return Reply{}, err
		}
	}
	return s.read(ctx, statements, options{})
}

func mayWrite(statements []Statement) bool {
	return slices.ContainsFunc(statements, func(s Statement) bool { return sqltext.Writes(s.SQL) })
}

// mayOnlyRead reports whether this device knows its member to be one that can change nothing.
func (s *Strand) mayOnlyRead() bool {
	r, err := s.strand().Roster()
	if err != nil {
		return false
	}
	member, known := r.Members.Find(s.strand().Member())
	return known && !member.Caps.ChangesData()
}

// Query runs one read-only statement. It is fresh unless given [Stale] or [Remote].
// On a replica that is far behind, it waits only if its answer has changed: see [Stamp].
func (s *Strand) Query(ctx context.Context, query Statement, opts ...Option) (*Result, error) {
	return lastResult(s.read(ctx, []Statement{query}, gather(opts)))
}

// Run is for SQL that the caller didn't write. It runs statements as one transaction: as a read if none of them
// writes, and as a Batch otherwise. It takes the options of both, and [ReadOnly].
func (s *Strand) Run(ctx context.Context, statements []Statement, opts ...Option) (Reply, error) {
	o := gather(opts)
	if !o.refusesWrites && mayWrite(statements) {
		return s.Batch(ctx, statements, opts...)
	}
	reply, err := s.read(ctx, statements, o)
	if err == nil && !o.refusesWrites && !o.stale {
		s.optimize(ctx, statements, o)
	}
	return reply, err
}

func (s *Strand) read(ctx context.Context, statements []Statement, o options) (Reply, error) {
	if s.readsRemotely(o) {
		// A copy that was begun meanwhile may be older than this answer, and the next read of it would go back.
		reply, err := s.readRemotely(ctx, statements)
		if !o.remote && reply.Position != 0 {
			if lagging := s.strand().Kept().Reach(ctx, reply.Position); lagging != nil {
				return Reply{}, lagging
			}
		}
		if o.remote || s.strand().KeepsNoCopy() {
			return reply, err
		}
	}
	var results []*Result
	stamp, err := s.View(ctx, func(tx *Tx) error {
		var tally engine.Tally
		results = nil
		for _, statement := range statements {
			result, err := tx.Run(ctx, statement)
			if err == nil && len(statements) > 1 { // the engine has limited each
				err = tally.Add(result.Rows)
			}
			if err != nil {
				return err
			}
			results = append(results, result)
		}
		return nil
	}, func(read *options) { read.stale, read.queued, read.ShownAtEnd = o.stale, o.queued, true })
	if err != nil {
		return Reply{Stamp: stamp}, err
	}
	return Reply{stamp, results}, nil
}

func (s *Strand) readRemotely(ctx context.Context, statements []Statement) (Reply, error) {
	program, err := oneShot(statements, options{})
	if err != nil {
		return Reply{}, err
	}
	receipt, err := s.strand().Remote(ctx, program)
	return replyAt(Stamp{Remote: true}, receipt, err)
}

// Describe prepares a statement against the local replica's schema as it is, unless given [Fresh] or [Remote].
// With no replica it uses a storage device's.
func (s *Strand) Describe(ctx context.Context, text string, opts ...Option) (Description, error) {
	if o := gather(opts); !s.strand().HasCopy() && !s.strand().ReadsStale() && (!o.stale || !s.strand().Kept().Any()) {
		opts = append(slices.Clip(opts), Remote())
	} else if !o.fresh && !o.remote {
		opts = append(slices.Clip(opts), Stale())
	}
	tx, err := s.Begin(ctx, append(slices.Clip(opts), ReadOnly())...)
	if err != nil {
		return Description{}, err
	}
	defer tx.Discard()
	return tx.Describe(text)
}

// View calls fn with a read-only snapshot, and returns its stamp. It is fresh unless given [Stale] or [Remote].
// fn is called again if it loses its snapshot: see [ErrSnapshotExpired].
func (s *Strand) View(ctx context.Context, fn func(*Tx) error, opts ...Option) (stamp Stamp, _ error) {
	tx, _, err := s.manage(ctx, gather(append(slices.Clip(opts), ReadOnly())), fn)
	if tx != nil {
		stamp = tx.Stamp()
	}
	return stamp, err
}

// Update calls fn in a serializable transaction and commits it. After a conflict it calls fn again, until ctx ends
// or, if ctx has no deadline, for 30 seconds. So fn must have no effect outside the transaction.
//
// If fn returns an error nothing is written, and the error is returned once what fn saw is confirmed to be current.
// So "insufficient funds" never rests on an old snapshot. It takes [Fresh], [Remote], [Key], [StartsWith] and [ForeignKeysOff].
func (s *Strand) Update(ctx context.Context, fn func(*Tx) error, opts ...Option) (Position, error) {
	writable := func(o *options) {
		o.optimism, o.stale, o.ReadOnly, o.mayOnlyRead = txn.Chained, false, false, false
		o.queued = false
	}
	_, position, err := s.manage(ctx, gather(append(slices.Clip(opts), writable)), fn)
	return position, err
}

// Begin starts a transaction that the caller must end with Commit or Rollback. ctx bounds only the call.
// The snapshot is fresh unless given [Stale], [Optimistic] or [Chained].
// On a replica that is far behind, it waits only for an answer that has changed, or if given [ReadOnly].
func (s *Strand) Begin(ctx context.Context, opts ...Option) (*Tx, error) {
	return s.begin(ctx, gather(opts))
}

// Export writes a snapshot to an ordinary SQLite file, replacing any database at path. It is fresh unless given [Stale].
func (s *Strand) Export(ctx context.Context, path string, opts ...Option) (Stamp, error) {
	reading, err := s.strand().Read(ctx, gather(opts).ofReplica())
	if err != nil {
		return Stamp{}, err
	}
	return Stamp(reading.Stamp()), awaitExport(ctx, path, func() error {
		defer reading.Release()
		mark, err := s.strand().MarkOf(reading)
		if err != nil {
			return err
		}
		return engine.ExportAt(s.held.ChargingFiles(ctx), reading.Base.Pages, mark, path)
	})
}

var hungExports task.Abandoned

// awaitExport stops waiting soon after ctx has ended. An export looks at ctx before its last step, which replaces the
// file, so it is in doubt only if the disk has hung in that very step.
func awaitExport(ctx context.Context, path string, export func() error) error {
	var err error
	if !hungExports.Await(ctx, time.Second, func() { err = export() }) {
		return errors.Join(failure.New(ErrUnknownOutcome, "writing %s: a disk is not answering, and may yet replace the file", path), ctx.Err())
	}
	return err
}
