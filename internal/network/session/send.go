package session

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// Next builds the next packet that may leave now in b, which must be empty with room for [MaxPacket] bytes.
// It returns nil if there is none. New messages come from q, unless that is nil.
func (s *Session) Next(now time.Time, b []byte, q *Queue, flags Flags) (packet []byte, c Channel) {
	if s.flight.due {
		s.flight.due = false
		return append(b, s.flight.packet...), Urgent
	}
	if !s.Established() || s.Spent() {
		s.echo.due = time.Time{}
		return nil, 0
	}
	if s.leading {
		flags |= Follow
	}
	// An acknowledgement that is due goes before a backlog, and never in packets that a relay may be dropping.
	for c := range channels {
		if !s.carriesAcks(now, c) && s.ackIsDue(now) {
			b = s.appendHeader(b, Urgent, s.senders[Urgent].next, flags)
			s.senders[Urgent].next++
			return s.sealPacket(now, s.appendAcks(b, now)), Urgent
		}
		if !s.wantsPacket(now, c, q) {
			continue
		}
		out := s.sender(c)
		out.quorum = c != Bulk && s.Quorum && !s.Jammed
		if q != nil {
			out.budget = q.Budget
		}
		out.witness.counts = c != Bulk && !s.Delivering(link.Bulk)
		if out.maySend(now) {
			if packet = s.sealPacket(now, s.fill(now, b, c, q, flags)); c == Urgent {
				s.noteForEcho(now, packet)
			}
			return packet, c
		}
	}
	return s.takeEcho(now, b), Echo
}

func (q *Queue) lane(l link.Lane) *fifo {
	if q == nil {
		return nil
	}
	return &q.lanes[l]
}

func (s *Session) wantsPacket(now time.Time, c Channel, q *Queue) (wanted bool) {
	if out := s.senders[c]; out != nil {
		wanted, out.pacedUntil = out.probing, time.Time{}
	}
	for _, lane := range channelLanes[c] {
		wanted = s.out[lane].wantsPacket(now, q.lane(lane)) || wanted
	}
	return wanted
}

// carriesAcks reports whether a channel's packets are as likely to arrive as urgent ones. A full relay drops bulk first,
// and then feeds. If those took the acknowledgements of a device's payments with them, its urgent window would collapse.
func (s *Session) carriesAcks(now time.Time, c Channel) bool {
	return c == Urgent || c == Steady && (s.Quorum || s.receivers[Urgent].unacked == 0 || now.Sub(s.lossAt) > timing.LossMemory)
}

func (s *Session) ackIsDue(now time.Time) bool {
	for c := range channels {
		if due := s.receivers[c].ackDue; !due.IsZero() && !now.Before(due) {
			return true
		}
	}
	return false
}

func (s *Session) appendAcks(b []byte, now time.Time) []byte {
	for c := range channels {
		if r := &s.receivers[c]; !r.ackDue.IsZero() {
			b = r.appendAck(b, c, now)
		}
	}
	return b
}

// fill builds a packet that wants an acknowledgement.
func (s *Session) fill(now time.Time, b []byte, c Channel, q *Queue, flags Flags) []byte {
	out := s.senders[c]
	p := sentPacket{number: out.next, at: now}
	out.next++
	// The peer is timing a packet that this one is the first to acknowledge. So it will notice if this one is lost.
	watched := c == Urgent && len(out.flying) == 0 && s.receivers[c].owesPromptAck(now)
	b = s.appendHeader(b, c, p.number, flags|out.ackFlags())
	if s.carriesAcks(now, c) {
		b = s.appendAcks(b, now)
	}
	taken := make([]*chunk, 0, 32)
	for _, lane := range channelLanes[c] {
		l := &s.out[lane]
		// An early message may have to go by another session after all.
		if l.stems == nil && s.Quorum && s.secrets.salt > 0 && lane != link.Early {
			l.stems = new(sentStems)
		}
		if l.floorOwed && len(b)+1+binary.MaxVarintLen64 <= maxPlain {
			b = binary.AppendUvarint(append(b, frameFloor|byte(lane)), l.floor())
			l.floorOwed, l.floorDue, p.floors = false, false, append(p.floors, l)
		}
		for next := l.take(now, q.lane(lane), maxPlain-len(b)); next != nil; next = l.take(now, q.lane(lane), maxPlain-len(b)) {
			b, taken = next.append(b), append(taken, next)
		}
	}
	p.chunks = keepChunks(taken)
	hurried := func(c *chunk) bool { return !c.message.Unhurried && (!watched || !c.message.Reply) }
	// Nothing may come to wait on a late acknowledgement, so the window must have room to spare.
	mayWait := Flags(b[headerSize])&wantsAckNow == 0 && out.bytes+len(b)+tagSize < out.window.size
	if p.unhurried = mayWait && len(p.chunks) > 0 && !slices.ContainsFunc(p.chunks, hurried); p.unhurried {
		b[headerSize] |= byte(unhurried)
	} else if mayWait && s.mayAwaitAnswer(now, c, flags) {
		p.awaitsAnswer = true
		b[headerSize] |= byte(awaitsAnswer)
	}
	p.size = int32(len(b) + tagSize)
	s.track(out, p)
	return b
}

// mayAwaitAnswer reports whether a request is worth finding lost a little later. That saves two of a payment's packets:
// the request's acknowledgement rides in the verdict, which is then a reply and needs none itself. On a short path
// the answer comes soon enough anyway. So it is with a busy feed, in which the next packet shows a loss at once.
func (s *Session) mayAwaitAnswer(now time.Time, c Channel, own Flags) bool {
	request := c == Urgent && s.Peer.Flags&Storage != 0 && own&Storage == 0
	feed := c == Steady && s.Peer.Flags&Storage == 0 && own&Storage != 0 && len(s.senders[c].flying) > 0
	return (request || feed) && s.senders[c].trip.smoothed >= timing.AckDelay && now.Sub(s.lossAt) > timing.LossMemory
}

func (s *Session) track(out *sender, p sentPacket) {
	out.sent(p)
	if s.waiting.IsZero() && !p.unhurried {
		s.waiting = p.at
	}
}

// Signal builds a packet that is neither acknowledged nor resent, or returns nil if it can't.
// Signals test paths, which must not disturb the channels' measurements.
func (s *Session) Signal(now time.Time, b, body []byte, flags Flags) []byte {
	if !s.Established() || s.Spent() {
		return nil
	}
	s.signalled++
	return s.sealPacket(now, append(s.appendHeader(b, signals, s.signalled, flags), body...))
}
