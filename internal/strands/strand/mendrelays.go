package strand

import (
	"context"
	"errors"
	"fmt"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/relaylist"
	"github.com/strandline/strandline/internal/trust/roster"
)

// MendRelays acts on the replacements that the network has found for the strand's listed relays.
// A voter commits them, and any other device keeps them as hints.
func (s *Strand) MendRelays(ctx context.Context, survey *relaylist.Survey) (problems error) {
	if !s.seat.Occupied() {
		s.contact.KeepSuccessors()
		return nil
	}
	for relay, replacement := range s.circle.presence.Replacements() {
		if err := s.followRelay(ctx, survey, relay, replacement); err != nil {
			problems = errors.Join(problems, fmt.Errorf("strand %s still lists %s: %w", s.Name(), relay, err))
		}
	}
	return problems
}

// followRelay takes one step. The replacement stays on offer for as long as another is needed.
func (s *Strand) followRelay(ctx context.Context, survey *relaylist.Survey, relay, replacement string) error {
	listed := s.contact.ListedRelays()
	op, err := survey.Follow(listed, relay, replacement)
	if op != nil {
		_, err = s.Submit(ctx, Request{Op: roster.IfRelaysAre(listed, op), Harmless: true})
	}
	if errors.Is(err, failure.Conflict) { // another change came first
		return nil
	}
	return err
}
