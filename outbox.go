package strandline

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// WriteState is how far a queued write has got.
type WriteState string

// A write is Queued until it is Committed exactly once, or Rejected with a reason. It is Spent if it was not run because its
// [Key] was past its life, and then an earlier attempt may have committed.
// [Strand.Restore] can make a Committed one Undone or, if its file names no position, MaybeUndone. Neither is sent again.
const (
	Queued      WriteState = "queued"
	Committed   WriteState = "committed"
	Rejected    WriteState = "rejected"
	Spent       WriteState = "spent"
	Undone      WriteState = "undone"
	MaybeUndone WriteState = "maybe_undone"
)

// Write is an entry of the outbox: a queued write, or a transaction whose outcome was unknown.
type Write struct {
	ID    string     `json:"id"`
	State WriteState `json:"state"`
	// Position is set once the write has committed.
	Position Position `json:"position,omitempty"`
	// CommittedAt is set if it is Spent, and the strand knows where a transaction committed under its key.
	CommittedAt Position `json:"committed_at,omitempty"`
	// Code and Reason are set once it is Rejected, Spent, Undone or MaybeUndone.
	Code       Code        `json:"code,omitempty"`
	Reason     string      `json:"reason,omitempty"`
	Statements []Statement `json:"statements"`
	Key        string      `json:"key,omitempty"`
	QueuedAt   time.Time   `json:"queued_at,omitzero"`
	Expires    time.Time   `json:"expires,omitzero"`
}

// Omitted takes the place of an argument of over 4 KiB in a list of writes. If a write's statements still pass 64 KiB, its last
// has only the start of its text, and one Omitted for all the rest. As an argument it is [ErrInvalid].
type Omitted = programs.Omitted

// Queue puts a one-shot transaction in the outbox, on disk, and returns its id. It works offline, and refuses SQL that can't parse.
// Queued writes run in order, and a rejection doesn't block later ones. It takes [Key], [Expires] and [ForeignKeysOff].
func (s *Strand) Queue(ctx context.Context, statements []Statement, opts ...Option) (id string, err error) {
	o := gather(opts)
	program, err := oneShot(statements, o)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return "", err
	}
	texts := textsOf(statements)
	if sqltext.UndoesAll(texts) {
		return "", failure.New(ErrInvalid, "the script rolls back all that it writes, so there is nothing to queue")
	}
	// Any other trouble with the check, such as a lack of memory, is no reason to refuse the write.
	if err := s.strand().Node.Pool().CheckSyntax(ctx, texts); errors.Is(err, ErrSQL) {
		return "", err
	}
	return s.strand().Outbox().Add(ctx, program, o.Key, o.expires)
}

// Outbox lists the writes that have not been dismissed, oldest first. If a recovery loses the commit of one that has,
// it is listed again as MaybeUndone, without its statements. Large arguments are [Omitted]: [Strand.OutboxEntry] has them.
func (s *Strand) Outbox() ([]Write, error) {
	writes, err := s.strand().Outbox().List()
	return lists.Map(writes, writeOf), err
}

// OutboxEntry returns one write of the outbox, with all its statements and arguments.
func (s *Strand) OutboxEntry(id string) (Write, error) {
	w, err := s.strand().Outbox().Get(id)
	if err != nil {
		return Write{}, err
	}
	return writeOf(w), nil
}

// WatchOutbox yields the outbox at once, and again whenever it changes, until ctx ends or after an error.
// Changes that come faster than a long outbox can be listed are yielded together.
func (s *Strand) WatchOutbox(ctx context.Context) iter.Seq2[[]Write, error] {
	return func(yield func([]Write, error) bool) {
		err := s.held.Outlast(ctx, func(p *handle.Part) error {
			return p.Outbox().Watch(ctx, func(writes []outbox.Write) bool { return yield(lists.Map(writes, writeOf), nil) })
		})
		if err != nil && ctx.Err() == nil {
			yield(nil, err)
		}
	}
}

// Await waits until a write is no longer Queued. That works even if the device's disk has since lost the write:
// the strand then says that it committed, or sees to it that it never does.
func (s *Strand) Await(ctx context.Context, id string) (Write, error) {
	var w outbox.Write
	if err := s.held.Outlast(ctx, func(p *handle.Part) (err error) {
		w, err = p.Await(ctx, id)
		return err
	}); err != nil {
		return Write{}, err
	}
	return writeOf(w), nil
}

// Cancel asks that a queued write be rejected. It may be too late: the outbox shows the outcome.
func (s *Strand) Cancel(ctx context.Context, id string) error {
	return s.strand().Outbox().Cancel(ctx, id)
}

// Dismiss drops a settled write from the outbox.
func (s *Strand) Dismiss(id string) error {
	return s.strand().Outbox().Dismiss(context.Background(), id)
}

func writeOf(w outbox.Write) Write {
	write := Write{
		ID: w.ID, State: WriteState(w.State), Position: w.Position, Key: w.Key, QueuedAt: w.QueuedAt, Expires: w.Expires,
		Statements: lists.Map(w.Statements(), func(s programs.Statement) Statement { return Statement(s) }),
	}
	if reason := failure.From(w.Reason); reason != nil {
		write.Code, write.Reason, write.CommittedAt = reason.Code, reason.Message, reason.CommittedAt
	}
	return write
}
