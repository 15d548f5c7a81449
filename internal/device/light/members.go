package light

import (
	"context"

	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Invite commits an invitation, and returns its link.
func (d *Device) Invite(ctx context.Context, offer roster.Offer) (invite.Link, error) {
	if err := d.contact.Remote.RenewOutline(ctx); err != nil { // so that the link names today's relays
		return invite.Link{}, err
	}
	l, _, err := d.contact.Issue(invite.NewKey(), offer, func(op []byte) (txn.Receipt, error) {
		return d.contact.Submitter.Submit(ctx, txn.Request{Op: op})
	})
	return l, err
}

// Change commits an operation on the roster, such as [roster.Remove], and returns its position.
func (d *Device) Change(ctx context.Context, op []byte) (uint64, error) {
	receipt, err := d.contact.Submitter.Submit(ctx, txn.Request{Op: op})
	if err == nil {
		_ = d.contact.Remote.RenewOutline(ctx) // which is how a device learns that it has removed itself
	}
	return receipt.Position, err
}
