package strandline

import (
	"context"
	"iter"
	"time"
)

// WriteState is how far a queued write has got.
type WriteState string

// A write is Queued until it is Committed exactly once, or Rejected with a reason.
const (
	Queued    WriteState = "queued"
	Committed WriteState = "committed"
	Rejected  WriteState = "rejected"
)

// Write is an entry of the outbox: a queued write, or a transaction whose outcome was unknown.
type Write struct {
	ID    string     `json:"id"`
	State WriteState `json:"state"`
	// Position is set once the write is Committed.
	Position Position `json:"position,omitempty"`
	// Code and Reason are set once it is Rejected.
	Code       Code        `json:"code,omitempty"`
	Reason     string      `json:"reason,omitempty"`
	Statements []Statement `json:"statements"`
	Key        string      `json:"key,omitempty"`
	QueuedAt   time.Time   `json:"queued_at,omitzero"`
	Expires    time.Time   `json:"expires,omitzero"`
}

// Queue puts a one-shot transaction in the outbox, on disk, and returns its id. It works offline.
// Queued writes run in order, and a rejection doesn't block later ones. It takes [Key], [Expires] and [ForeignKeysOff].
func (s *Strand) Queue(ctx context.Context, statements []Statement, opts ...Option) (id string, err error) {
	return "", errUnwired
}

// Outbox lists the writes that have not been dismissed, oldest first.
func (s *Strand) Outbox() ([]Write, error) { return nil, errUnwired }

// WatchOutbox yields the outbox at once, and again whenever it changes, until ctx ends or after an error.
func (s *Strand) WatchOutbox(ctx context.Context) iter.Seq2[[]Write, error] {
	return func(yield func([]Write, error) bool) { yield(nil, errUnwired) }
}

// Await waits until a write in the outbox is Committed or Rejected.
func (s *Strand) Await(ctx context.Context, id string) (Write, error) { return Write{}, errUnwired }

// Cancel asks that a queued write be rejected. It may be too late: the outbox shows the outcome.
func (s *Strand) Cancel(ctx context.Context, id string) error { return errUnwired }

// Dismiss drops a settled write from the outbox.
func (s *Strand) Dismiss(id string) error { return errUnwired }
