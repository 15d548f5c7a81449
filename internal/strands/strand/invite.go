package strand

import (
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// View describes the voters for an invitation.
func (s *Strand) View() []byte { return s.contact.View() }

// Link returns a link to the strand as it is now, which the strand knows nothing of yet.
func (s *Strand) Link(key ed25519.PrivateKey) (invite.Link, error) { return s.contact.Link(key) }

// Issue makes an invitation with a key. commit must have an operation on the roster committed.
func (s *Strand) Issue(key ed25519.PrivateKey, offer roster.Offer, commit func(op []byte) (Receipt, error)) (invite.Link, roster.Invitation, error) {
	return s.contact.Issue(key, offer, commit)
}

// Relays returns the strand's list, as far as the device knows.
func (s *Strand) Relays() []string { return s.contact.ListedRelays() }
