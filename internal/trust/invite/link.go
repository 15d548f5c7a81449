// Package invite reads and writes invitation links, strands' addresses and recovery keys.
//
// A link is a bearer secret: whoever first proves that they hold its key joins the strand.
// It holds no secret of the strand's own, so a used or expired link opens nothing.
package invite

import (
	"crypto/ed25519"
	"crypto/sha256"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/trust/invite/invitepb"
)

// A link's text is a prefix, then in base32: a version byte, an invitepb.Link, and a CRC-32 of those two.
const (
	linkPrefix    = "strandline://join/"
	addressPrefix = "strandline://strand/"
	version       = 1
)

// Link is an invitation as its holder sees it. Name, Caps, Expires, Device and Member are only for show: the strand's record decides.
type Link struct {
	Strand  ids.Strand
	Name    string
	Key     ed25519.PrivateKey
	Caps    string
	Expires time.Time
	// Device says that the link adds a device to a member. Member is that member's name, or the one that a new member must take.
	Device bool
	Member string
	// Relays are where to look for the strand.
	Relays []string
	// View is opaque here. It names the voters when the link was made.
	View []byte
	// Admin is the device that made the link, if it could recover the strand. Otherwise it is zero.
	Admin ids.Device
	// Replaces says that Key is a recovery key's. It is not part of the link's text.
	Replaces bool
	// Overrule says that the user follows the link's recovery though the old voters reject it. Nor is this part of the text.
	Overrule bool
}

// Lifetime is how long an invitation lasts unless its issuer says.
const Lifetime = 24 * time.Hour

// NewKey returns a random key for a link.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's source of randomness never fails
	return key
}

// PublicKey is what the strand knows of the link.
func (l Link) PublicKey() ed25519.PublicKey { return ed25519.PublicKey(l.Key[ed25519.SeedSize:]) }

// ID is the invitation's id in the strand.
func (l Link) ID() string { return IDOf(l.PublicKey()) }

// Secret is what the strand's storage members file their rendezvous records under, for this link's holder.
func (l Link) Secret() [32]byte { return SecretOf(l.PublicKey()) }

// IDOf is [Link.ID] for the link with that public key.
func IDOf(key ed25519.PublicKey) string {
	sum := sha256.Sum256(append([]byte("strandline invitation id\x00"), key...))
	return ids.Encoding.EncodeToString(sum[:10])
}

// SecretOf is [Link.Secret] for the link with that public key.
func SecretOf(key ed25519.PublicKey) [32]byte { return rendezvous.SecretOf(key) }

// String is the link as it is handed over. It leaves out any relay whose address is malformed.
func (l Link) String() string {
	m := &invitepb.Link{Seed: l.Key.Seed(), Caps: strings.ToValidUTF8(l.Caps, ""), Expires: l.Expires.Unix()}
	m.Device, m.Member = l.Device, strings.ToValidUTF8(l.Member, "")
	return l.encode(linkPrefix, l.withAdmin(m))
}

func (l Link) withAdmin(m *invitepb.Link) *invitepb.Link {
	if !l.Admin.IsZero() {
		m.Admin = l.Admin[:]
	}
	return m
}

// Address is the link without its key. It says where the strand is, and admits nobody.
func (l Link) Address() string { return l.encode(addressPrefix, l.withAdmin(new(invitepb.Link))) }

func (l Link) encode(prefix string, m *invitepb.Link) string {
	m.Strand, m.Name, m.View = l.Strand[:], strings.ToValidUTF8(l.Name, ""), l.View
	for _, text := range l.Relays {
		if a, err := relayaddr.ParseAddress(text); err == nil {
			m.Relays = append(m.Relays, &invitepb.Relay{
				HostPort: strings.ToValidUTF8(a.HostPort, ""), Key: a.Key[:], Pass: a.Pass[:], Weight: uint32(a.Weight), Web: a.Web,
			})
		}
	}
	body, _ := proto.MarshalOptions{}.MarshalAppend([]byte{version}, m) // fails only on invalid UTF-8
	return armor(prefix, body)
}

// Parse reads a link, forgiving what pasting does to it. Its errors never repeat the text.
func Parse(text string) (Link, error) {
	switch l, err := parse(linkPrefix, text); {
	case err != nil:
		return Link{}, err
	case l != nil && l.Key == nil:
		return Link{}, errMalformed
	case l != nil:
		return *l, nil
	case strings.Contains(unwrap(text), addressPrefix):
		return Link{}, invalid("this is a strand's address, which admits nobody without a recovery key: ask a member for an invitation")
	}
	if _, err := ParseRecoveryKey(text); err == nil {
		return Link{}, invalid("this is a recovery key, not a link: give it as the recovery key, with the strand's address as the link")
	}
	return Link{}, invalid("this is not an invitation link: a link starts with %s, or is a web address with %s in it", linkPrefix, pageMark)
}

// parse reads a link or an address. It returns nil if the text has nothing with that prefix.
func parse(prefix, text string) (*Link, error) {
	body, err := unarmor(prefix, text)
	if body == nil {
		return nil, err
	}
	if body[0] != version {
		return nil, invalid("the link is in format %d, and this version of Strandline reads format %d: upgrade it", body[0], version)
	}
	var m invitepb.Link
	if err := proto.Unmarshal(body[1:], &m); err != nil {
		return nil, errMalformed
	}
	strand, ok := ids.StrandFrom(m.Strand)
	if !ok {
		return nil, errMalformed
	}
	l := &Link{Strand: strand, Name: m.Name, Caps: m.Caps, Expires: time.Unix(m.Expires, 0).UTC(), View: m.View, Device: m.Device, Member: m.Member}
	l.Admin, _ = ids.DeviceFrom(m.Admin) // a link by any other member has none
	if len(m.Seed) == ed25519.SeedSize {
		l.Key = ed25519.NewKeyFromSeed(m.Seed)
	}
	for _, r := range m.Relays {
		address, ok := relayAddress(r)
		if !ok {
			return nil, errMalformed
		}
		l.Relays = append(l.Relays, address)
	}
	return l, nil
}

func relayAddress(r *invitepb.Relay) (string, bool) {
	key, ok := ids.DeviceFrom(r.Key)
	if !ok || len(r.Pass) != len(relayaddr.Pass{}) || r.Weight > relayaddr.MaxWeight {
		return "", false
	}
	a := relayaddr.Address{HostPort: r.HostPort, Key: key, Pass: relayaddr.Pass(r.Pass), Weight: int(r.Weight), Web: r.Web}
	a, err := relayaddr.ParseAddress(a.String())
	return a.String(), err == nil
}

var errMalformed = invalid("the invitation link is malformed: ask for a new one")

func invalid(format string, args ...any) error {
	return failure.New(failure.InviteInvalid, format, args...)
}
