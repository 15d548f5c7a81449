package letter

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/invariant"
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
	// Reply has the host's nonce, and LaterReply follows a later letter, which shows that the device has that.
	Reply
	LaterReply
	// Unknown says that the host can't read a letter. It is not sealed.
	Unknown
)

// ID is the half of a visit's id by which its packets are found. Only a first letter has the rest.
type ID uint32

const (
	prefixSize = 1 + 4
	// A salt is the packet's number, and four bytes that are drawn for it as in a session.
	saltSize = 1 + 4
	// A greeting has only the start of its token. That is too long to guess in the minutes that such a session lasts.
	tokenSize    = 8
	greetingSize = 4 + 8 + 8 + tokenSize + 1 + 1
	// MaxMessage is the size of the largest message in a letter or a reply.
	MaxMessage = 896
	// The sealed part has flags and a bitmap, and a message has its number, lane and the length of its stem.
	mostSealed = 1 + binary.MaxVarintLen16 + greetingSize + 2 + MaxMessage + chacha20poly1305.Overhead
)

// headerSize is what comes before the sealed part. A first letter names its day key, and a reply has the host's nonce.
var headerSize = [...]int{
	First: prefixSize + 4 + 4 + saltSize, Later: prefixSize + saltSize,
	Reply: prefixSize + 8 + saltSize, LaterReply: prefixSize + saltSize, Unknown: prefixSize,
}

// Every packet fits a frame, and a first letter one beside a hello.
const (
	_ = uint(hop.MaxFirstBody - (prefixSize + 4 + 4 + saltSize + mostSealed))
	_ = uint(hop.MaxBody - (prefixSize + 8 + saltSize + GrantSize + mostSealed))
)

// Classify returns a packet's kind, and the id of its visit.
func Classify(packet []byte) (kind Kind, id ID, ok bool) {
	if len(packet) == 0 {
		return 0, 0, false
	}
	if kind = Kind(packet[0]); kind < First || kind > Unknown || len(packet) < headerSize[kind] {
		return 0, 0, false
	}
	return kind, ID(binary.BigEndian.Uint32(packet[1:])), true
}

func appendPrefix(b []byte, kind Kind, id ID) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(kind)), uint32(id))
}

// Disown returns the packet of kind [Unknown] for a visit.
func Disown(id ID) []byte { return appendPrefix(nil, Unknown, id) }

// ShortToken returns what a visit has told of a token.
func ShortToken(t session.Token) session.Token {
	clear(t[tokenSize:])
	return t
}

func appendGreeting(b []byte, g session.Greeting) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, g.Index), g.Run), g.Stamp)
	return append(append(b, g.Token[:tokenSize]...), byte(g.Flags), byte(g.Level))
}

func readGreeting(in *cryptobyte.String, g *session.Greeting) bool {
	return in.ReadUint32(&g.Index) && in.ReadUint64(&g.Run) && in.ReadUint64(&g.Stamp) && in.CopyBytes(g.Token[:tokenSize]) &&
		in.ReadUint8((*uint8)(&g.Flags)) && in.ReadUint8((*uint8)(&g.Level))
}

// The flags share a byte with the number of a repeat.
const (
	hasGreeting = 1 << iota
	hasGrant
	hasMessage
	wantsEcho
	flagBits = iota
)

// contents is a packet's sealed part.
type contents struct {
	// packet numbers it among its sender's.
	packet uint8
	flags  uint8
	// repeat numbers, from 1, the repeat that a letter ends or the latest that a reply follows. It is 0 for none.
	repeat uint8
	// got has a bit for each of the other side's messages that has come.
	got      uint16
	greeting session.Greeting
	grant    Grant
	number   uint8
	lane     link.Lane
	// The message is so many bytes of the visit's stem, and then data.
	stem uint8
	data []byte
}

func nonceOf(header []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSize)
	nonce[0] = header[0]
	copy(nonce[len(nonce)-saltSize:], header[len(header)-saltSize:])
	return nonce
}

// seal adds a salt and the sealed contents to the start of a packet.
func (c *contents) seal(now time.Time, start []byte, key cipher.AEAD) []byte {
	invariant.Check(c.packet != 0, "each of a visit's packets has a number of its own in its nonce")
	invariant.Check(c.number < MaxMessages && c.repeat <= MaxRepeats && int(c.stem)+len(c.data) <= MaxMessage, "a letter keeps to the bounds that its reader enforces")
	b := make([]byte, 0, headerSize[Reply]+GrantSize+mostSealed-MaxMessage+len(c.data))
	header := binary.BigEndian.AppendUint32(append(append(b, start...), c.packet), uint32(draw(now)))
	b = binary.AppendUvarint(append(header, c.repeat<<flagBits|c.flags), uint64(c.got))
	if c.flags&hasGreeting != 0 {
		b = appendGreeting(b, c.greeting)
	}
	if c.flags&hasGrant != 0 {
		b = c.grant.Append(b)
	}
	if c.flags&hasMessage != 0 {
		b = append(append(b, c.number<<4|uint8(c.lane), c.stem), c.data...)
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
	var grant []byte
	ok = in.ReadUint8(&c.flags)
	got, size := binary.Uvarint(in)
	ok = ok && size > 0 && in.Skip(size) &&
		(c.flags&hasGreeting == 0 || readGreeting(&in, &c.greeting)) &&
		(c.flags&hasGrant == 0 || in.ReadBytes(&grant, GrantSize)) &&
		(c.flags&hasMessage == 0 || in.ReadUint8(&c.number) && in.ReadUint8(&c.stem))
	c.repeat, c.got, c.grant, c.data = c.flags>>flagBits, uint16(got), ParseGrant(grant), in
	c.number, c.lane = c.number>>4, link.Lane(c.number&0xf)
	return c, ok && c.lane <= link.Urgent && int(c.stem)+len(c.data) <= MaxMessage
}
