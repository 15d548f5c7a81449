// Package session carries messages between two devices in sealed packets, whatever path those take. It is the one
// place that acknowledges, resends, fragments and paces. It does no I/O and reads no clock: packets and the time go
// in, and packets and messages come out. Nothing in it is safe for concurrent use.
//
// A message waits in the peer's [Queue] until a session cuts it into chunks. Each lane numbers its chunks, which is
// how a message is delivered at most once. Chunks travel in the packets of a [Channel], which finds their losses much
// as RFC 9002 describes, and limits them to what the path delivers. docs/formats/sessions.md gives the bytes.
package session

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
)

// Channel is a flow of packets with its own numbers and window. Relays and routers may queue each kind of traffic
// differently, and a large message must not use up the window of a small one.
type Channel uint8

// The channels. Urgent carries the Early and Forwarding lanes too.
const (
	Urgent Channel = iota
	Steady
	Bulk
	channels
	// signals are neither acknowledged nor resent.
	signals = channels
)

// Forwarding is a lane like Urgent, for the packets of other sessions that a voter passes on.
const Forwarding = link.Bulk + 1

const lanes = Forwarding + 1

var channelLanes = [channels][]link.Lane{{link.Early, link.Urgent, Forwarding}, {link.Steady}, {link.Bulk}}

const (
	// MaxPacket is the size of the largest packet.
	MaxPacket = hop.MaxBody
	// A packet's header is its channel, the receiver's index and its number.
	headerSize = 1 + 4 + 4
	tagSize    = 16
	maxPlain   = MaxPacket - tagSize
	// saltSize is the part of the nonce that a packet carries, between devices of level 4 or above. It takes the place
	// of the tag's end, which leaves the 96 bits that NIST SP 800-38D allows for general use.
	saltSize = 4
	// maxPackets keeps one key within what RFC 9001, appendix B.1, allows AES-GCM for packets of this size.
	maxPackets = 1 << 27
	// pressFor is how long a quorum takes silence for a full queue.
	pressFor = timing.MaxResendGap / 2
)

// Flags start every packet's plaintext.
type Flags uint8

const (
	// Storage says that the sender stores a strand.
	Storage Flags = 1 << iota
	// Hub says that it has a reservation at every relay of those strands.
	Hub
	// Follow asks the receiver to answer by the way that this packet came.
	Follow
	wantsAck
	wantsAckNow
	// unhurried, with wantsAck, allows a longer delay.
	unhurried
	// Detour says that another relay serves the sender clearly better than the one by which this packet came.
	Detour
	// awaitsAnswer, with wantsAck, allows a delay in which most answers are ready to carry the acknowledgement.
	awaitsAnswer
)

// Session is one side of a conversation under one pair of keys.
type Session struct {
	// Index names the session in packets that come to this device.
	Index uint32
	// Peer is what the other side said in the handshake.
	Peer Greeting
	// Quorum says that both ends are storage. The owner keeps it current.
	Quorum bool
	// Patient says that answers are known to be late, so that even storage resends no more than any device. The owner keeps it current.
	Patient bool
	// Jammed says that the packets queue only behind other voters', from whom pressing on would take as much as it gained.
	Jammed bool

	keys
	nonce  [12]byte
	drawn  [saltSize]byte
	sealed int
	flight flight

	senders   [channels]*sender
	receivers [channels + 1]receiver
	out       [lanes]outLane
	in        [lanes]inLane
	signalled uint32
	// waiting is since when something has been in flight with no sign that the peer hears anything.
	waiting time.Time
	// leading asks the peer to follow this side's route, until the next acknowledgement. Following never sets it, or two
	// sides that moved at once would swap routes for ever.
	leading bool
	// lossAt is when a packet was last missed, in either direction.
	lossAt time.Time
	echo   echo
	meter  link.Meter
}

// New returns a session that has no keys yet. A caller goes on with [Session.FirstFrames], and a callee with
// [Session.Accept]. The delay is a guess at the round trip, or zero.
func New(index uint32, delay time.Duration) *Session {
	s := &Session{Index: index}
	s.senders[Urgent] = newSender(Urgent, roundTrip{smoothed: delay, variation: delay / 4})
	s.senders[Urgent].meter = &s.meter
	return s
}

