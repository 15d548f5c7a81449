package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
)

// Version covers sessions and the frozen core of the messages in them. Devices of different versions can't talk at all,
// so it is not to be raised again: any other change is a new level. See package level.
const Version = 3

// Kind says what a packet is.
type Kind uint8

// The kinds of packet. The first byte of a data packet is its channel, and that of any other its kind.
const (
	KindData = Kind(signals) + iota
	// KindCall and KindAnswer are the two messages of Noise IK.
	KindCall
	KindAnswer
	// KindReset answers a packet for a session that the device doesn't have.
	KindReset
	// KindOtherVersion answers a call. It has the same form in every version, as has the start of a call.
	KindOtherVersion
	// KindBusy answers a call that the device has no time for.
	KindBusy
)

const (
	// A call starts with its kind, the caller's index and the version. An answer has the first two.
	answerHeader = 1 + 4
	callHeader   = answerHeader + 1
	// GreetingSize is what [Greeting.Append] adds.
	GreetingSize = 4 + 8 + 8 + len(Token{}) + 1 + 1
	// firstFrames is the room for Early messages in a call.
	firstFrames = hop.MaxFirstBody - callHeader - 2*(32+tagSize) - GreetingSize
)

var leastSize = [...]int{
	KindData: headerSize + 1 + tagSize, KindCall: callHeader + 32, KindAnswer: answerHeader,
	KindReset: 1 + len(Token{}), KindOtherVersion: callHeader, KindBusy: callHeader,
}

// Classify returns a packet's kind. The index is the caller's in a call, and otherwise that of the receiver's session.
func Classify(packet []byte) (kind Kind, index uint32, ok bool) {
	if len(packet) == 0 {
		return 0, 0, false
	}
	kind = max(Kind(packet[0]), KindData)
	if kind > KindBusy || len(packet) < leastSize[kind] {
		return 0, 0, false
	}
	return kind, binary.BigEndian.Uint32(packet[1:]), true
}

// VersionOf returns the sender's version, from a packet of [KindCall] or [KindOtherVersion].
func VersionOf(packet []byte) uint8 { return packet[answerHeader] }

// OtherVersion answers a call of another version.
func OtherVersion(callerIndex uint32) []byte {
	return appendCallHeader(nil, KindOtherVersion, callerIndex)
}

// Busy answers a call that is turned away.
func Busy(callerIndex uint32) []byte { return appendCallHeader(nil, KindBusy, callerIndex) }

func appendCallHeader(b []byte, kind Kind, index uint32) []byte {
	return append(binary.BigEndian.AppendUint32(append(b, byte(kind)), index), Version)
}

// Token lets a device prove that it has lost a session, as QUIC's stateless reset does (RFC 9000, section 10.3).
type Token [16]byte

// TokenFor derives a session's token from the key, so that it is the same after a restart.
func TokenFor(key *noisekey.Key, peer ids.Device, index uint32) Token {
	return Token(key.Derive("session reset", binary.BigEndian.AppendUint32(peer[:], index)))
}

// Reset is the packet that carries the token.
func (t Token) Reset() []byte { return append([]byte{byte(KindReset)}, t[:]...) }

// TokenOf reads a packet of [KindReset].
func TokenOf(packet []byte) Token { return Token(packet[1:]) }

// Greeting is what each side says of itself in the handshake.
type Greeting struct {
	Index uint32
	// Run is random for each start of the device.
	Run uint64
	// Stamp rises with each handshake, as far as the device's clock allows.
	Stamp uint64
	Token Token
	Flags Flags
	Level level.Level
}

// Append writes the greeting.
func (g Greeting) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, g.Index)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, g.Run), g.Stamp)
	return append(append(b, g.Token[:]...), byte(g.Flags), byte(g.Level))
}

func readGreeting(r *reader) (g Greeting) {
	g.Index, g.Run, g.Stamp = uint32(r.fixed(4)), r.fixed(8), r.fixed(8)
	copy(g.Token[:], r.bytes(len(g.Token)))
	g.Flags, g.Level = Flags(r.fixed(1)), level.Level(r.fixed(1))
	return g
}

var errUnproven = errors.New("the other end could not prove who it is")

// Handshake is the outcome of the public-key work, which is done apart from any session so that it holds no lock.
type Handshake struct {
	Peer Greeting
	// Fresh says that the call was newer than any other from its device, so that its Early messages are delivered.
	Fresh bool
	// Grant is what the callee has added for later visits, if anything.
	Grant []byte

	keys
	answer, frames []byte
	callStart      callStart
}

// callStart tells one call from another, by its index and the start of its ephemeral key.
type callStart [callHeader + 16]byte

func (h *Handshake) setKeys(own level.Level, seal, open [32]byte) {
	k := secrets{seal: seal, open: open}
	if min(own, h.Peer.Level) >= level.Ledger {
		k.salt = saltSize
	}
	h.keys = k.expand()
}

func prologue(header []byte, caller, callee ids.Device) []byte {
	return slices.Concat([]byte("strandline session"), header, caller[:], callee[:])
}

// Call is the caller's side of a handshake.
type Call struct {
	state  *noise.HandshakeState
	packet []byte
	level  level.Level
}

// NewCall seals the first flight. The caller knows the callee's key, so that can already carry messages.
func NewCall(self *noisekey.Key, callee ids.Device, g Greeting, frames []byte) (*Call, error) {
	header := appendCallHeader(nil, KindCall, g.Index)
	state, err := self.Initiate(noise.HandshakeIK, prologue(header, self.Device, callee), callee)
	if err != nil {
		return nil, err
	}
	packet, _, _, err := state.WriteMessage(header, append(g.Append(nil), frames...))
	return &Call{state, packet, g.Level}, err
}

