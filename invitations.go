package strandline

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// InviteOptions adjusts [Strand.Invite].
type InviteOptions struct {
	// Can lists the capabilities to grant. For a device, or with a Role, only "storage" is allowed.
	Can string `json:"can,omitempty"`
	// Role gives the new member a role. With no Can either, it is "member".
	Role string `json:"role,omitempty"`
	// Expires is how long the invitation lasts. The default is 24 hours.
	Expires time.Duration `json:"expires_ns,omitempty"`
	// Name fixes the new member's name.
	Name string `json:"name,omitempty"`
	// Device invites another device of your own, in place of a new member.
	Device bool `json:"device,omitempty"`
	// For lets an admin invite a device for another member, who has lost theirs. It implies Device.
	For string `json:"for,omitempty"`
	// Page makes the link an https address that opens this web page, with the secret in its fragment. It works wherever links do.
	Page string `json:"page,omitempty"`
}

// Invitation admits one device.
type Invitation struct {
	ID string `json:"id"`
	// Link is the secret to hand over. Only Invite returns it.
	Link    string    `json:"link,omitempty"`
	Can     string    `json:"can"`
	Role    string    `json:"role,omitempty"`
	Expires time.Time `json:"expires"`
	// Name is the new member's name, if fixed. For is the id of the member who gains a device, if one does.
	Name string `json:"name,omitempty"`
	For  string `json:"for,omitempty"`
	// Issuer is the id of the member who made it.
	Issuer string `json:"issuer,omitempty"`
	// Replaces is set only for a recovery key. It is the id of the device that made it, and that its use would remove.
	Replaces string `json:"replaces,omitempty"`
	// Made is set only for a recovery key that can't recover the strand.
	Made time.Time `json:"made,omitzero"`
}

// Invite commits a single-use invitation. The link works while the inviter is offline. Nobody can grant more than they hold.
func (s *Strand) Invite(ctx context.Context, o InviteOptions) (Invitation, error) {
	can, err := caps.ParseInput(o.Can)
	if err != nil {
		return Invitation{}, err
	}
	page, err := invite.ParsePage(o.Page)
	if err != nil {
		return Invitation{}, err
	}
	offer := roster.Offer{Kind: roster.NewMember, Caps: can, Role: o.Role, Lifetime: cmp.Or(o.Expires, invite.Lifetime), Name: o.Name, For: o.For}
	if o.Device || o.For != "" {
		offer.Kind = roster.NewDevice
	}
	s.admin().AwaitRelay(ctx)
	l, issued, err := s.admin().Issue(ctx, invite.NewKey(), offer)
	if err != nil {
		return Invitation{}, err
	}
	invitation := invitationOf(issued)
	invitation.Link = l.On(page)
	return invitation, nil
}

func invitationOf(v roster.Invitation) Invitation {
	i := Invitation{ID: v.ID, Can: v.Caps.String(), Role: v.Role, Expires: v.Expires, Name: v.Name, For: v.Member, Issuer: v.Issuer}
	if v.Kind == roster.Recovery {
		i.Replaces = v.IssuerDevice.String()
	}
	return i
}

// Invitations lists the invitations and recovery keys that are unused and unexpired. One works only while its issuer has
// the right to make it, which may come back. The list is fresh unless given [Stale].
func (s *Strand) Invitations(ctx context.Context, opts ...Option) ([]Invitation, error) {
	r, err := s.roster(ctx, opts)
	if err != nil {
		return nil, err
	}
	open := slices.DeleteFunc(lists.Map(r.Invitations, invitationOf), func(v Invitation) bool { return !time.Now().Before(v.Expires) })
	for d := range r.Devices.All() {
		for _, k := range d.OpenKeys() {
			open = append(open, Invitation{ID: k.Id, Expires: roster.Never, For: d.Member, Issuer: d.Member, Replaces: d.ID.String(), Made: time.Unix(k.Made, 0).UTC()})
		}
	}
	return open, nil
}

// Revoke cancels an unused invitation or recovery key.
func (s *Strand) Revoke(ctx context.Context, id string) (Position, error) {
	return positionOf(s.held.Change(ctx, roster.Revoke(id)))
}