func (s *Session) sender(c Channel) *sender {
	if s.senders[c] == nil {
		guess := s.senders[Urgent].trip
		guess.measured = false
		s.senders[c] = newSender(c, guess)
		if c != Bulk {
			s.senders[c].meter = &s.meter
		}
	}
	return s.senders[c]
}

// Established reports whether the session has its keys.
func (s *Session) Established() bool { return s.seal != nil }

// Worn reports whether the keys have sealed enough to be renewed, and Spent whether they may seal no more.
func (s *Session) Worn() bool  { return s.sealed > maxPackets/2 }
func (s *Session) Spent() bool { return s.sealed >= maxPackets }

// Estimate is what the present route's packets have shown. Bulk is left out, since relays queue it apart and drop it first.
func (s *Session) Estimate() link.Estimate { return s.meter.Estimate }

// Silence is how long the peer has owed an acknowledgement and shown no sign of hearing this side.
func (s *Session) Silence(now time.Time) time.Duration {
	if s.waiting.IsZero() {
		return 0
	}
	return now.Sub(s.waiting)
}

// Leading reports whether the peer is being asked to follow.
func (s *Session) Leading() bool { return s.leading }

// Stalled reports whether a channel has timed out, and had no acknowledgement since.
func (s *Session) Stalled() bool {
	return slices.ContainsFunc(s.senders[:], func(c *sender) bool { return c != nil && c.timeouts > 0 && len(c.flying) > 0 })
}

// Busy reports whether anything is in flight, or has been taken from the queue and waits to be.
func (s *Session) Busy() bool {
	for l := range s.out {
		if s.out[l].hasWork() {
			return true
		}
	}
	return !s.waiting.IsZero()
}

// Unsent is how much of the message that a lane is cutting up has yet to leave.
func (s *Session) Unsent(lane link.Lane) int { return len(s.out[lane].rest) }

// UnsentOf is Unsent for one flow of the Steady lane.
func (s *Session) UnsentOf(flow uint64) int {
	if out := &s.out[link.Steady]; out.cutting != nil && out.cutting.Flow == flow {
		return len(out.rest)
	}
	return 0
}

// Delivering reports whether a lane has begun a message that is not yet settled.
func (s *Session) Delivering(lane link.Lane) bool {
	return len(s.out[lane].open) > 0 || s.out[lane].cutting != nil
}

// TakeResent returns how many bytes have been sent again since it was last called.
func (s *Session) TakeResent() (bytes int) {
	for l := range s.out {
		bytes, s.out[l].resent = bytes+s.out[l].resent, 0
	}
	return bytes
}

// Deadline returns when [Session.Expire] and [Session.Next] must be called again, or the zero time.
func (s *Session) Deadline() (at time.Time) {
	at = s.echo.due
	for c, out := range s.senders {
		at = timing.Earlier(at, s.receivers[c].ackDue)
		if out != nil {
			at = timing.Earlier(at, timing.Earlier(out.deadline(), out.pacedUntil))
		}
	}
	return at
}

// Expire finds the packets that are overdue. It reports whether a channel has timed out, having had no
// acknowledgement at all for too long. Such a channel resends one packet if mayResend agrees, which is told how long
// ago it last sent that. The device knows from other traffic what a silent session can't: how slow its paths are.
func (s *Session) Expire(now time.Time, mayResend func(age time.Duration) bool) (timedOut bool) {
	flying := false
	for _, c := range s.senders {
		if c != nil && c.expire(now) {
			s.leading = true // the peer may be answering by a way that has failed
			if timedOut = true; c.quorum && !s.Patient || mayResend(min(now.Sub(c.flying[0].at), now.Sub(c.probedAt))) {
				s.probe(now, c)
			}
		}
		flying = flying || c != nil && c.oldestHurried() != nil
	}
	if !flying {
		s.waiting = time.Time{}
	}
	return timedOut
}

