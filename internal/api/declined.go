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
func (s *stream) noteDecline(ctx context.Context) {
	if s.open.last == 0 || s.open.earlier || s.disturbed || ctx.Err() != nil {
		return
	}
	s.unclosed = append(s.unclosed, s.keyFor(span{s.open.first, s.open.last}, s.open.skipped, s.open.number, new(wire.KeyPart)))
	if s.committed > 0 {
		s.closeDeclined(ctx)
	}
}

// closeDeclined comes before whatever may commit. Its own failure is no statement's, so that is left to meet it too.
func (s *stream) closeDeclined(ctx context.Context) {
	for ; len(s.unclosed) > 0; s.unclosed = s.unclosed[1:] {
		_, err := s.strand.Batch(ctx, skipping, strandline.Key(s.unclosed[0]))
		if !errors.Is(err, failure.Rejected) && !failure.IsKeyUsed(err) {
			return
		}
	}
}
