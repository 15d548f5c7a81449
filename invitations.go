package strandline

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/roster"
)

// InviteOptions adjusts [Strand.Invite].
type InviteOptions struct {
	// Can lists the capabilities to grant. The default is the strand's. For a device only "storage" is allowed.
	Can string `json:"can,omitempty"`
	// Expires is how long the invitation lasts. The default is 24 hours.
	Expires time.Duration `json:"expires_ns,omitempty"`
	// Name fixes the new member's name.
	Name string `json:"name,omitempty"`
	// Device invites another device of your own, in place of a new member.
	Device bool `json:"device,omitempty"`
	// For lets an admin invite a device for another member, who has lost theirs. It implies Device.
	For string `json:"for,omitempty"`
}

// Invitation admits one device.
type Invitation struct {
	ID string `json:"id"`
	// Link is the secret to hand over. Only Invite returns it.
	Link    string    `json:"link,omitempty"`
	Can     string    `json:"can"`
	Expires time.Time `json:"expires"`
	// Name is the new member's name, if fixed. For is the id of the member who gains a device, if one does.
	Name string `json:"name,omitempty"`
	For  string `json:"for,omitempty"`
	// Issuer is the id of the member who made it.
	Issuer string `json:"issuer,omitempty"`
}

// Invite commits a single-use invitation. The link works while the inviter is offline. Nobody can grant more than they hold.
func (s *Strand) Invite(ctx context.Context, o InviteOptions) (Invitation, error) {
	can, err := caps.Parse(o.Can)
	if err != nil {
		return Invitation{}, err
	}
	offer := roster.Offer{Kind: roster.NewMember, Caps: can, Lifetime: cmp.Or(o.Expires, 24*time.Hour), Name: o.Name, For: o.For}
	if o.Device || o.For != "" {
		offer.Kind = roster.NewDevice
	}
	l, issued, err := s.issue(ctx, offer)
	if err != nil {
		return Invitation{}, err
	}
	invitation := invitationOf(issued)
	invitation.Link = l.String()
	return invitation, nil
}

// linkRelays bounds the relays in a link, so that it fits a QR code.
const linkRelays = 4

func (s *Strand) issue(ctx context.Context, offer roster.Offer) (l invite.Link, issued roster.Invitation, err error) {
	r, err := s.strand().Roster()
	if err != nil {
		return l, issued, err
	}
	if len(r.Relays) == 0 {
		return l, issued, failure.New(ErrInvalid, "nobody could find the strand, as it has no relay: add one with `strandline relays %s add ADDRESS`", s.Name())
	}
	if offer.Key, l.Key, err = ed25519.GenerateKey(nil); err != nil {
		return l, issued, err
	}
	receipt, err := s.change(ctx, roster.Invite(offer))
	if err != nil {
		return l, issued, err
	}
	issued, err = roster.Issued(receipt.Results)
	l.Strand, l.Name, l.Caps, l.Expires, l.View = s.strand().ID(), r.Name, issued.Caps.String(), issued.Expires, s.strand().View()
	l.Relays = relay.Hints(r.Relays, s.strand().Status().Storage, linkRelays)
	return l, issued, err
}

func invitationOf(v roster.Invitation) Invitation {
	return Invitation{ID: v.ID, Can: v.Caps.String(), Expires: v.Expires, Name: v.Name, For: v.Member, Issuer: v.Issuer}
}

// Invitations lists the invitations that can still be redeemed. It is fresh unless given [Stale].
func (s *Strand) Invitations(ctx context.Context, opts ...Option) ([]Invitation, error) {
	r, err := s.roster(ctx, opts)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(convert(r.Invitations, invitationOf), func(v Invitation) bool { return !time.Now().Before(v.Expires) }), nil
}

// Revoke cancels an unused invitation.
func (s *Strand) Revoke(ctx context.Context, id string) (Position, error) {
	return positionOf(s.change(ctx, roster.Revoke(id)))
}
