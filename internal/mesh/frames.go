package mesh

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/link"
)

// A record's plaintext is a run of frames, and an empty one is an acknowledgement. A frame is a kind byte, and:
//
//	frameStart|lane  the message's size, this piece's size, the piece
//	frameMore|lane   this piece's size, the piece
//	framePing        nothing
//	frameTwin|lane   a number, the message's size, the whole message
//
// Sizes are varints. Starting a message abandons any that was unfinished in its lane.
const (
	frameStart = 0x10
	frameMore  = 0x20
	framePing  = 0x30
	frameTwin  = 0x40
	laneMask   = 0x0f

	maxFrameHeader = 1 + binary.MaxVarintLen64 + binary.MaxVarintLen32
)

const (
	// control is the lane on which two meshes talk to each other.
	control = link.Bulk + 1
	lanes   = int(control) + 1
)

var errBadFrame = errors.New("malformed frame")

// queue holds one lane's messages for one peer. A message stays until its last piece is taken, so one that a dying
// session left unfinished can start again on the next without being delivered twice.
type queue struct {
	messages [][]byte
	head     int      // messages before this are gone
	offset   int      // how much of the first has been taken
	taker    *session // and by whom
	bytes    int
	popped   uint64
}

// messageOverhead is what a queued message counts as, beyond its bytes.
const messageOverhead = 32

func (q *queue) waiting() [][]byte { return q.messages[q.head:] }

func (q *queue) isEmpty() bool { return q.head == len(q.messages) }

// push adds a message unless that would exceed limit. An empty queue takes a message of any size.
func (q *queue) push(message []byte, limit int) bool {
	if !q.isEmpty() && q.bytes+len(message) > limit {
		return false
	}
	if q.head > len(q.messages)/2 {
		q.messages, q.head = slices.Delete(q.messages, 0, q.head), 0
	}
	q.messages = append(q.messages, message)
	q.bytes += len(message) + messageOverhead
	return true
}

// peek returns the first messages, up to a count and a total size.
func (q *queue) peek(count, size int) (messages [][]byte) {
	for _, m := range q.waiting() {
		if size -= len(m); size < 0 || len(messages) == count {
			break
		}
		messages = append(messages, m)
	}
	return messages
}

func (q *queue) pop() {
	q.bytes -= len(q.messages[q.head]) + messageOverhead
	q.messages[q.head] = nil
	q.head, q.offset = q.head+1, 0
	q.popped++
}

// clear drops every message, and returns how many there were.
func (q *queue) clear() int {
	n := len(q.waiting())
	*q = queue{popped: q.popped + uint64(n)}
	return n
}

// appendFrames moves messages into record until it would grow beyond limit.
func (q *queue) appendFrames(record []byte, s *session, lane link.Lane, limit int) []byte {
	if q.taker != s {
		q.taker, q.offset = s, 0
	}
	for !q.isEmpty() && len(record)+maxFrameHeader < limit {
		message := q.messages[q.head]
		n := min(len(message)-q.offset, limit-len(record)-maxFrameHeader)
		if q.offset == 0 {
			record = binary.AppendUvarint(append(record, frameStart|byte(lane)), uint64(len(message)))
		} else {
			record = append(record, frameMore|byte(lane))
		}
		record = append(binary.AppendUvarint(record, uint64(n)), message[q.offset:q.offset+n]...)
		if q.offset += n; q.offset == len(message) {
			q.pop()
		}
	}
	return record
}

func appendTwin(record []byte, lane link.Lane, number uint64, message []byte) []byte {
	record = binary.AppendUvarint(append(record, frameTwin|byte(lane)), number)
	return append(binary.AppendUvarint(record, uint64(len(message))), message...)
}

// arrival is a whole message.
type arrival struct {
	lane    link.Lane
	message []byte
	twin    uint64 // its number, if it was sent twice
}

// assembler rebuilds one session's messages from frames.
type assembler struct {
	parts [lanes]struct {
		message []byte // nil while skipping one that is over the limit
		missing int
	}
	// The caller takes these: the messages completed, how many were over the limit, and whether a ping came.
	arrived []arrival
	skipped int
	pinged  bool
}

func (a *assembler) feed(record []byte, limit int) error {
	for ok := true; len(record) > 0; {
		kind, lane, rest := record[0]&^laneMask, link.Lane(record[0]&laneMask), record[1:]
		switch {
		case lane > control:
			ok = false
		case kind == framePing:
			record, a.pinged = rest, true
		case kind == frameTwin:
			record, ok = a.takeTwin(lane, rest)
		case kind == frameStart:
			record, ok = a.takeStart(lane, rest, limit)
		case kind == frameMore && a.parts[lane].missing > 0:
			record, ok = a.takePiece(lane, rest)
		default:
			ok = false
		}
		if !ok {
			return errBadFrame
		}
	}
	return nil
}

func (a *assembler) takeTwin(lane link.Lane, b []byte) (rest []byte, ok bool) {
	number, n := binary.Uvarint(b)
	if n <= 0 {
		return nil, false
	}
	size, b, ok := takeSize(b[n:], maxTwin)
	if !ok || size > len(b) {
		return nil, false
	}
	a.arrived = append(a.arrived, arrival{lane, slices.Clone(b[:size]), number})
	return b[size:], true
}

func (a *assembler) takeStart(lane link.Lane, b []byte, limit int) (rest []byte, ok bool) {
	part := &a.parts[lane]
	if part.missing, b, ok = takeSize(b, link.MaxMessage); !ok {
		return nil, false
	}
	if part.message = nil; part.missing > limit {
		a.skipped++
	} else {
		// Beyond this, memory is taken only as the bytes arrive.
		part.message = make([]byte, 0, min(part.missing, limit/64))
	}
	return a.takePiece(lane, b)
}

func (a *assembler) takePiece(lane link.Lane, b []byte) (rest []byte, ok bool) {
	part := &a.parts[lane]
	n, b, ok := takeSize(b, part.missing)
	if !ok || n > len(b) {
		return nil, false
	}
	if part.message != nil {
		if cap(part.message)-len(part.message) < n {
			part.message = slices.Grow(part.message, min(part.missing, 3*len(part.message)+n))
		}
		part.message = append(part.message, b[:n]...)
	}
	if part.missing -= n; part.missing == 0 && part.message != nil {
		a.arrived = append(a.arrived, arrival{lane: lane, message: part.message})
		part.message = nil
	}
	return b[n:], true
}

func takeSize(b []byte, limit int) (size int, rest []byte, ok bool) {
	value, n := binary.Uvarint(b)
	if n <= 0 || value > uint64(limit) {
		return 0, nil, false
	}
	return int(value), b[n:], true
}
