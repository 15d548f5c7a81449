package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

func (c *change) changeRelays(m *rosterpb.Op) (err error) {
	before := slices.Clone(c.Relays)
	switch op := m.Change.(type) {
	case *rosterpb.Op_AddRelay:
		err = c.addRelay(op.AddRelay)
	case *rosterpb.Op_RemoveRelay:
		err = c.removeRelay(op.RemoveRelay)
	default:
		err = c.replaceRelay(m.GetReplaceRelay())
	}
	dropsOne := slices.ContainsFunc(before, func(address string) bool { return !slices.Contains(c.Relays, address) })
	if checked := m.GetRelaysChecked(); err == nil && dropsOne && len(checked) > 0 && !bytes.Equal(checked, relaysDigest(before)) {
		return failure.New(failure.Conflict, "the strand's relays have changed meanwhile, so nothing was changed: try again")
	}
	return err
}

func relaysDigest(listed []string) []byte {
	sum := sha256.Sum256([]byte(strings.Join(listed, " ")))
	return sum[:16]
}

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
func (c *change) replaceRelay(m *rosterpb.ReplaceRelay) error {
	if err := need(c.holds, caps.Storage, "following a relay to its new address"); err != nil {
		return err
	}
	next, err := relayaddr.ParseAddress(m.GetReplacement())
	if err != nil {
		return failure.New(failure.Invalid, "%v", err)
	}
	found := false
	c.dropRelays(func(a relayaddr.Address) bool {
		if a.Public() == cmp.Or(m.GetListed(), m.GetBeside()) {
			next.Weight, found = a.Weight, true
		}
		return a.Public() == m.GetListed()
	})
	if !found {
		return nil
	}
	// A relay that names one which is listed already has no say in its address.
	isListed := func(text string) bool { return strings.Contains(text, next.Key.String()) }
	if !slices.ContainsFunc(c.Relays, isListed) {
		if err := c.listRelay(next.String()); err != nil {
			return err
		}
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
