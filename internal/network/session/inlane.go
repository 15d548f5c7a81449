package session

import (
	"bytes"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/network/link"
)

// Limits bound the memory that a peer can make a session hold.
type Limits struct {
	// Message is the size beyond which a message is dropped.
	Message int
	// Window is how many chunks of a lane are kept beyond one that is missing.
	Window uint64
}

// piece is a chunk as it arrives.
type piece struct {
	first, packed bool
	// size is the whole message's, if this is its first piece.
	size uint64
	data []byte
	// delivered marks the place of a message that overtook others.
	delivered bool
}

// inLane puts one lane's chunks back together, each at most once.
type inLane struct {
	next  uint64
	ahead map[uint64]piece
	// partial is the start of a message, which will have size bytes. While that is zero, pieces are dropped.
	partial []byte
	size    int
	packed  bool
	stems   heardStems
}

// Held is about how much memory the messages that have yet to arrive whole take, with the peer's stems.
func (s *Session) Held() (bytes int) {
	for l := range s.in {
		bytes += cap(s.in[l].partial) + len(s.in[l].ahead)*MaxPacket + len(s.in[l].stems)*stemBytes
	}
	return bytes
}

// accept reports false if the piece is too far ahead to keep. A whole message that someone is waiting on doesn't
// wait for earlier ones: between two servers, one lost packet would hold up every strand.
func (l *inLane) accept(lane link.Lane, seq uint64, p piece, a *Arrival) bool {
	if _, held := l.ahead[seq]; held || seq < l.next {
		return true
	}
	if seq == l.next {
		l.add(lane, p, a)
		l.drain(lane, a)
		return true
	}
	if seq-l.next >= a.Limits.Window {
		return false
	}
	p.data = bytes.Clone(p.data)
	ordered := lane == link.Steady || lane == link.Bulk
	if !ordered && p.first && p.size == uint64(len(p.data)) {
		l.deliver(lane, p.data, p.packed, a)
		p = piece{delivered: true}
	}
	if l.ahead == nil {
		l.ahead = map[uint64]piece{}
	}
	l.ahead[seq] = p
	return true
}

func (l *inLane) drain(lane link.Lane, a *Arrival) {
	for len(l.ahead) > 0 {
		p, held := l.ahead[l.next]
		if !held {
			return
		}
		delete(l.ahead, l.next)
		l.add(lane, p, a)
	}
	l.ahead = nil // an emptied map keeps its memory
}

// add takes the next piece in order.
func (l *inLane) add(lane link.Lane, p piece, a *Arrival) {
	l.next++
	if p.first || p.delivered {
		l.partial, l.size = nil, 0
	}
	switch {
	case p.first && p.size == uint64(len(p.data)):
		if !p.packed { // unpacking makes a copy
			p.data = bytes.Clone(p.data)
		}
		l.deliver(lane, p.data, p.packed, a)
		return
	case p.first && p.size > uint64(a.Limits.Message):
		a.TooLarge++
	case p.first:
		l.size, l.packed = int(p.size), p.packed
	}
	have := len(l.partial) + len(p.data)
	if l.size == 0 || have > l.size {
		l.partial, l.size = nil, 0
		return
	}
	if have > cap(l.partial) {
		l.partial = append(make([]byte, 0, roomFor(have, l.size)), l.partial...)
	}
	if l.partial = append(l.partial, p.data...); have == l.size {
		l.deliver(lane, l.partial, l.packed, a)
		l.partial, l.size = nil, 0
	}
}

func (l *inLane) deliver(lane link.Lane, data []byte, packed bool, a *Arrival) {
	if packed {
		var ok bool
		if data, ok = l.stems.unpack(data); !ok {
			a.Broken = true
			return
		}
	}
	a.Messages = append(a.Messages, link.Message{Lane: lane, Data: data})
}

// roomFor grows a message in steps that end exactly at its size. So a claim of a large size costs little until the
// bytes come, and a large message is copied only while it is small.
func roomFor(have, size int) int {
	const step, small = 16, 512 << 10
	for size > small && size/step >= have {
		size /= step
	}
	return size
}

// skipTo stops waiting for the chunks below floor.
func (l *inLane) skipTo(lane link.Lane, floor uint64, a *Arrival) {
	// A short step must not cost the sorting of a whole window.
	for floor > l.next && floor-l.next <= uint64(len(l.ahead)) {
		l.next, l.partial, l.size = l.next+1, nil, 0
		l.drain(lane, a)
	}
	if floor <= l.next {
		return
	}
	for _, seq := range append(slices.Sorted(maps.Keys(l.ahead)), floor) {
		if seq = min(seq, floor); seq > l.next {
			l.next, l.partial, l.size = seq, nil, 0
			l.drain(lane, a)
		}
	}
}
