package mobile

import (
	"context"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// The states of a [Write].
const (
	WriteQueued    = "queued"
	WriteCommitted = "committed"
	WriteRejected  = "rejected"
	// It was not run, since its key was past its life. An earlier attempt may have committed.
	WriteSpent = "spent"
	// A restore has undone a committed write, or may have. It is not sent again.
	WriteUndone      = "undone"
	WriteMaybeUndone = "maybe_undone"
)

// Write is an entry of the outbox: a queued batch, or a transaction whose outcome was unknown.
type Write struct {
	ID    string
	Key   string
	State string
	// Position is set once the write is committed.
	Position int64
	// CommittedAt is set if it is spent, and the strand knows where a transaction committed under its key.
	CommittedAt int64
	// Code and Reason are set once it is rejected, spent or undone.
	Code   string
	Reason string

	statements []strandline.Statement
}

// StatementsJSON lists what was queued: each statement's "sql" and "args". Values are as in the JSON API: a float
// always has a point or an exponent, and a blob is {"base64": …}. In a write from a list, a large argument is
// {"omitted": bytes}: [Strand.OutboxEntry] has it.
func (w *Write) StatementsJSON() (string, error) {
	listed := make([]jsonapi.Statement, len(w.statements))
	for i, s := range w.statements {
		listed[i] = jsonapi.Statement{SQL: s.SQL, Args: s.Args, Named: s.Named}
	}
	return toJSON(listed, nil)
}

// Outbox lists the writes that have not been dismissed, oldest first.
type Outbox struct{ writes []strandline.Write }

// Count is the number of writes.
func (o *Outbox) Count() int { return len(o.writes) }

// Write returns a write, counting from 0.
func (o *Outbox) Write(i int) (*Write, error) {
	w, err := at(o.writes, i, "write")
	if err != nil {
		return nil, err
	}
	return writeOf(w), nil
}

func writeOf(w strandline.Write) *Write {
	return &Write{
		ID: w.ID, Key: w.Key, State: string(w.State), Position: int64(w.Position), CommittedAt: int64(w.CommittedAt),
		Code: string(w.Code), Reason: w.Reason, statements: w.Statements,
	}
}

// Queue puts a batch in the outbox, on disk, and returns its id. It works offline and while suspended.
// The batch is later committed exactly once, or rejected with a reason.
func (s *Strand) Queue(b *Batch) (string, error) {
	opts, err := b.options()
	if err != nil {
		return "", err
	}
	return call(s, func(ctx context.Context) (string, error) { return s.strand.Queue(ctx, b.statements, opts...) })
}

// Outbox lists the writes that have not been dismissed.
func (s *Strand) Outbox() (*Outbox, error) {
	writes, err := s.strand.Outbox()
	if err != nil {
		return nil, coded(err)
	}
	return &Outbox{writes}, nil
}

// OutboxEntry returns one write, with all its statements and arguments.
func (s *Strand) OutboxEntry(id string) (*Write, error) {
	w, err := s.strand.OutboxEntry(id)
	if err != nil {
		return nil, coded(err)
	}
	return writeOf(w), nil
}

// Await waits until a write is committed or rejected. Call it with the [ErrorID] of an unknown_outcome, even after a
// restart: if the disk was full, the outbox knows nothing of that transaction until then.
func (s *Strand) Await(id string, timeoutMillis int64) (*Write, error) {
	w, err := within(s.node, millis(timeoutMillis), func(ctx context.Context) (strandline.Write, error) { return s.strand.Await(ctx, id) })
	if err != nil {
		return nil, err
	}
	return writeOf(w), nil
}

// Cancel asks that a queued write be rejected. It may be too late: the outbox shows the outcome.
func (s *Strand) Cancel(id string) error {
	ctx, cancel := context.WithTimeout(s.node.open, s.node.timeout)
	defer cancel()
	return coded(s.strand.Cancel(ctx, id))
}

// Dismiss drops a settled write from the outbox.
func (s *Strand) Dismiss(id string) error {
	return s.node.bounded(func() error { return s.strand.Dismiss(id) })
}
