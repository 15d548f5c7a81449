package hop

import (
	"encoding/binary"
	"iter"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Type says what a frame is. A packet holds any number of frames.
type Type uint8

// The types of frame.
const (
	// TypeSend carries a session packet. Its connection is the receiver's on the way up, and the sender's on the way down.
	TypeSend Type = iota
	// TypeCall carries a session packet to the reservation of a device.
	TypeCall
	// TypeCalled is a call on the way down, and names the caller's connection and device.
	TypeCalled
	// TypeAbsent says that a frame for a connection or a device could not be passed on. Its body is 1 if the relay has
	// turned devices away, so that the device may be at an unlikely one.
	TypeAbsent
	TypePing
	TypeStatus
	// TypeBye ends the connection.
	TypeBye
	// TypeRequest and TypeReply are for rendezvous records. Their bodies start with four bytes that pair them.
	TypeRequest
	TypeReply
	// TypeTally answers a ping that has no body.
	TypeTally
	// TypeMark and TypeGrant are how a host pulls its visitors, and TypeWait tells one of those that a host is pressed.
	TypeMark
	TypeGrant
	TypeWait
	// TypeJam tells a voter how long a frame of class [Quorum] has waited for the relay's cap.
	TypeJam
	// TypeSilent says that an ask was dropped, since its host is saying nothing to anyone.
	TypeSilent
	types
)

// Class says what a relay drops first when it can't carry everything: from the last upwards.
type Class uint8

// The classes.
const (
	// Quorum is between storage devices, and finishes the work that Live has started. It counts as Live unless
	// each end has called the other storage.
	Quorum Class = iota
	Live
	Feed
	Bulk
	Classes
)

func (c Class) String() string { return [Classes]string{"quorum", "live", "feed", "bulk"}[c] }

const (
	frameHeader  = 3
	toStorageBit = 0x40
	asksBit      = 0x80
	// A body's length leaves room for more flags.
	echoBit  = 0x8000
	sizeMask = 0x7fff
	// MaxBody is the largest body that fits a packet in any frame.
	MaxBody = MaxUnsealed - DownHeader - frameHeader - 8 - keySize
	// MaxFirstBody is the largest body of a call that fits beside a hello and a ping.
	MaxFirstBody = MaxUnsealed - upHeader - max(saltSize, offerSize) - helloSize - frameHeader - pingSize - frameHeader - keySize
)

// Frame is one unit of a packet. Only some types have a Conn or a Device.
type Frame struct {
	Type  Type
	Class Class
	// ToStorage says that the receiver stores one of the sender's strands. In a ping, it says that the sender is storage.
	ToStorage bool
	// Asks says that a send to storage brings a new request, and Echo has the relay pass a send on twice.
	// Only version [Salted] has them, and only on the way up.
	Asks, Echo bool
	Conn       ConnID
	Device     ids.Device
	Body       []byte
}

func (t Type) hasConn() bool { return t == TypeSend || t == TypeCalled || t == TypeAbsent }
func (t Type) hasDevice() bool {
	return t == TypeCall || t == TypeCalled || t == TypeAbsent || t == TypeWait || t == TypeSilent
}

// Size is how many bytes [Frame.Append] adds.
func (f *Frame) Size() int {
	size := frameHeader + len(f.Body)
	if f.Type.hasConn() {
		size += 8
	}
	if f.Type.hasDevice() {
		size += keySize
	}
	return size
}

// Append writes the frame.
func (f *Frame) Append(b []byte) []byte {
	first := byte(f.Class)<<4 | byte(f.Type)
	if f.ToStorage {
		first |= toStorageBit
	}
	if f.Asks {
		first |= asksBit
	}
	size := uint16(len(f.Body))
	if f.Echo {
		size |= echoBit
	}
	b = binary.BigEndian.AppendUint16(append(b, first), size)
	if f.Type.hasConn() {
		b = binary.BigEndian.AppendUint64(b, uint64(f.Conn))
	}
	if f.Type.hasDevice() {
		b = append(b, f.Device[:]...)
	}
	return append(b, f.Body...)
}

// Frames yields a packet's frames up to the first that is malformed. Their bodies point into b.
func Frames(b []byte) iter.Seq[Frame] {
	return func(yield func(Frame) bool) {
		for len(b) >= frameHeader {
			f := Frame{Type: Type(b[0] & 0xf), Class: Class(b[0] >> 4 & 3), ToStorage: b[0]&toStorageBit != 0, Asks: b[0]&asksBit != 0}
			size := int(binary.BigEndian.Uint16(b[1:]))
			f.Echo, size = size&echoBit != 0, size&sizeMask
			if f.Type >= types || size > MaxBody || len(b) < f.Size()+size {
				return
			}
			b = b[frameHeader:]
			if f.Type.hasConn() {
				f.Conn, b = ConnID(binary.BigEndian.Uint64(b)), b[8:]
			}
			if f.Type.hasDevice() {
				f.Device, b = ids.Device(b), b[keySize:]
			}
			f.Body, b = b[:size:size], b[size:]
			if !yield(f) {
				return
			}
		}
	}
}

// SaysStorage reports whether the frame is a ping with [Ping.Storage].
func (f *Frame) SaysStorage() bool { return f.Type == TypePing && f.ToStorage }

// Ping asks a relay for a [Status].
type Ping struct {
	// Reserve asks that calls for this device come to this connection.
	Reserve bool
	// Spare, without Reserve, asks the same of a relay for as long as no other device needs the place.
	Spare bool
	// Storage says that the device stores a strand, so that a relay whose link is full lets it in.
	Storage bool
	// Stamp comes back in the answer.
	Stamp uint64
	// Challenge repeats the latest that the relay has sent.
	Challenge uint64
}

const pingSize = 1 + 8 + 8

// Frame wraps the ping.
func (p Ping) Frame() Frame {
	b := append(make([]byte, 0, pingSize), 0)
	if p.Reserve {
		b[0] = 1
	} else if p.Spare {
		b[0] = 2
	}
	return Frame{Type: TypePing, ToStorage: p.Storage, Body: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.Stamp), p.Challenge)}
}

