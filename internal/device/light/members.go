package light

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Invite commits an invitation, and returns its link. All calls with one key, which must be random, give the same link.
func (d *Device) Invite(ctx context.Context, key string, offer roster.Offer) (invite.Link, error) {
	seed, err := hkdf.Key(sha256.New, d.strand.Device.Key.Seed(), []byte(key), "strandline invitation", ed25519.SeedSize)
	if err != nil {
		return invite.Link{}, err
	}
	if err := d.contact.Remote.RenewOutline(ctx); err != nil { // so that the link names today's relays
		return invite.Link{}, err
	}
	l, _, err := d.contact.Issue(ed25519.NewKeyFromSeed(seed), offer, func(op []byte) (txn.Receipt, error) {
		return d.contact.Submitter.Submit(ctx, txn.Request{Op: op, Key: key})
	})
	return l, err
}

// Change commits an operation on the roster, such as [roster.Revoke], and returns its position. The key is as for [Device.Commit].
func (d *Device) Change(ctx context.Context, key string, op []byte) (uint64, error) {
	receipt, err := d.change(ctx, key, op)
	return receipt.Position, err
}

func (d *Device) change(ctx context.Context, key string, op []byte) (txn.Receipt, error) {
	receipt, err := d.contact.Submit(ctx, txn.Request{Op: op, Key: key})
	if err == nil {
		_ = d.contact.Remote.RenewOutline(ctx) // which is how a device learns that it has removed itself
	}
	return receipt, err
}

// Remove removes a member or device. All calls with one key, which must be random, are the same removal.
// It returns the recovery keys that outlast a device, unless it is to revoke them.
func (d *Device) Remove(ctx context.Context, key, who string, revokeKeys bool) (roster.Left, error) {
	attempt := 0
	receipt, err := txn.Remove(ctx, who, !revokeKeys, func(r txn.Request) (txn.Receipt, error) {
		if r.Harmless {
			return d.contact.Submit(ctx, r)
		}
		attempt++ // under the same key, it would get the same refusal
		return d.change(ctx, fmt.Sprint(key, "-", attempt), r.Op)
	})
	return roster.LeftBy(receipt.Results), err
}

// CommitRecoveryKey enrols a personal key for this strand, and returns a link with that and the strand's address. It can be repeated.
func (d *Device) CommitRecoveryKey(ctx context.Context, draft string) (invite.Link, error) {
	key, err := invite.ParseRecoveryKey(draft)
	if err != nil {
		return invite.Link{}, err
	}
	private, err := key.Private(d.strand.ID)
	if err != nil {
		return invite.Link{}, err
	}
	if _, err := d.change(ctx, "", roster.EnrolKey(d.strand.ID, d.ID(), ed25519.PublicKey(private[ed25519.SeedSize:]), false)); err != nil {
		return invite.Link{}, err
	}
	return d.contact.Link(private)
}

// Confined reports whether the device's member reads only through its select capabilities, as far as the device knows.
func (d *Device) Confined() bool { return d.strand.Outline().IsConfined(d.ID()) }

// Leave removes the device's own member.
func (d *Device) Leave(ctx context.Context, key string) error {
	_, err := d.Remove(ctx, key, roster.Self, true)
	if err == nil || errors.Is(err, failure.Removed) { // as a repeat finds
		d.strand.NoteRemoval()
		d.outbox.Kick()
		return nil
	}
	return err
}

// SetKeyForAll gives the device the public half of its user's recovery key for all strands, which it offers to its own
// in the background. It doesn't save that.
func (d *Device) SetKeyForAll(key ed25519.PublicKey) {
	d.strand.Device.KeyForAll.Store(&key)
	d.steward.Kick()
}

// OfferKey is [contact.Contact.OfferKey].
func (d *Device) OfferKey(ctx context.Context, again bool) error {
	return d.contact.OfferKey(ctx, again)
}

// HasKey reports whether a recovery key could put another device in this one's place, as far as it knows.
func (d *Device) HasKey() bool {
	r := d.strand.Outline()
	return r != nil && len(r.Devices.Get(d.ID()).OpenKeys()) > 0
}

// Delete is [contact.Contact.Delete].
func (d *Device) Delete(ctx context.Context) error { return d.contact.Delete(ctx) }

// Deleted reports whether the device knows that an admin has deleted its strand.
func (d *Device) Deleted() bool { return d.strand.Deleted() }

// Roster returns the members, fresh. A confined one gets only itself, the admins and the storage.
func (d *Device) Roster(ctx context.Context) (*roster.Roster, error) {
	r, _, err := d.contact.Remote.AskOutline(ctx, !d.Confined())
	return r, err
}
