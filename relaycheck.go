package strandline

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/mesh"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/roster"
)

// A strand whose list leads nowhere can't be mended by a commit, since its members no longer find each other.
// So an address that works is given up only for one that does too.

// checkReplacement refuses an address that would replace a working one of the same relay, unless it works.
func (s *Strand) checkReplacement(ctx context.Context, address string) error {
	next, err := relay.ParseAddress(address)
	if err != nil {
		return nil //nolint:nilerr // the roster says what is wrong with it
	}
	return s.checkSwap(ctx, func(listed []string) (dropped, relied []string) {
		return slices.DeleteFunc(slices.Clone(listed), func(text string) bool {
			a, _ := relay.ParseAddress(text) // one that doesn't parse matches nothing
			return a.Key != next.Key || a.HostPort == next.HostPort && a.Pass == next.Pass
		}), []string{address}
	})
}

// checkRemaining refuses to remove a working relay unless another works.
func (s *Strand) checkRemaining(ctx context.Context, address string) error {
	return s.checkSwap(ctx, func(listed []string) (dropped, relied []string) {
		for _, text := range listed {
			if a, err := relay.ParseAddress(text); err == nil && roster.NamesRelay(address, a) {
				dropped = append(dropped, text)
			} else {
				relied = append(relied, text)
			}
		}
		return dropped, relied
	})
}

// checkSwap fails if an address that a change drops works, and none does of those that it relies on instead.
func (s *Strand) checkSwap(ctx context.Context, swap func(listed []string) (dropped, relied []string)) error {
	listed, err := s.Relays()
	if err != nil { // it has no copy yet
		listed = s.strand().Membership().GetRelays()
	}
	dropped, relied := swap(listed)
	if len(dropped) == 0 || len(relied) == 0 || s.owner.node().Suspended() { // the change then does no harm, or fails
		return nil
	}
	problem := checkAnyRelay(ctx, relied)
	if problem == nil || checkAnyRelay(ctx, dropped) != nil {
		return nil //nolint:nilerr // an address that doesn't work is no loss
	}
	// Another admin may just have changed the list.
	if r, err := s.roster(ctx, nil); err == nil {
		if droppedNow, reliedNow := swap(r.Relays); len(droppedNow) == 0 || !slices.Equal(reliedNow, relied) && checkAnyRelay(ctx, reliedNow) == nil {
			return nil
		}
	}
	return failure.New(ErrInvalid, "the strand would give up a relay that works for none that does, so nothing was changed: %v", problem)
}

// checkAnyRelay fails unless one of some relays answers.
func checkAnyRelay(ctx context.Context, addresses []string) (problems error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error)
	for _, address := range addresses {
		go func() { answers <- mesh.CheckRelay(ctx, address) }()
	}
	works := false
	for range addresses {
		if err := <-answers; err != nil {
			problems = errors.Join(problems, err)
		} else {
			works = true
			cancel()
		}
	}
	if works {
		return nil
	}
	return problems
}