// ParsePing reads a frame's body.
func ParsePing(b []byte) (Ping, bool) {
	if len(b) != pingSize {
		return Ping{}, false
	}
	return Ping{Reserve: b[0] == 1, Spare: b[0] == 2, Stamp: binary.BigEndian.Uint64(b[1:]), Challenge: binary.BigEndian.Uint64(b[9:])}, true
}

// Tally counts a connection's packets, from which a device learns how many were lost. The counts wrap around.
type Tally struct {
	// Counter is that of the packet that asked.
	Counter uint32
	// Received and Sent are the relay's.
	Received, Sent uint32
	// FullReceived and FullSent are those among them that [IsFull].
	FullReceived, FullSent uint32
}

const tallySize = 5 * 4

// IsFull reports whether a sealed packet is as large as those into which a large message is cut.
func IsFull(packet []byte) bool { return len(packet) > MaxBody }

// Frame wraps the tally, in memory that it appends to b.
func (t Tally) Frame(b []byte) Frame {
	for _, count := range [...]uint32{t.Counter, t.Received, t.Sent, t.FullReceived, t.FullSent} {
		b = binary.BigEndian.AppendUint32(b, count)
	}
	return Frame{Type: TypeTally, Body: b}
}

// ParseTally reads a frame's body.
func ParseTally(b []byte) (Tally, bool) {
	if len(b) != tallySize {
		return Tally{}, false
	}
	count := func(i int) uint32 { return binary.BigEndian.Uint32(b[4*i:]) }
	return Tally{count(0), count(1), count(2), count(3), count(4)}, true
}

// Standing is what a connection has got of a reservation.
type Standing uint8

// The standings.
const (
	Unreserved Standing = iota
	Reserved
	// Full means that the relay has no room for another reservation.
	Full
	// Displaced means that a newer connection with the same key holds the reservation.
	Displaced
)

// Status is what a relay tells a device about their connection.
type Status struct {
	Standing Standing
	// Leaving asks the device to move to another relay, if it has one.
	Leaving bool
	// Stamp is that of the ping that this answers, or zero.
	Stamp uint64
	// Challenge, unless zero, must come back before the relay believes the device's address.
	Challenge uint64
	// Time is what the relay's clock says, in Unix seconds.
	Time uint32
	// Observed is the address from which the relay sees the device's UDP packets come.
	Observed netip.AddrPort
	// Ticket answers a hello.
	Ticket []byte
	// Successor is the address of the relay that takes over from this one.
	Successor string
}

// Frame wraps the status.
func (s *Status) Frame() Frame {
	b := append(make([]byte, 0, 48+len(s.Ticket)+len(s.Successor)), byte(s.Standing), 0)
	if s.Leaving {
		b[1] = 1
	}
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.Stamp), s.Challenge)
	b = AppendAddress(binary.BigEndian.AppendUint32(b, s.Time), s.Observed)
	b = append(append(b, byte(len(s.Ticket))), s.Ticket...)
	return Frame{Type: TypeStatus, Body: append(b, s.Successor...)}
}

// ParseStatus reads a frame's body.
func ParseStatus(b []byte) (s Status, ok bool) {
	in := cryptobyte.String(b)
	var leaving uint8
	ok = in.ReadUint8((*uint8)(&s.Standing)) && in.ReadUint8(&leaving) && in.ReadUint64(&s.Stamp) && in.ReadUint64(&s.Challenge) &&
		in.ReadUint32(&s.Time) && ReadAddress(&in, &s.Observed) && in.ReadUint8LengthPrefixed((*cryptobyte.String)(&s.Ticket))
	s.Leaving, s.Successor = leaving == 1, string(in)
	return s, ok && (len(s.Ticket) == 0 || len(s.Ticket) == ticketSize)
}

// AppendAddress writes an IP address and port, after their length.
func AppendAddress(b []byte, a netip.AddrPort) []byte {
	start := len(b)
	b, _ = a.AppendBinary(append(b, 0)) // it never fails
	b[start] = byte(len(b) - start - 1)
	return b
}

// ReadAddress reverses [AppendAddress].
func ReadAddress(in *cryptobyte.String, a *netip.AddrPort) bool {
	var b cryptobyte.String
	return in.ReadUint8LengthPrefixed(&b) && a.UnmarshalBinary(b) == nil && a.Addr().Zone() == ""
}

// Pad fills a packet that has no room for the next frame up to a round size, with bytes that start no frame.
// Only packets of one size can pass through the kernel together, as a train.
func Pad(packet []byte) []byte {
	const padding, step = 0xff, 32
	for len(packet)%step != 0 {
		packet = append(packet, padding)
	}
	return packet
}
