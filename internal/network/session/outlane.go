package session

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// LaneWindow is how many chunks a lane may run ahead of the first that has not arrived.
const LaneWindow = 8192

// chunk is the piece of a message that fits one packet. It is resent whole, under the same sequence number.
type chunk struct {
	lane    *outLane
	message *outgoing
	seq     uint64
	data    []byte
	first   bool

	acked, abandoned bool
	// queued is set while it waits to be resent.
	queued bool
}

func (c *chunk) settled() bool { return c.acked || c.abandoned }

func (c *chunk) headerSize() int {
	size := 1 + varintSize(c.seq) + 2
	if c.first {
		size += varintSize(uint64(len(c.message.Data)))
	}
	return size
}

func (c *chunk) size() int { return c.headerSize() + len(c.data) }

func (c *chunk) append(b []byte) []byte {
	if c.first {
		kind := byte(frameFirst)
		if c.message.packed {
			kind = framePacked
		}
		b = binary.AppendUvarint(append(b, kind|byte(c.message.Lane)), c.seq)
		b = binary.AppendUvarint(b, uint64(len(c.message.Data)))
	} else {
		b = binary.AppendUvarint(append(b, frameMore|byte(c.message.Lane)), c.seq)
	}
	return append(binary.BigEndian.AppendUint16(b, uint16(len(c.data))), c.data...)
}

// outLane cuts one lane's messages into chunks, and keeps each until it is acknowledged or its message has expired.
type outLane struct {
	next uint64
	// open runs from the first chunk that is not settled.
	open   []*chunk
	resend []*chunk
	// cutting is the message that is being cut up, and rest what is left of it.
	cutting *outgoing
	rest    []byte
	// The receiver must be told the floor, below which nothing more will come, once that has passed an abandoned chunk.
	// Then floorOwed adds it to the next packet, and floorDue asks for such a packet.
	floorOwed, floorDue bool
	// burstFrom is where the next burst of resends starts.
	burstFrom uint64
	// resent counts bytes, until they are collected.
	resent int
	// stems is nil if the lane packs no message.
	stems *sentStems
}

func (l *outLane) floor() uint64 {
	if len(l.open) > 0 {
		return l.open[0].seq
	}
	return l.next
}

// OwesOrdered reports whether a message of a lane that promises order has been begun, and not yet acknowledged.
func (s *Session) OwesOrdered() bool { return s.out[link.Steady].owes() || s.out[link.Bulk].owes() }

// Hurry stops waiting for the acknowledgements that may come late, since other messages now wait on them.
func (s *Session) Hurry() {
	if out := s.senders[Steady]; out != nil {
		for i := range out.flying {
			out.flying[i].unhurried = false
		}
	}
}

func (l *outLane) owes() bool { return len(l.open) > 0 || l.cutting != nil }

func (l *outLane) hasWork() bool { return len(l.resend) > 0 || l.cutting != nil || l.floorDue }

// wantsPacket reports whether there is anything to send. Before that, it drops whatever has expired.
func (l *outLane) wantsPacket(now time.Time, waiting *fifo) bool {
	if l.cutting != nil && expired(l.cutting, now) {
		l.stopCutting()
	}
	if l.nextResend(now) != nil || l.floorDue {
		return true
	}
	return l.hasRoom() && (l.cutting != nil || waiting.ready(now))
}

func (l *outLane) hasRoom() bool { return l.next-l.floor() < LaneWindow }

func (l *outLane) nextResend(now time.Time) *chunk {
	for len(l.resend) > 0 {
		c := l.resend[0]
		if !c.settled() && expired(c.message, now) {
			c.abandoned = true
			l.trim()
		}
		if !c.settled() {
			return c
		}
		l.resend = dropFront(l.resend, 1)
	}
	return nil
}