// Finish reads a packet of [KindAnswer]. After a forged one, it can be tried again.
func (c *Call) Finish(packet []byte) (*Handshake, error) {
	payload, toCallee, toCaller, err := c.state.ReadMessage(nil, packet[answerHeader:])
	if err != nil {
		return nil, errUnproven
	}
	r := reader{b: payload}
	h := &Handshake{Peer: readGreeting(&r), Fresh: r.fixed(1) == 1}
	if r.bad {
		return nil, errUnproven
	}
	h.Grant = r.b
	h.setKeys(c.level, toCallee.UnsafeKey(), toCaller.UnsafeKey())
	return h, nil
}

// Answer reads a packet of [KindCall], which is fresh if its stamp is above newest. One that isn't may be a replay,
// or come from a clock that was set back. It is answered all the same, so that no clock can lock a device out.
// A caller that can write letters is given the grant.
func Answer(self *noisekey.Key, caller ids.Device, packet []byte, g Greeting, newest uint64, grant ...byte) (*Handshake, error) {
	state, err := self.Respond(noise.HandshakeIK, prologue(packet[:callHeader], caller, self.Device))
	if err != nil {
		return nil, err
	}
	payload, _, _, err := state.ReadMessage(nil, packet[callHeader:])
	if err != nil || !noisekey.Proves(state, caller) {
		return nil, errUnproven
	}
	r := reader{b: payload}
	h := &Handshake{Peer: readGreeting(&r), callStart: callStart(packet)}
	if r.bad {
		return nil, errUnproven
	}
	reply := append(g.Append(nil), 0)
	if h.Fresh = h.Peer.Stamp > newest; h.Fresh {
		h.frames, reply[GreetingSize] = r.b, 1
	}
	if h.Peer.Level >= level.Ledger && h.Peer.Flags&Storage == 0 {
		reply = append(reply, grant...)
	}
	header := binary.BigEndian.AppendUint32([]byte{byte(KindAnswer)}, h.Peer.Index)
	answer, toCallee, toCaller, err := state.WriteMessage(header, reply)
	if err != nil {
		return nil, err
	}
	h.answer = answer
	h.setKeys(g.Level, toCaller.UnsafeKey(), toCallee.UnsafeKey())
	return h, nil
}

// flight is this side's handshake packet, which is repeated until the peer shows that it has the keys.
type flight struct {
	packet        []byte
	due, repeated bool
	// first holds the Early chunks in a call.
	first []*chunk
	// call is the one that this session answered.
	call callStart
}

// FirstFrames takes from the queue the Early messages that fit in a call.
func (s *Session) FirstFrames(now time.Time, q *Queue) (frames []byte) {
	l := &s.out[link.Early]
	for c := l.take(now, q.lane(link.Early), firstFrames); c != nil; c = l.take(now, q.lane(link.Early), firstFrames-len(frames)) {
		frames, s.flight.first = c.append(frames), append(s.flight.first, c)
	}
	return frames
}

// Dial starts sending a call. It counts as the Urgent channel's first packet, so the usual timeouts repeat it.
func (s *Session) Dial(now time.Time, c *Call) {
	s.flight.packet, s.flight.due = c.packet, true
	out := s.senders[Urgent]
	s.track(out, sentPacket{size: int32(len(c.packet)), at: now, chunks: s.flight.first})
	s.flight.first, out.next = nil, 1
}

// FlightDue reports whether a handshake packet is waiting to leave.
func (s *Session) FlightDue() bool { return s.flight.due }

// CallPacket returns the call that has yet to be answered, to send by another way too. It is nil once one has been.
func (s *Session) CallPacket() []byte {
	if s.Established() {
		return nil
	}
	s.flight.repeated = true
	return s.flight.packet
}

// Connect gives a caller's session its keys.
func (s *Session) Connect(now time.Time, h *Handshake) {
	s.Peer, s.keys = h.Peer, h.keys
	out := s.senders[Urgent]
	for _, p := range out.flying {
		if !s.flight.repeated {
			out.time(now, max(now.Sub(p.at), time.Microsecond))
		}
		for _, c := range p.chunks {
			if h.Fresh {
				c.acknowledge()
			} else {
				c.lose()
			}
		}
	}
	out.abandon()
	out.timeouts, out.window = 0, newWindow(Urgent)
	s.flight, s.waiting = flight{}, time.Time{}
}

// Accept gives a callee's session its keys, and delivers the Early messages of a fresh call.
func (s *Session) Accept(h *Handshake, a *Arrival) {
	s.Peer, s.keys = h.Peer, h.keys
	s.flight = flight{packet: h.answer, due: true, call: h.callStart}
	s.receivers[Urgent].add(0)
	a.reset()
	// A call can be replayed, so nothing but Early messages counts in it.
	for r := (reader{b: h.frames}); r.more(); {
		kind := r.fixed(1)
		if kind != frameFirst|uint64(link.Early) && kind != frameMore|uint64(link.Early) {
			return
		}
		if seq, p := readPiece(&r, kind&frameType == frameFirst); !r.bad {
			s.in[link.Early].accept(link.Early, seq, p, a)
		}
	}
}

// Answers reports whether this session came of the same call. If so it returns the answer, while that may be needed.
func (s *Session) Answers(call []byte) (answer []byte, same bool) {
	if !bytes.HasPrefix(call, s.flight.call[:]) {
		return nil, false
	}
	return s.flight.packet, true
}
