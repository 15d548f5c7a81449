package session

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// Arrival is what one packet brought. The caller sets Limits, and may reuse the rest.
type Arrival struct {
	Limits Limits

	Flags Flags
	// Newest says that no later packet of its channel has come, so that the way by which it came is current.
	Newest bool
	// Acknowledged says that something of this side's has got through.
	Acknowledged bool
	// Signal is the body of a signal, inside the packet.
	Signal []byte
	// Messages belong to the caller.
	Messages []link.Message
	// TooLarge counts the messages that were over the limit.
	TooLarge int
	// Broken says that a message could not be unpacked, so that the session must end.
	Broken bool
}

func (a *Arrival) reset() {
	clear(a.Messages)
	*a = Arrival{Limits: a.Limits, Messages: a.Messages[:0]}
}

// Open takes a packet of [KindData], which it overwrites. It reports false for one that is forged or repeated.
func (s *Session) Open(now time.Time, packet []byte, a *Arrival) bool {
	a.reset()
	c, number := Channel(packet[0]), binary.BigEndian.Uint32(packet[5:])
	r := &s.receivers[c]
	if !s.Established() || number >= maxPackets || r.has(number) || len(packet) < leastSize[KindData] {
		return false
	}
	end := len(packet) - int(s.secrets.salt)
	plain, err := s.open.Open(packet[headerSize:headerSize], s.nonceOf(packet, packet[end:]), packet[headerSize:end], packet[:headerSize])
	if err != nil {
		return false
	}
	s.flight.packet, s.flight.due = nil, false // the peer has the keys
	a.Flags, a.Newest = Flags(plain[0]), r.isNewest(number)
	if c == signals {
		r.add(number)
		a.Signal = plain[1:]
	} else if s.readFrames(now, plain[1:], a) {
		outOfTurn := r.add(number)
		if c == Urgent && len(s.senders[c].flying) > 0 {
			a.Flags &^= unhurried // the peer starts to time a reply when this side's packet reaches it
		}
		if r.schedule(now, a.Flags, outOfTurn); outOfTurn {
			s.lossAt = now
		}
		if out := s.senders[Urgent]; c == Urgent && !r.ackDue.IsZero() && len(out.flying) > 0 {
			// The next acknowledgement will stop the peer's timer, which was all that watched over a reply.
			out.flying[0].unhurried = false
		}
		if out := s.senders[Steady]; out != nil && c != Bulk {
			out.hurry(now)
		}
	}
	return true
}

// readFrames reports whether everything in a packet was kept, so that it may be acknowledged.
func (s *Session) readFrames(now time.Time, frames []byte, a *Arrival) (kept bool) {
	r := reader{b: frames}
	for kept = true; r.more(); {
		first := byte(r.fixed(1))
		kind, lane := first&frameType, link.Lane(first&^frameType)
		switch {
		case kind == frameAck && Channel(lane) < channels:
			var report ack
			if !report.read(&r) {
				return false
			}
			if out := s.senders[lane]; out != nil && out.acknowledge(now, &report) {
				// An acknowledgement from before the move doesn't show that the peer has heard of it.
				s.leading = s.leading && report.spans[0].high < out.reroutedAt
				if report.count > 1 {
					s.lossAt = now
				}
				a.Acknowledged = true
				s.Reached(now)
			}
		case kind == frameFloor && lane < lanes:
			s.in[lane].skipTo(lane, r.varint(), a)
		case (kind == frameFirst || kind == framePacked || kind == frameMore) && lane < lanes:
			seq, p := readPiece(&r, kind != frameMore)
			p.packed = kind == framePacked
			kept = !r.bad && s.in[lane].accept(lane, seq, p, a) && kept
		default:
			return false
		}
	}
	return kept && !r.bad
}

func readPiece(r *reader, first bool) (seq uint64, p piece) {
	seq, p.first = r.varint(), first
	if first {
		p.size = r.varint()
	}
	p.data = r.bytes(int(r.fixed(2)))
	return seq, p
}