// probe resends the oldest packet's worth. If that is acknowledged and the rest are not, they are known to be lost.
func (s *Session) probe(now time.Time, c *sender) {
	c.probing, c.probedAt, c.spare = true, now, 1
	if c.quorum && !s.Patient && (c.window.isLossy() || c.timeouts > 1 && !c.isOnlyLate(now)) {
		c.spare = quorumWindow / MaxPacket
	}
	// A callee repeats its flight too, without which the caller can read nothing.
	if s.flight.packet != nil && !s.flight.due {
		s.flight.due, s.flight.repeated = true, true
	}
	for _, lane := range channelLanes[c.channel] {
		s.out[lane].resendOldest(c.spare)
	}
	// Some of a burst passes even a full queue. If none has, the peer has probably died, and more would only fill the relay.
	if s.Silence(now) >= pressFor && !c.window.isLossy() {
		c.spare = 1
	}
}

// Rerouted says that packets take another way from now on. If it was this side that chose it, the peer is asked to
// follow. Only one packet is resent at first, or sessions that moved because of a flood would deepen it.
func (s *Session) Rerouted(now time.Time, chosen bool) {
	s.leading, s.meter = chosen, link.Meter{}
	for _, c := range s.senders {
		if c == nil {
			continue
		}
		if c.restart(now); len(c.flying) > 0 {
			s.probe(now, c)
		}
	}
}

// Reached says that the peer has just shown that it hears this side.
func (s *Session) Reached(now time.Time) {
	s.waiting = time.Time{}
	for _, c := range s.senders {
		if c != nil && c.oldestHurried() != nil {
			s.waiting = now
		}
	}
}

// Abandon gives up on everything that has been taken from the queue. The session can still be used.
func (s *Session) Abandon() {
	for l := range s.out {
		s.out[l].abandon()
	}
	for _, out := range s.senders {
		if out != nil {
			out.abandon()
		}
	}
	s.waiting, s.echo = time.Time{}, echo{}
}

// Salvage gives back to the queue the Early messages that may not have arrived, since only those are safe to repeat.
func (s *Session) Salvage(q *Queue) {
	q.lanes[link.Early].prepend(s.out[link.Early].unacknowledged())
	s.out[link.Early].abandon()
}

// DropAcks forgets that acknowledgements are owed, when there is no way to send them.
func (s *Session) DropAcks() {
	for c := range channels {
		s.receivers[c].ackDue = time.Time{}
	}
}

// AckNow makes any acknowledgement that is owed leave with the next packet.
func (s *Session) AckNow(now time.Time) {
	for c := range channels {
		if r := &s.receivers[c]; !r.ackDue.IsZero() {
			r.ackDue = now
		}
	}
}

func (s *Session) appendHeader(b []byte, c Channel, number uint32, flags Flags) []byte {
	b = binary.BigEndian.AppendUint32(append(b, byte(c)), s.Peer.Index)
	return append(binary.BigEndian.AppendUint32(b, number), byte(flags))
}

// nonceOf is a salt, zeros, and then the packet's channel and number, which no two packets of one run share under one key.
func (s *Session) nonceOf(packet, salt []byte) []byte {
	copy(s.nonce[:], salt)
	s.nonce[7] = packet[0]
	copy(s.nonce[8:], packet[5:headerSize])
	return s.nonce[:]
}

// sealPacket draws a salt for each packet. A machine that is resumed from a snapshot of its memory uses its numbers again,
// and one repeated nonce gives away GCM's key for tags. Its random numbers may be the same for a while too, unless the
// hypervisor has told the kernel, so the time is mixed in. See journal/resumed-nonces.md.
func (s *Session) sealPacket(now time.Time, packet []byte) []byte {
	salt := s.drawn[:s.secrets.salt]
	rand.Read(salt)
	binary.LittleEndian.PutUint32(s.drawn[:], binary.LittleEndian.Uint32(s.drawn[:])^uint32(now.UnixNano()))
	s.sealed++
	return append(s.seal.Seal(packet[:headerSize], s.nonceOf(packet, salt), packet[headerSize:], packet[:headerSize]), salt...)
}
