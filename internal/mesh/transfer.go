package mesh

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/link"
)

// After the handshake, a session is a run of records: a 16-bit length, and that many bytes of ciphertext.
const (
	lengthBytes = 2
	tagBytes    = 16
	// liveRecord bounds how much of a large message an urgent one waits behind.
	liveRecord  = 16 << 10
	largeRecord = 60 << 10
)

// precedence is the order in which lanes fill a record.
var precedence = [lanes]link.Lane{control, link.Early, link.Urgent, link.Steady, link.Bulk}

// recordBuffer has a byte to spare for a ping.
type recordBuffer [lengthBytes + largeRecord + 1 + tagBytes]byte

var recordBuffers = sync.Pool{New: func() any { return new(recordBuffer) }}

// writeLoop sends all that has queued up since its last write as one record, so a busy session makes few writes.
func (s *session) writeLoop() {
	for range s.wake {
		finishing, err := s.drain()
		if err != nil || finishing {
			s.halfEnded(err == nil && s.stream.CloseWrite() == nil)
			return
		}
	}
}

func (s *session) drain() (finishing bool, err error) {
	buffer := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buffer)
	for {
		plain, due, finishing := s.gather(buffer[lengthBytes:lengthBytes])
		if !due {
			return finishing, nil
		}
		record, err := s.ciphers.send.Encrypt(buffer[:lengthBytes], nil, plain)
		if err != nil {
			return false, err
		}
		binary.BigEndian.PutUint16(record, uint16(len(record)-lengthBytes))
		if err := s.write(record); err != nil {
			return false, err
		}
		s.peer.up.metrics.sentBytes.Add(int64(len(record)))
	}
}

// gather fills a record, and reports whether it must be sent.
func (s *session) gather(record []byte) (_ []byte, due, finishing bool) {
	p := s.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.writing = false; s.finishing {
		return nil, false, true
	}
	if p.current[s.class] == s {
		limit := largeRecord
		if s.class == live {
			limit = liveRecord
		}
		for _, lane := range precedence {
			if p.classOf(lane) == s.class {
				record = p.queues[lane].appendFrames(p.appendTwins(record, lane), s, lane, limit)
			}
		}
	}
	record, s.mirroring.frames = append(record, s.mirroring.frames...), s.mirroring.frames[:0]
	if len(record) == 0 && !s.pingWanted && s.ackDue.IsZero() {
		return nil, false, false
	}
	now := time.Now()
	if len(record) > 0 {
		s.active = now
	} else if !s.pingWanted && now.Before(s.ackDue) {
		return nil, false, false
	}
	if s.writing = s.pingWanted || (len(record) > 0 && s.wantsAnswer(now)); s.writing {
		record = append(record, framePing)
		s.expectAnswer(now)
	}
	s.pingWanted, s.ackDue = false, time.Time{}
	return record, true, false
}

// reader holds what only a session's reading goroutine touches.
type reader struct {
	*session
	partial      []byte // the start of a record
	partialSince time.Time
	unjudged     int // bytes since a detour was last considered
	assembler
}

func (s *session) readLoop() {
	r := &reader{session: s}
	s.halfEnded(errors.Is(leg.Pump(s.stream, r.consume), io.EOF))
}

func (r *reader) consume(b []byte) error {
	p := r.peer
	p.up.metrics.receivedBytes.Add(int64(len(b)))
	known := p.up.directory.knows(p.id)
	if err := r.open(b, known); err != nil {
		return err
	}
	// The session is chosen first, so that an answer goes back the way that its request came.
	p.mu.Lock()
	r.hear(time.Now(), r.pinged || r.isDawdling(), len(r.arrived))
	p.heardAt = time.Now()
	r.considerDetour(len(b))
	r.arrived = slices.DeleteFunc(r.arrived, func(a arrival) bool { return a.twin != 0 && !r.filter.isFirst(a.twin) })
	p.mu.Unlock()
	if r.skipped > 0 {
		p.up.metrics.refused.Add(int64(r.skipped))
	}
	for _, a := range r.arrived {
		p.receive(a.lane, a.message, known)
	}
	clear(r.arrived)
	r.arrived, r.skipped, r.pinged = r.arrived[:0], 0, false
	return nil
}

// isDawdling reports whether a record has been arriving for so long that its sender, whose ping may be at the end of it,
// should hear something meanwhile.
func (r *reader) isDawdling() bool {
	return len(r.partial) > 0 && time.Since(r.partialSince) > ackDelay/3
}

// open decrypts the records that b completes.
func (r *reader) open(b []byte, known bool) error {
	limit := link.MaxMessage
	if !known {
		limit = strangerMessage
	}
	carried := len(r.partial) > 0
	if carried {
		r.partial = append(r.partial, b...)
		b = r.partial
	}
	whole := len(b)
	for len(b) >= lengthBytes {
		end := lengthBytes + int(binary.BigEndian.Uint16(b))
		if len(b) < end {
			break
		}
		plain, err := r.ciphers.receive.Decrypt(b[lengthBytes:lengthBytes], nil, b[lengthBytes:end])
		if err != nil {
			return err
		}
		if err := r.feed(plain, limit); err != nil {
			return err
		}
		b = b[end:]
	}
	if len(b) == 0 {
		r.partial = nil
	} else if !carried || len(b) < whole {
		r.partial, r.partialSince = append(r.partial[:0], b...), time.Now()
	}
	return nil
}
