// Package invite reads and writes invitation links.
//
// A link is a bearer secret: whoever first proves that they hold its key joins the strand.
// It holds no secret of the strand's own, so a used or expired link opens nothing.
package invite

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite/invitepb"
	"github.com/strandline/strandline/internal/relay"
)

// A link's text is the prefix, then in base32: a version byte, an invitepb.Link, and a CRC-32 of those two.
const (
	prefix  = "strandline://join/"
	version = 1
	maxText = 64 << 10
)

// Link is an invitation as its holder sees it. Name, Caps and Expires are only for show: the strand's record decides.
type Link struct {
	Strand  ids.Strand
	Name    string
	Key     ed25519.PrivateKey
	Caps    string
	Expires time.Time
	// Relays are where to look for the strand.
	Relays []string
	// View is opaque here. It names the voters when the link was made.
	View []byte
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
func SecretOf(key ed25519.PublicKey) [32]byte {
	return sha256.Sum256(append([]byte("strandline invitation rendezvous\x00"), key...))
}

// String is the link as it is handed over. It leaves out any relay whose address is malformed.
func (l Link) String() string {
	m := &invitepb.Link{
		Strand: l.Strand[:], Name: strings.ToValidUTF8(l.Name, ""), Seed: l.Key.Seed(),
		Caps: strings.ToValidUTF8(l.Caps, ""), Expires: l.Expires.Unix(), View: l.View,
	}
	for _, text := range l.Relays {
		if a, err := relay.ParseAddress(text); err == nil {
			m.Relays = append(m.Relays, &invitepb.Relay{
				HostPort: strings.ToValidUTF8(a.HostPort, ""), Key: a.Key[:], Pass: a.Pass[:], Weight: uint32(a.Weight),
			})
		}
	}
	body, _ := proto.MarshalOptions{}.MarshalAppend([]byte{version}, m) // fails only on invalid UTF-8
	return seal(body)
}

func seal(body []byte) string {
	return prefix + ids.Encoding.EncodeToString(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

// Parse reads a link, forgiving what pasting does to it. Its errors never repeat the text.
func Parse(text string) (Link, error) {
	body, err := unseal(text)
	if err != nil {
		return Link{}, err
	}
	if body[0] != version {
		return Link{}, invalid("the link is in format %d, and this version of Strandline reads format %d: upgrade it", body[0], version)
	}
	var m invitepb.Link
	if err := proto.Unmarshal(body[1:], &m); err != nil {
		return Link{}, errMalformed
	}
	strand, ok := ids.StrandFrom(m.Strand)
	if !ok || len(m.Seed) != ed25519.SeedSize {
		return Link{}, errMalformed
	}
	l := Link{
		Strand: strand, Name: m.Name, Key: ed25519.NewKeyFromSeed(m.Seed),
		Caps: m.Caps, Expires: time.Unix(m.Expires, 0).UTC(), View: m.View,
	}
	for _, r := range m.Relays {
		address, ok := relayAddress(r)
		if !ok {
			return Link{}, errMalformed
		}
		l.Relays = append(l.Relays, address)
	}
	return l, nil
}

// unseal returns the body of a link, which is not empty, after checking its sum.
func unseal(text string) ([]byte, error) {
	if len(text) > maxText {
		return nil, invalid("the text is too long to be an invitation link")
	}
	code, ok := strings.CutPrefix(tidy(text), prefix)
	if !ok {
		return nil, invalid("this is not an invitation link: a link starts with %s", prefix)
	}
	b, err := ids.Encoding.DecodeString(code)
	end := len(b) - crc32.Size
	if err != nil || end < 1 || binary.BigEndian.Uint32(b[end:]) != crc32.ChecksumIEEE(b[:end]) {
		return nil, invalid("the invitation link is cut short or damaged: copy all of it again")
	}
	return b[:end], nil
}

// tidy undoes line wraps, mail quoting, byte order marks, UTF-16, a change of case and the punctuation around a link.
func tidy(text string) string {
	return strings.Trim(strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || r == '>' || r == 0 || r == unicode.ReplacementChar {
			return -1
		}
		return unicode.ToLower(r)
	}, text), "\"'`<().,“”‘’")
}

func relayAddress(r *invitepb.Relay) (string, bool) {
	key, ok := ids.DeviceFrom(r.Key)
	if !ok || len(r.Pass) != len(relay.Pass{}) || r.Weight > relay.MaxWeight {
		return "", false
	}
	a := relay.Address{HostPort: r.HostPort, Key: key, Pass: relay.Pass(r.Pass), Weight: int(r.Weight)}
	a, err := relay.ParseAddress(a.String())
	return a.String(), err == nil
}

var errMalformed = invalid("the invitation link is malformed: ask for a new one")

func invalid(format string, args ...any) error {
	return failure.New(failure.InviteInvalid, format, args...)
}
