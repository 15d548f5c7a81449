package contact

import (
	"crypto/ed25519"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// linkRelays bounds the relays in a link, so that it fits a QR code. Of those, webRelays take browsers if so many do.
const linkRelays, webRelays = 4, 2

// Issue makes an invitation with a key. commit must have an operation on the roster committed.
func (c *Contact) Issue(key ed25519.PrivateKey, offer roster.Offer, commit func(op []byte) (txn.Receipt, error)) (l invite.Link, issued roster.Invitation, err error) {
	if l, err = c.Link(key); err != nil {
		return l, issued, err
	}
	offer.Key = l.PublicKey()
	receipt, err := commit(roster.Invite(offer))
	if err != nil {
		return l, issued, err
	}
	if issued, err = roster.Issued(receipt.Results); err != nil {
		return l, issued, err
	}
	if newer, err := c.Link(key); err == nil { // the commit may have brought news of the voters and relays
		l = newer
	}
	l.Caps, l.Expires, l.Member = issued.Caps.String(), issued.Expires, issued.Name
	if l.Device = issued.Kind == roster.NewDevice; l.Device {
		if r := c.KnownRoster(); r != nil {
			l.Member = r.Members.Get(issued.Member).Name
		}
	}
	return l, issued, nil
}

// Link returns a link to the strand as it is now, which the strand knows nothing of yet.
func (c *Contact) Link(key ed25519.PrivateKey) (invite.Link, error) {
	r := c.KnownRoster()
	if r == nil {
		return invite.Link{}, failure.New(failure.CatchingUp, "this device has yet to learn the strand's members and relays")
	}
	relays := c.ListedRelays()
	if len(relays) == 0 {
		return invite.Link{}, failure.New(failure.Invalid,
			"nobody could find the strand, as it has no relay: add one with `strandline relays %s add ADDRESS`", c.Membership().GetName())
	}
	l := invite.Link{Strand: c.ID, Name: r.Name, Key: key, Relays: c.relaysForLink(relays), View: c.View()}
	if self := c.Device.Self; r.MayRecover(self) {
		l.Admin = self
	}
	return l, nil
}

// View describes the voters for an invitation, whose holder starts trusting from there.
func (c *Contact) View() []byte {
	voters := c.Courier.Voters()
	return wire.Marshal(council.Renumbered(voters, voters.GetNumber(), council.Devices(voters)...))
}

// relaysForLink picks the voters' likeliest relays. If not all fit, those that have failed this device are left out first.
func (c *Contact) relaysForLink(listed []string) []string {
	hints := relayaddr.Hints(listed, council.Devices(c.Courier.Voters()), len(listed))
	if len(hints) <= linkRelays {
		return hints
	}
	failing := map[string]bool{}
	for _, state := range c.Device.Network.Relays(c.ID) {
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
	var forBrowsers, rest []string
	for _, hint := range slices.Concat(working, failed) {
		if len(forBrowsers) < webRelays && relayaddr.TakesBrowsers(hint) {
			forBrowsers = append(forBrowsers, hint)
		} else {
			rest = append(rest, hint)
		}
	}
	return append(forBrowsers, rest...)[:linkRelays]
}
