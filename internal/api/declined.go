package api

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/wire"
)

// A transaction that declines leaves its key free, so that a payer can try again. But once its request commits something
// else, the decline is part of that outcome, and a repeat must not undo it. So its places then get a rejection.

// declines is what a keyring knows of such transactions.
type declines struct {
	// unclosed holds the keys of those whose places are still free. A request has no more than it has BEGINs.
	unclosed []string
	// disturbed says that something has failed in passing. A rollback after that is no decision, and a repeat may run afresh.
	disturbed bool
}

func (d *declines) noteFailure(e *hrana.Error) { d.disturbed = d.disturbed || isPassing(e) }

// noteDecline follows a transaction that has ended by its own doing, and has committed nothing.
// It fails if the decline is part of an outcome already, and could not be recorded.
func (s *stream) noteDecline(ctx context.Context) error {
	if s.open.last == 0 || s.open.earlier || s.disturbed || ctx.Err() != nil {
		return nil
	}
	s.unclosed = append(s.unclosed, s.keyFor(span{s.open.first, s.open.last}, s.open.skipped, s.open.number, new(wire.KeyPart)))
	if s.committed == 0 {
		return nil
	}
	return s.closeDeclined(ctx)
}

// closeDeclined comes just before a write is sent. If it fails, the write must not be: the leader may admit one and refuse the other.
func (s *stream) closeDeclined(ctx context.Context) error {
	for _, keys := range []*[]string{&s.inherited, &s.unclosed} {
		for ; len(*keys) > 0; *keys = (*keys)[1:] {
			switch _, err := s.strand.Batch(ctx, skipping, strandline.Key((*keys)[0])); {
			case errors.Is(err, failure.Rejected) || failure.IsKeyUsed(err):
			case errors.Is(err, failure.Removed): // the write can't commit now, but may have an earlier outcome to tell
				return nil
			case errors.Is(err, failure.UnknownOutcome): // that doubt and its id are not the write's
				return errUnrecordedDecline
			default:
				return err
			}
		}
	}
	return nil
}

var errUnrecordedDecline = failure.OfOneAttempt(failure.New(failure.NoQuorum, "the leader did not confirm a rollback in this request, so nothing more was sent"))
