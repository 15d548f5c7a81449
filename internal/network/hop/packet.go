// Package hop is the format of the packets between a device and a relay. It does no I/O, and keeps no time.
// docs/formats/relay.md describes the conversation.
package hop

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/strandline/strandline/internal/network/datagram"
)

// A packet's first byte is its version. Version 1 was QUIC, whose first byte is at least 0x40.
const (
	// Version is that in which a connection starts, and that of refusals and direct packets.
	Version = 2
	// Salted is that to which it moves once both ends are known to speak it.
	Salted = 3
)

// Kind is a packet's second byte.
type Kind uint8

// The kinds of packet.
const (
	// KindRefusal is a relay's answer to a packet that it can't use. It is the same in every version.
	KindRefusal Kind = iota
	// KindUp goes to a relay that knows the connection. KindTicket and KindHello add a credential, in case it doesn't.
	KindUp
	KindTicket
	KindHello
	// KindDown comes from a relay.
	KindDown
	// KindDirect goes between devices with no relay, and holds just one session packet.
	KindDirect
)

// ConnID names a connection between a device and a relay. It outlasts the device's sleep and the relay's restart.
type ConnID uint64

// Sizes in bytes.
const (
	prefixSize  = 2 + 8
	counterSize = 6
	runSize     = chacha20poly1305.NonceSize - counterSize
	upHeader    = prefixSize + counterSize
	// DownHeader comes before the frames of a packet from a relay.
	DownHeader = prefixSize + chacha20poly1305.NonceSize
	// TagSize is what sealing adds.
	TagSize = chacha20poly1305.Overhead
	// MaxUnsealed is the size of the largest packet before it is sealed.
	MaxUnsealed = datagram.MaxSize - TagSize
)

// Prefix is how every packet to or from a relay starts, in every version. In a salted one, only [ConnID.Short] counts.
type Prefix struct {
	Version uint8
	Kind    Kind
	Conn    ConnID
}

// ParsePrefix reports whether the packet is long enough to have one.
func ParsePrefix(packet []byte) (Prefix, bool) {
	if len(packet) < prefixSize {
		return Prefix{}, false
	}
	return Prefix{packet[0], Kind(packet[1]), ConnID(binary.BigEndian.Uint64(packet[2:]))}, true
}

func appendPrefix(b []byte, kind Kind, conn ConnID) []byte {
	return binary.BigEndian.AppendUint64(append(b, Version, byte(kind)), uint64(conn))
}

func putCounter(b []byte, n uint64) {
	binary.BigEndian.PutUint16(b, uint16(n>>32))
	binary.BigEndian.PutUint32(b[2:], uint32(n))
}

func readCounter(b []byte) uint64 {
	return uint64(binary.BigEndian.Uint16(b))<<32 | uint64(binary.BigEndian.Uint32(b[2:]))
}

// CounterOf reads the counter of a device's packet of any version, which must be no shorter than a refusal.
func CounterOf(packet []byte) uint64 { return readCounter(packet[prefixSize:]) }

// FirstCounter returns a counter that can't be guessed, and leaves at least half of the range to use.
func FirstCounter() uint64 {
	var b [counterSize]byte
	rand.Read(b[:])
	return readCounter(b[:]) >> 1
}

// Key seals a connection's packets in both directions. A device's nonces are its salt if it has one, zeros, and its
// counter. A relay's start with its [Run], which is odd.
type Key struct {
	secret [chacha20poly1305.KeySize]byte
	aead   cipher.AEAD
}

func newKey(secret [chacha20poly1305.KeySize]byte) Key {
	aead, _ := chacha20poly1305.New(secret[:]) // only a wrong length fails
	return Key{secret, aead}
}

// Nonce is scratch space, which a caller keeps so that no packet allocates.
type Nonce [chacha20poly1305.NonceSize]byte

func (n *Nonce) of(packet []byte) []byte {
	*n = Nonce{}
	if packet[0] == Salted {
		copy(n[:], saltOf(packet))
	}
	copy(n[runSize:], packet[prefixSize:upHeader])
	return n[:]
}

// Up is a packet from a device, still sealed.
type Up struct {
	Prefix
	Counter    uint64
	Credential []byte
	packet     []byte
}

// credentialSize returns false for a kind that doesn't go to a relay.
func credentialSize(kind Kind) (int, bool) {
	switch kind {
	case KindTicket:
		return ticketSize, true
	case KindHello:
		return helloSize, true
	default:
		return 0, kind == KindUp
	}
}

func credentialAt(packet []byte) int {
	if packet[0] == Salted && Kind(packet[1]) != KindUp {
		return upHeader + saltSize
	}
	return upHeader
}

// IsSpoken reports whether this program speaks the packet's version.
func (p Prefix) IsSpoken() bool { return p.Version == Version || p.Version == Salted }

