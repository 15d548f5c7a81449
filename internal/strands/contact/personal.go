package contact

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A device offers its key for all strands to each of them once. If it offered again whenever the roster lacked the key,
// a recovery that lost a revocation would bring the key back to life.

// KeyOffer returns the device's key for all strands, unless it has none or no use for one here, and whether it has offered that.
func (c *Contact) KeyOffer() (key ed25519.PublicKey, offered bool) {
	saved := c.Device.KeyForAll.Load()
	if saved == nil {
		return nil, false
	}
	m, r := c.Membership(), c.KnownRoster()
	if m.GetRemoved() || m.GetJoinedAt() == 0 || r != nil && r.Devices.Get(c.Device.Self).Host {
		return nil, false
	}
	return *saved, m.GetOfferedKey() == invite.IDOf(*saved)
}

// OfferKeySoon leaves a strand alone until it has a leader that knows of such keys.
func (c *Contact) OfferKeySoon() {
	if key, offered := c.KeyOffer(); key == nil || offered {
		return
	} else if r := c.KnownRoster(); r != nil && r.Level >= level.Ledger {
		c.Chore(&c.offering, func(ctx context.Context) error { return c.OfferKey(ctx, false) })
	}
}

// OfferKey enrols the device's key for all strands, unless it has none, or has offered it and its user doesn't ask again.
// After a failure that goes on in the background.
func (c *Contact) OfferKey(ctx context.Context, again bool) error {
	if err := c.Offers.LockUnless(ctx); err != nil {
		return err
	}
	defer c.Offers.Unlock()
	key, offered := c.KeyOffer()
	if key == nil || offered && !again {
		return nil
	}
	defer c.Changed()
	receipt, refusal := c.Submit(ctx, txn.Request{Op: roster.EnrolKey(c.ID, c.Device.Self, key, true), Harmless: true})
	if refusal == nil {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = c.WaitApplied(brief, receipt.Index) // or the status would say for a moment that the key has ended
	} else if !errors.Is(refusal, failure.InviteInvalid) {
		return refusal
	}
	return cmp.Or(c.Remember(func(m *wire.Membership) { m.OfferedKey = invite.IDOf(key) }), refusal)
}
