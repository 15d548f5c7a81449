package contact

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// MaxListed bounds the relays that are taken from a voter, and the former ones at which members are sought.
const MaxListed = 64

// HeardOfRelays takes a leader's word of the strand's relays, and reports whether that is news.
// The leader says it again until it has a receipt.
func (c *Contact) HeardOfRelays(from ids.Device, relays []string) bool {
	switch relisting, m := c.relisting.Load(), c.Membership(); {
	case c.Removed() || len(relays) > MaxListed:
	case !council.Has(c.Courier.Voters(), from):
		c.Courier.Introduce(from)
	case relisting: // an earlier list is about to be saved, so a receipt for this one would be false
	case slices.Equal(relays, m.GetRelays()) || slices.Equal(relays, m.GetNamedRelays()):
		c.sendReceipt(from, relays)
	default:
		c.Once(&c.relisting, func(ctx context.Context) { c.relist(ctx, from, relays) })
		return true
	}
	return false
}

// ListedRelays returns the strand's. A device with no copy hears of a new list long before it renews its outline.
func (c *Contact) ListedRelays() []string {
	if r := c.Held().Roster; r != nil {
		return r.Relays
	}
	return c.Membership().GetRelays()
}

// relist saves a list once a majority has vouched for its sender, which may have been removed since this device last
// heard. A replica's own list stays in force until it has caught up.
func (c *Contact) relist(ctx context.Context, from ids.Device, relays []string) {
	standing, err := c.Courier.ReadIndex(ctx)
	if errors.Is(err, failure.NoQuorum) {
		c.Presence.Hint(from, relays) // the others may be at the new relays alone
	}
	if err != nil || c.Courier.Leader() != from {
		return
	}
	err = c.Remember(func(m *wire.Membership) {
		state := c.Held()
		if state.Roster == nil {
			m.SetRelays(relays)
		}
		if m.NamedRelays, m.NamedAt = nil, 0; !m.GetNoCopy() && state.Index < standing.GetIndex() {
			m.NamedRelays, m.NamedAt = relays, standing.GetIndex()
		}
	})
	if err == nil {
		c.sendReceipt(from, relays)
	}
}

func (c *Contact) sendReceipt(to ids.Device, relays []string) {
	c.Send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: &wire.Summons{Relays: relays, Receipt: true}}})
}

// KeepSuccessors saves what the listed relays have named in their place. An idle device may hear of that from nobody
// else, and they may be gone when it next starts.
func (c *Contact) KeepSuccessors() {
	for _, address := range c.Presence.Replacements() {
		if m := c.Membership(); !slices.Contains(m.GetRelayHints(), address) && !slices.Contains(m.GetRelays(), address) {
			c.RememberIfRoom(func(m *wire.Membership) { m.AddHints(address) })
		}
	}
}

// dropFallbacks is called when a leader has answered. A relay that the strand has given up is then called no more.
func (c *Contact) dropFallbacks() {
	proven := c.Membership()
	if len(proven.GetFallbackRelays()) == 0 || !c.Presence.WorksAsListed(proven.GetRelays()) {
		return
	}
	c.Once(&c.droppingFallbacks, func(context.Context) {
		c.RememberIfRoom(func(m *wire.Membership) {
			if slices.Equal(m.GetRelays(), proven.GetRelays()) {
				m.FallbackRelays = nil
			}
		})
	})
}
