package strandline

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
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
	// Replaces is set only for a recovery key. It is the id of the device that made it, and that its use would remove.
	Replaces string `json:"replaces,omitempty"`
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
	s.awaitRelay(ctx)
	l, issued, err := s.issue(ctx, offer)
	if err != nil {
		return Invitation{}, err
	}
	invitation := invitationOf(issued)
	invitation.Link = l.String()
	return invitation, nil
}

// awaitRelay gives an only voter that has just started a moment to reach a relay. A link that no second clock saw made
// would end as soon as another machine led.
func (s *Strand) awaitRelay(ctx context.Context) {
	const patience = time.Second
	p := s.strand()
	if p.node.Suspended() || !slices.Equal(p.Status().Storage, []ids.Device{p.node.Device()}) {
		return
	}
	connecting := func() bool {
		relays := p.node.Network().Relays(p.ID())
		return slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Problem == "" }) &&
			!slices.ContainsFunc(relays, func(r link.RelayState) bool { return r.Reserved || !r.Time.IsZero() })
	}
	for began := time.Now(); connecting() && time.Since(began) < patience && ctx.Err() == nil; {
		task.Sleep(ctx, 10*time.Millisecond)
	}
}

// linkRelays bounds the relays in a link, so that it fits a QR code.
const linkRelays = 4

// link returns a link to the strand as it is now, which the strand knows nothing of yet.
func (s *Strand) link(key ed25519.PrivateKey) (invite.Link, error) {
	r, err := s.strand().Roster()
	if err != nil {
		return invite.Link{}, err
	}
	if len(r.Relays) == 0 {
		return invite.Link{}, failure.New(ErrInvalid, "nobody could find the strand, as it has no relay: add one with `strandline relays %s add ADDRESS`", s.Name())
	}
	voters := s.strand().Status().Storage
	l := invite.Link{Strand: s.strand().ID(), Name: r.Name, Key: key, Relays: s.relaysForLink(r.Relays, voters), View: s.strand().View()}
	if self := s.strand().node.Device(); r.MayRecover(self) {
		l.Admin = self
	}
	return l, nil
}

// relaysForLink picks the voters' likeliest relays. If not all fit, those that have failed this device are left out first.
func (s *Strand) relaysForLink(listed []string, voters []ids.Device) []string {
	hints := relayaddr.Hints(listed, voters, len(listed))
	if len(hints) <= linkRelays {
		return hints
	}
	failing := map[string]bool{}
	for _, state := range s.strand().node.Network().Relays(s.strand().ID()) {
		failing[state.Address] = state.Problem != ""
	}
	var working, failed []string
	for _, hint := range hints {
		if address, err := relayaddr.ParseAddress(hint); err == nil && failing[address.Public()] {
			failed = append(failed, hint)
		} else {
			working = append(working, hint)
		}
	}
	return append(working, failed...)[:linkRelays]
}

func (s *Strand) issue(ctx context.Context, offer roster.Offer) (l invite.Link, issued roster.Invitation, err error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return l, issued, err
	}
	return s.issueWith(ctx, key, offer)
}

func (s *Strand) issueWith(ctx context.Context, key ed25519.PrivateKey, offer roster.Offer) (l invite.Link, issued roster.Invitation, err error) {
	if l, err = s.link(key); err != nil {
		return l, issued, err
	}
	offer.Key = l.PublicKey()
	receipt, err := s.change(ctx, roster.Invite(offer))
	if err != nil {
		return l, issued, err
	}
	if issued, err = roster.Issued(receipt.Results); err != nil {
		return l, issued, err
	}
	if newer, err := s.link(key); err == nil { // the commit may have brought news of the voters and relays
		l = newer
	}
	l.Caps, l.Expires = issued.Caps.String(), issued.Expires
	return l, issued, nil
}

func invitationOf(v roster.Invitation) Invitation {
	i := Invitation{ID: v.ID, Can: v.Caps.String(), Expires: v.Expires, Name: v.Name, For: v.Member, Issuer: v.Issuer}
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
	return slices.DeleteFunc(convert(r.Invitations, invitationOf), func(v Invitation) bool { return !time.Now().Before(v.Expires) }), nil
}

// Revoke cancels an unused invitation.
func (s *Strand) Revoke(ctx context.Context, id string) (Position, error) {
	return positionOf(s.change(ctx, roster.Revoke(id)))
}
