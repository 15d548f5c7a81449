package letter

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// Kind is a packet's first byte. The kinds go on from those of sessions.
type Kind uint8

// The kinds.
const (
	// First is a letter from before the host's nonce is known, and Later one from after.
	First Kind = hop.FirstLetter + iota
	Later
	Reply
	// Unknown says that the host can't read a letter. It is not sealed.
	Unknown
)

const (
	prefixSize = 1 + 8
	saltSize   = 8
	// MaxMessage is the size of the largest message in a letter or a reply.
	MaxMessage = 896
	// The sealed part has flags, the count of repeats and a bitmap, and a message has its number and lane.
	mostSealed = 1 + 1 + 2 + session.GreetingSize + 1 + MaxMessage + chacha20poly1305.Overhead
)

// headerSize is what comes before the sealed part. A first letter names its day key, and a reply has the host's nonce.
var headerSize = [...]int{First: prefixSize + 4 + saltSize, Later: prefixSize + saltSize, Reply: prefixSize + 8 + saltSize, Unknown: prefixSize}

// Every packet fits a frame, and a first letter one beside a hello.
const (
	_ = uint(hop.MaxFirstBody - (prefixSize + 4 + saltSize + mostSealed))
	_ = uint(hop.MaxBody - (prefixSize + 8 + saltSize + GrantSize + mostSealed))
)

// Classify returns a packet's kind, and the id of its visit.
func Classify(packet []byte) (kind Kind, id uint64, ok bool) {
	if len(packet) == 0 {
		return 0, 0, false
	}
	if kind = Kind(packet[0]); kind < First || kind > Unknown || len(packet) < headerSize[kind] {
		return 0, 0, false
	}
	return kind, binary.BigEndian.Uint64(packet[1:]), true
}

func appendPrefix(b []byte, kind Kind, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(kind)), id)
}

// Disown returns the packet of kind [Unknown] for a visit.
func Disown(id uint64) []byte { return appendPrefix(nil, Unknown, id) }

const (
	hasGreeting = 1 << iota
	hasGrant
	hasMessage
	wantsEcho
)

// contents is a packet's sealed part.
type contents struct {
	flags uint8
	// repeat numbers, from 1, the repeat that a letter ends or the latest that a reply follows. It is 0 for none.
	repeat uint8
	// got has a bit for each of the other side's messages that has come.
	got      uint16
	greeting session.Greeting
	grant    Grant
	number   uint8
	lane     link.Lane
	data     []byte
}

func nonceOf(header []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSize)
	nonce[0] = header[0]
	copy(nonce[len(nonce)-saltSize:], header[len(header)-saltSize:])
	return nonce
}

// seal adds a salt and the sealed contents to the start of a packet.
func (c *contents) seal(now time.Time, start []byte, key cipher.AEAD) []byte {
	b := make([]byte, 0, headerSize[Reply]+GrantSize+mostSealed-MaxMessage+len(c.data))
	header := binary.BigEndian.AppendUint64(append(b, start...), draw(now))
	b = binary.BigEndian.AppendUint16(append(header, c.flags, c.repeat), c.got)
	if c.flags&hasGreeting != 0 {
		b = c.greeting.Append(b)
	}
	if c.flags&hasGrant != 0 {
		b = c.grant.Append(b)
	}
	if c.flags&hasMessage != 0 {
		b = append(append(b, c.number<<4|uint8(c.lane)), c.data...)
	}
	return key.Seal(header, nonceOf(header), b[len(header):], header)
}

// open reads a packet that has been classified. The contents don't point into it.
func open(packet []byte, key cipher.AEAD) (c contents, ok bool) {
	header := packet[:headerSize[packet[0]]]
	plain, err := key.Open(nil, nonceOf(header), packet[len(header):], header)
	if err != nil {
		return c, false
	}
	return parseContents(plain)
}

func parseContents(in cryptobyte.String) (c contents, ok bool) {
	var greeting, grant []byte
	ok = in.ReadUint8(&c.flags) && in.ReadUint8(&c.repeat) && in.ReadUint16(&c.got) &&
		(c.flags&hasGreeting == 0 || in.ReadBytes(&greeting, session.GreetingSize)) &&
		(c.flags&hasGrant == 0 || in.ReadBytes(&grant, GrantSize)) &&
		(c.flags&hasMessage == 0 || in.ReadUint8(&c.number))
	c.greeting, c.grant, c.data = session.ParseGreeting(greeting), ParseGrant(grant), in
	c.number, c.lane = c.number>>4, link.Lane(c.number&0xf)
	return c, ok && c.lane <= link.Urgent && len(c.data) <= MaxMessage
}
