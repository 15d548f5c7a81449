package roster

import (
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/sql/caps"
)

func (c *change) addRelay(address string) error {
	if err := need(c.holds, caps.Admin, "changing the strand's relays"); err != nil {
		return err
	}
	if err := c.listRelay(address); err != nil {
		return err
	}
	return c.saveSettings(c.db)
}

func (r *Roster) listRelay(address string) error {
	a, err := relayaddr.ParseAddress(address)
	if err != nil {
		return failure.New(failure.Invalid, "%v", err)
	}
	r.dropRelays(func(listed relayaddr.Address) bool { return listed.Key == a.Key })
	if r.Relays = append(r.Relays, a.String()); len(r.Relays) > maxRelays {
		return failure.New(failure.TooLarge, "a strand may have %d relays", maxRelays)
	}
	return nil
}

// replaceRelay does nothing if another storage device, or an admin, has changed the entry first.
func (c *change) replaceRelay(listed, replacement string) error {
	if err := need(c.holds, caps.Storage, "following a relay to its new address"); err != nil {
		return err
	}
	next, err := relayaddr.ParseAddress(replacement)
	if err != nil {
		return failure.New(failure.Invalid, "%v", err)
	}
	before := len(c.Relays)
	c.dropRelays(func(a relayaddr.Address) bool {
		if a.Public() == listed {
			next.Weight = a.Weight
		}
		return a.Public() == listed
	})
	if len(c.Relays) == before {
		return nil
	}
	// A relay that names one which is listed already has no say in its address.
	isListed := func(text string) bool { return strings.Contains(text, next.Key.String()) }
	if !slices.ContainsFunc(c.Relays, isListed) {
		c.Relays = append(c.Relays, next.String())
	}
	return c.saveSettings(c.db)
}

func (c *change) removeRelay(address string) error {
	if err := need(c.holds, caps.Admin, "changing the strand's relays"); err != nil {
		return err
	}
	before := len(c.Relays)
	c.dropRelays(func(a relayaddr.Address) bool { return NamesRelay(address, a) })
	switch len(c.Relays) {
	case before:
		return failure.New(failure.NotFound, "the strand has no such relay")
	case 0:
		return failure.New(failure.Invalid, "members find each other through the strand's last relay: add another first")
	default:
		return c.saveSettings(c.db)
	}
}

// NamesRelay reports whether what was given to [RemoveRelay] means a relay: its host and port, or anything with its key.
func NamesRelay(given string, a relayaddr.Address) bool {
	return strings.TrimSpace(given) == a.HostPort || strings.Contains(given, a.Key.String())
}

func (r *Roster) dropRelays(match func(relayaddr.Address) bool) {
	r.Relays = slices.DeleteFunc(r.Relays, func(listed string) bool {
		a, err := relayaddr.ParseAddress(listed)
		return err == nil && match(a)
	})
}