// take returns the next chunk to send, if there is one that fits in room bytes.
func (l *outLane) take(now time.Time, waiting *fifo, room int) *chunk {
	if c := l.nextResend(now); c != nil {
		if c.size() > room {
			return nil
		}
		l.resend, c.queued = dropFront(l.resend, 1), false
		l.resent += len(c.data)
		return c
	}
	if !l.hasRoom() {
		return nil
	}
	c := chunk{lane: l, message: l.cutting, seq: l.next, data: l.rest}
	if c.message == nil {
		if !waiting.ready(now) {
			return nil
		}
		c.message, c.first = waiting.messages[0].outgoing, true
		c.data = c.message.Data
	}
	// A small message stays whole, so that one packet delivers it.
	const smallestPiece = 64
	if c.size() > room && (c.first && c.size() <= maxFrames || room < smallestPiece) {
		return nil
	}
	if c.first {
		if waiting.pop(); l.stems != nil {
			l.stems.pack(c.message)
			c.data = c.message.Data
		}
	}
	n := min(len(c.data), room-c.headerSize())
	l.cutting, l.rest = nil, nil
	if n < len(c.data) {
		l.cutting, l.rest = c.message, c.data[n:]
	}
	c.data = c.data[:n]
	l.next++
	kept := &c.message.start
	if !c.first {
		kept = new(chunk)
	}
	*kept = c
	l.open = append(l.open, kept)
	return kept
}

// keepChunks copies a packet's list of chunks. Most packets have one small message, which has room for that.
func keepChunks(chunks []*chunk) []*chunk {
	if len(chunks) == 1 && chunks[0].first {
		alone := &chunks[0].message.alone
		alone[0] = chunks[0]
		return alone[:]
	}
	return append([]*chunk(nil), chunks...)
}

// stopCutting leaves a gap in the numbers, by which the receiver knows to drop the start of the message.
func (l *outLane) stopCutting() {
	l.open = append(l.open, &chunk{seq: l.next, abandoned: true})
	l.next++
	l.cutting, l.rest = nil, nil
	l.trim()
}

func (l *outLane) trim() {
	n := 0
	for ; n < len(l.open) && l.open[n].settled(); n++ {
		if !l.open[n].acked {
			l.floorOwed, l.floorDue = true, true
		}
	}
	l.open = dropFront(l.open, n)
}

func (c *chunk) acknowledge() {
	if c.acked = true; c.message.packed {
		c.lane.stems.acknowledge(c)
	}
	c.lane.trim()
}

func (c *chunk) lose() {
	if !c.settled() && !c.queued {
		c.queued = true
		c.lane.resend = append(c.lane.resend, c)
	}
}

// resendOldest queues some packets' worth of chunks, to follow a timeout.
func (l *outLane) resendOldest(packets int) {
	var oldest []*chunk
	room := packets * maxFrames
	for _, c := range l.open {
		if c.settled() {
			continue
		}
		if room -= c.size(); room < 0 {
			break
		}
		oldest = append(oldest, c)
	}
	// A full queue takes only the start of a burst, and several bursts may leave before any is acknowledged.
	// So each starts at another place, or they would all deliver the same chunk.
	start := 0
	if packets > 1 && len(oldest) > 0 {
		start = max(slices.IndexFunc(oldest, func(c *chunk) bool { return c.seq >= l.burstFrom }), 0)
		l.burstFrom = oldest[start].seq + 1
	}
	for _, c := range slices.Concat(oldest[start:], oldest[:start]) {
		c.lose()
	}
}

func (l *outLane) abandon() {
	if l.cutting != nil {
		l.stopCutting()
	}
	for _, c := range l.open {
		c.abandoned = true
	}
	l.trim()
	l.resend, l.floorDue = nil, false
}

func (l *outLane) unacknowledged() (messages []*outgoing) {
	for _, c := range l.open {
		if !c.settled() && (len(messages) == 0 || messages[len(messages)-1] != c.message) {
			messages = append(messages, c.message)
		}
	}
	if l.cutting != nil && !slices.Contains(messages, l.cutting) {
		messages = append(messages, l.cutting)
	}
	return messages
}
