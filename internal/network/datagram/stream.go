package datagram

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net/netip"
	"sync"
)

const (
	// streamQueue bounds the bytes that wait to be written to a stream.
	streamQueue = 256 << 10
	lengthBytes = 2
)

// Stream carries packets over TLS or a WebSocket, each after its length.
type Stream struct {
	conn io.ReadWriter
	peer netip.AddrPort
	end  func()

	mu      sync.Mutex
	queued  []byte
	writing bool
}

// NewStream carries packets over a connection with a peer. end must close that without waiting, however often it is called.
func NewStream(conn io.ReadWriter, peer netip.AddrPort, end func()) *Stream {
	return &Stream{conn: conn, peer: unmapped(peer), end: end}
}

// WebDialer opens a stream over a WebSocket.
type WebDialer func(ctx context.Context, url string) (*Stream, error)

// Endpoint names the stream's other end.
func (s *Stream) Endpoint() Endpoint { return Endpoint{Addr: s.peer, Stream: s} }

// Exchange sends a packet, and waits for the next that comes, which it drops. It is for use before [Stream.Serve].
func (s *Stream) Exchange(packet []byte) error {
	s.Write(packet)
	var length uint16
	if err := binary.Read(s.conn, binary.BigEndian, &length); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, s.conn, int64(length))
	return err
}

// Serve passes what arrives to handle until the stream ends, and then closes it.
func (s *Stream) Serve(handle func([]Packet)) {
	defer s.Close()
	from, reader := s.Endpoint(), bufio.NewReaderSize(s.conn, 16<<10)
	var packets []Packet
	for need := lengthBytes; ; {
		if _, err := reader.Peek(need); err != nil {
			return
		}
		buffered, _ := reader.Peek(reader.Buffered())
		rest := buffered
		packets, need = packets[:0], lengthBytes
		for len(rest) >= lengthBytes {
			end := lengthBytes + int(binary.BigEndian.Uint16(rest))
			if end > lengthBytes+MaxSize {
				return
			} else if end > len(rest) {
				need = end
				break
			}
			packets, rest = append(packets, Packet{Data: rest[lengthBytes:end:end], Peer: from}), rest[end:]
		}
		handle(packets)
		_, _ = reader.Discard(len(buffered) - len(rest)) // they are in the buffer
	}
}

// Write queues a packet, unless too many are waiting.
func (s *Stream) Write(packet []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queued)+len(packet) > streamQueue {
		return
	}
	s.queued = append(binary.BigEndian.AppendUint16(s.queued, uint16(len(packet))), packet...)
	if !s.writing {
		s.writing = true
		go s.drain()
	}
}

func (s *Stream) drain() {
	for {
		s.mu.Lock()
		out := s.queued
		s.queued, s.writing = nil, len(out) > 0
		s.mu.Unlock()
		if len(out) == 0 {
			return
		}
		if _, err := s.conn.Write(out); err != nil {
			s.Close()
		}
	}
}

// Close ends the stream at once.
func (s *Stream) Close() { s.end() }