// ParseUp reports whether a packet has the form of one from a device.
func ParseUp(packet []byte) (Up, bool) {
	prefix, _ := ParsePrefix(packet)
	size, ok := credentialSize(prefix.Kind)
	if !ok || !prefix.IsSpoken() || len(packet) < credentialAt(packet)+size+TagSize {
		return Up{}, false
	}
	at := credentialAt(packet)
	if at > upHeader {
		prefix.Conn = ConnID(binary.BigEndian.Uint32(packet[upHeader:]))<<32 | ConnID(prefix.Conn.Short())
	}
	return Up{prefix, readCounter(packet[prefixSize:]), packet[at : at+size], packet}, true
}

// IsShort reports whether the packet has only the [ConnID.Short] of its connection's id.
func (u Up) IsShort() bool { return u.Version == Salted && u.Kind == KindUp }

// AppendUpHeader starts a packet for a relay, with no salt. No counter may be used twice with one key.
func AppendUpHeader(b []byte, kind Kind, conn ConnID, counter uint64, credential []byte) []byte {
	b = append(appendPrefix(b, kind, conn), make([]byte, counterSize)...)
	putCounter(b[len(b)-counterSize:], counter)
	return append(b, credential...)
}

// SealUp seals, in place, the frames that follow the header.
func (k Key) SealUp(packet []byte, scratch *Nonce) []byte {
	size, _ := credentialSize(Kind(packet[1]))
	header := packet[:credentialAt(packet)+size]
	return k.aead.Seal(header, scratch.of(packet), packet[len(header):], header)
}

// OpenUp unseals a packet in place, and returns its frames.
func (k Key) OpenUp(up Up, scratch *Nonce) (frames []byte, ok bool) {
	header := up.packet[:credentialAt(up.packet)+len(up.Credential)]
	sealed := up.packet[len(header):]
	frames, err := k.aead.Open(sealed[:0], scratch.of(up.packet), sealed, header)
	return frames, err == nil
}

// Run makes a relay's nonces. A replayed packet can bring a key back after a restart, so they start with a
// random name for this run, and go on with one counter for all connections. That starts at random too, so two runs
// share no nonce even if they should share a name.
type Run struct {
	name    uint64
	counter atomic.Uint64
}

// NewRun returns a run with a new name.
func NewRun() *Run {
	var name [runSize]byte
	rand.Read(name[:])
	r := &Run{name: readCounter(name[:]) | 1}
	r.counter.Store(FirstCounter())
	return r
}

// AppendHeader starts a packet for a device.
func (r *Run) AppendHeader(b []byte, conn ConnID) []byte {
	var nonce Nonce
	putCounter(nonce[:], r.name)
	putCounter(nonce[runSize:], r.counter.Add(1))
	return append(appendPrefix(b, KindDown, conn), nonce[:]...)
}

// SealDown seals, in place, the frames that follow the header.
func (k Key) SealDown(packet []byte) []byte {
	header := packet[:DownHeader]
	return k.aead.Seal(header, header[prefixSize:], packet[DownHeader:], header)
}

// Serial places a packet among all those that a relay has sent.
type Serial struct{ Run, Counter uint64 }

// OpenDown unseals a packet in place, and returns its frames.
func (k Key) OpenDown(packet []byte) (frames []byte, serial Serial, ok bool) {
	if len(packet) < DownHeader+TagSize {
		return nil, Serial{}, false
	}
	header, sealed := packet[:DownHeader], packet[DownHeader:]
	frames, err := k.aead.Open(sealed[:0], header[prefixSize:], sealed, header)
	if header[0] == Salted {
		toggleSalt(header)
	}
	return frames, Serial{readCounter(header[prefixSize:]), readCounter(header[prefixSize+runSize:])}, err == nil
}

// Reason says why a relay refused a packet.
type Reason uint8

// The reasons.
const (
	// OtherVersion means that the relay speaks only the version in the refusal's first byte.
	OtherVersion Reason = iota
	// Unknown means that the relay doesn't know the connection, and the packet had no credential.
	Unknown
	BadTicket
	WrongPass
	// Busy means that the relay has too many hellos waiting, or too many connections.
	Busy
	Banned
	// OverQuota means that the relay has carried all that it may this month.
	OverQuota
	// WrongKey means that the hello had the pass, but was sealed for another relay.
	WrongKey
)

// Refusal is not authenticated. But it repeats the refused packet's counter, which starts at a random number. So only
// someone on the path can forge one, and they could drop packets anyway.
type Refusal struct {
	Reason Reason
	// RetrySeconds is when to come back.
	RetrySeconds uint8
	Counter      uint64
}

// RefusalSize is less than that of any packet that is refused, so a forged sender gains nothing.
const RefusalSize = upHeader + 2

// Append writes the whole packet.
func (r Refusal) Append(b []byte, conn ConnID) []byte {
	return append(AppendUpHeader(b, KindRefusal, conn, r.Counter, nil), byte(r.Reason), r.RetrySeconds)
}

// ParseRefusal reads a packet of [KindRefusal].
func ParseRefusal(packet []byte) (Refusal, bool) {
	if len(packet) < RefusalSize {
		return Refusal{}, false
	}
	return Refusal{Reason(packet[upHeader]), packet[upHeader+1], CounterOf(packet)}, true
}
