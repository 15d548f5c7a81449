package strandline

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A strand whose list leads nowhere can't be mended by a commit, since its members no longer find each other.
// So an address that works is given up only for one that does too.

// checkReplacement refuses an address that would replace a working one of the same relay, unless it works.
func (s *Strand) checkReplacement(ctx context.Context, address string) error {
	next, err := relayaddr.ParseAddress(address)
	if err != nil {
		return nil //nolint:nilerr // the roster says what is wrong with it
	}
	// With no majority the change must still be tried, and soon, since the new relay may be what brings one together.
	brief, cancel := context.WithTimeout(ctx, timing.TryElsewhere)
	defer cancel()
	listed, _ := s.presentRelays(brief)
	dropped := slices.DeleteFunc(slices.Clone(listed), func(text string) bool {
		a, _ := relayaddr.ParseAddress(text) // one that doesn't parse matches nothing
		return a.Key != next.Key || a.HostPort == next.HostPort && a.Pass == next.Pass
	})
	return s.checkSwap(ctx, dropped, []string{address})
}

// checkRemaining refuses to remove a working relay unless another works.
func (s *Strand) checkRemaining(ctx context.Context, address string) error {
	listed, err := s.presentRelays(ctx)
	if courier.Unreached(err) { // a voter that is only too busy to say must not stop the change
		return err
	}
	var dropped, relied []string
	for _, text := range listed {
		if a, err := relayaddr.ParseAddress(text); err == nil && roster.NamesRelay(address, a) {
			dropped = append(dropped, text)
		} else {
			relied = append(relied, text)
		}
	}
	return s.checkSwap(ctx, dropped, relied)
}

// presentRelays asks a voter for the list. After an error it returns the device's own, which may be from before
// another admin's change.
func (s *Strand) presentRelays(ctx context.Context) ([]string, error) {
	r, err := s.strand().WholeRoster(ctx)
	if err != nil {
		return s.strand().Membership().GetRelays(), err
	}
	return r.Relays, nil
}

// checkSwap fails if an address that a change drops works, and none does of those that it relies on instead.
func (s *Strand) checkSwap(ctx context.Context, dropped, relied []string) error {
	if len(dropped) == 0 || len(relied) == 0 || s.owner.node().Suspended() { // the change then does no harm, or fails
		return nil
	}
	problem := checkAnyRelay(ctx, relied)
	if problem == nil || checkAnyRelay(ctx, dropped) != nil {
		return nil //nolint:nilerr // an address that doesn't work is no loss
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
