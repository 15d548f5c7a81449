package admin

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/relaylist"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// AddRelay commits the addition. If that finds no majority, this device looks for one at the relay from then on.
func (s Strand) AddRelay(ctx context.Context, address string) (strand.Receipt, error) {
	receipt, err := s.changeRelays(ctx, addingRelay(address))
	// The storage devices may still reach each other, by relays of their own or directly, where no admin can find them.
	needsHint := courier.Unreached(err) || errors.Is(err, failure.Forbidden) && council.Has(s.Part().Membership().GetCouncil(), s.Owner.Inner().Device())
	if _, malformed := relayaddr.ParseAddress(address); needsHint && malformed == nil && s.Part().Admission().HintRelay(address) == nil {
		err = failure.New(failure.From(err).Code, "%v. This device now looks for the strand at that relay too: "+
			"do the same on most of the storage devices, and then again on an admin's", err)
	}
	return receipt, err
}

// RemoveRelay commits the removal.
func (s Strand) RemoveRelay(ctx context.Context, address string) (strand.Receipt, error) {
	return s.changeRelays(ctx, removingRelay(address))
}

// relayTries is how often a change of relays is checked, if others keep coming first.
const relayTries = 4

// relayChange is an admin's change of the strand's relays.
type relayChange struct {
	op []byte
	// adds is the address that it lists, if any, and drops matches those that it gives up.
	adds  string
	drops func(relayaddr.Address) bool
}

func addingRelay(address string) relayChange {
	next, err := relayaddr.ParseAddress(address) // the roster says what is wrong with it
	return relayChange{op: roster.AddRelay(address), adds: address, drops: func(a relayaddr.Address) bool {
		a.Weight = next.Weight
		return err == nil && a.Key == next.Key && a != next
	}}
}

func removingRelay(address string) relayChange {
	return relayChange{op: roster.RemoveRelay(address), drops: func(a relayaddr.Address) bool { return roster.NamesRelay(address, a) }}
}

// changeRelays commits a change, unless that would leave some kind of member with no address that works.
func (s Strand) changeRelays(ctx context.Context, c relayChange) (receipt strand.Receipt, err error) {
	for try := range relayTries {
		// With no majority an addition must still be tried, and soon, since the new relay may be what brings one together.
		listed, browsers, unanswered := s.presentRelays(ctx, c.adds != "" && try == 0)
		if c.adds == "" && courier.Unreached(unanswered) { // a voter that is only too busy to say must not stop the change
			return receipt, unanswered
		}
		if err := s.checkRelayChange(ctx, c, listed, browsers); err != nil {
			return receipt, err
		}
		if receipt, err = s.Change(ctx, roster.IfRelaysAre(listed, c.op)); !errors.Is(err, failure.Conflict) {
			break
		}
	}
	return receipt, err
}

// presentRelays asks a voter for the list, and whether any member may be a browser, as one with no copy may.
// After an error it returns the device's own list, which may be from before another admin's change.
func (s Strand) presentRelays(ctx context.Context, briefly bool) (listed []string, browsers bool, _ error) {
	if briefly {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timing.TryElsewhere)
		defer cancel()
	}
	r, err := s.Part().AskRoster(ctx, true)
	if err != nil {
		return s.Part().Membership().GetRelays(), true, err
	}
	return r.Relays, len(r.Active(func(d roster.Device) bool { return d.NoCopy })) > 0, nil
}

func (s Strand) checkRelayChange(ctx context.Context, c relayChange, listed []string, browsers bool) error {
	dropped, kept := relayaddr.Split(listed, c.drops)
	if c.adds != "" { // it must do all that the address which it replaces did, so that a slip is refused while it is harmless
		kept, browsers = []string{c.adds}, browsers || relayaddr.TakesBrowsers(c.adds)
	}
	if len(dropped) == 0 || len(kept) == 0 || s.Owner.Inner().Suspended() { // the change then does no harm, or fails
		return nil
	}
	survey := relaylist.NewSurvey(ctx, s.Owner.Inner().Network().CheckRelay)
	defer survey.Close()
	loss := survey.Loss(dropped, kept, browsers)
	if loss != nil && ctx.Err() == nil {
		return failure.New(failure.Invalid, "nothing was changed, since %v", loss)
	}
	return context.Cause(ctx)
}
