// Package rendezvous lets the holders of a secret leave records for each other at relays, which can neither read
// them nor tell whose they are. It does no I/O: a [Board] is the relay's side, and a [Publisher] and a [Search]
// are the device's.
package rendezvous

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/strandline/strandline/internal/basics/ids"
)

const (
	// MaxRecord is the size of the largest record in bytes. Once sealed, it fits one request.
	MaxRecord = 800
	// MaxSealed is the size of the largest record once sealed.
	MaxSealed = MaxRecord + 256

	version = 1
	// period is how long a tag lasts. A search covers three, so clocks may be almost this far apart.
	period = 7 * 24 * time.Hour
	// A signed record is the signature, the publisher, the time in nanoseconds, and the content.
	signedHeader = ed25519.SignatureSize + len(ids.Device{}) + 8
)

// Secret is known to those who may find and read a record.
type Secret [32]byte

// Tag is what a record is filed under. It differs from relay to relay, and from week to week unless the record is [Lasting].
type Tag [16]byte

// Filing is a sealed record under its tag. An empty one withdraws what its publisher had filed there.
type Filing struct {
	Tag    Tag
	Sealed []byte
}

func (s Secret) derive(purpose string, context []byte) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("strandline rendezvous " + purpose))
	mac.Write(context)
	return mac.Sum(nil)
}

func (s Secret) tag(relay ids.Device, at time.Time) Tag {
	if s.lasts() {
		return Tag(slices.Concat(s[:len(lastingPrefix)], s.derive("tag", relay[:])))
	}
	// Each secret changes tags at its own moment of the week.
	offset := int64(binary.BigEndian.Uint32(s.derive("phase", nil)))
	number := (at.Unix() + offset) / int64(period.Seconds())
	return Tag(s.derive("tag", binary.BigEndian.AppendUint64(relay[:], uint64(number))))
}

func (s Secret) cipher() cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(s.derive("key", nil)) // only a wrong key length fails
	return aead
}

// sign binds content to its publisher, its time and this secret, so that a member can't refile it under another.
func (s Secret) sign(key ed25519.PrivateKey, at time.Time, content []byte) []byte {
	publisher := ids.DeviceOf(key)
	body := append(binary.BigEndian.AppendUint64(publisher[:], uint64(at.UnixNano())), content...)
	return append(ed25519.Sign(key, s.statement(body)), body...)
}

func (s Secret) statement(body []byte) []byte {
	return slices.Concat([]byte("strandline record"), s.derive("binding", nil), body)
}

func (s Secret) seal(tag Tag, signed []byte) Filing {
	header := make([]byte, 1+chacha20poly1305.NonceSizeX)
	header[0] = version
	rand.Read(header[1:])
	return Filing{tag, s.cipher().Seal(header, header[1:], signed, tag[:])}
}

// Record is a record that has been opened and verified.
type Record struct {
	Publisher ids.Device
	Content   []byte
	stamp     int64
}

// open returns a genuine record, if it is wanted. Wanted is asked first, since the signature is costly to check.
func (s Secret) open(f Filing, wanted func(Record) bool) (Record, bool) {
	const header = 1 + chacha20poly1305.NonceSizeX
	if len(f.Sealed) < header || f.Sealed[0] != version {
		return Record{}, false
	}
	signed, err := s.cipher().Open(nil, f.Sealed[1:header], f.Sealed[header:], f.Tag[:])
	if err != nil || len(signed) < signedHeader {
		return Record{}, false
	}
	signature, body := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	r := Record{Publisher: ids.Device(body), Content: signed[signedHeader:]}
	r.stamp = int64(binary.BigEndian.Uint64(body[len(r.Publisher):]))
	return r, wanted(r) && r.Publisher.Verify(s.statement(body), signature)
}

// Search sifts the answers of several relays. It is not safe for concurrent use.
type Search struct {
	secret Secret
	newest map[ids.Device]int64
}

// NewSearch starts a search for what is filed under secret.
func NewSearch(secret Secret) *Search { return &Search{secret, map[ids.Device]int64{}} }

// Tags returns what to ask a relay for.
func (s *Search) Tags(relay ids.Device, now time.Time) []Tag {
	if s.secret.lasts() {
		return []Tag{s.secret.tag(relay, now)}
	}
	return []Tag{s.secret.tag(relay, now.Add(period)), s.secret.tag(relay, now), s.secret.tag(relay, now.Add(-period))}
}

// Sift returns the records that are genuine, and newer than any seen so far from their publishers. It shuffles
// the answer, since a searcher can follow only so many, and a removed member could arrange for those to be its own.
func (s *Search) Sift(answer []Filing) (news []Record) {
	mathrand.Shuffle(len(answer), func(i, j int) { answer[i], answer[j] = answer[j], answer[i] })
	for _, f := range answer {
		if r, ok := s.secret.open(f, s.isNews); ok {
			s.newest[r.Publisher] = r.stamp
			news = append(news, r)
		}
	}
	return news
}

func (s *Search) isNews(r Record) bool {
	newest, seen := s.newest[r.Publisher]
	return !seen || r.stamp > newest
}
