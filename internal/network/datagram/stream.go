package datagram

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// streamQueue bounds the bytes that wait to be written to a stream.
	streamQueue = 256 << 10
	lengthBytes = 2
	protocol    = "strandline"
)

// Stream carries packets over TLS on TCP, each after its length. TLS is there only to pass firewalls: the packets
// are sealed already, so nobody checks the certificate.
type Stream struct {
	tcp  net.Conn
	conn *tls.Conn

	mu      sync.Mutex
	queued  []byte
	writing bool
}

// Dial opens a stream to HOST:PORT.
func Dial(ctx context.Context, address string) (*Stream, error) {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Stream{tcp: conn.(*tls.Conn).NetConn(), conn: conn.(*tls.Conn)}, nil
}

// Acceptor turns the connections that a server accepts into streams.
type Acceptor struct{ config *tls.Config }

// NewAcceptor makes a certificate that names nobody.
func NewAcceptor() (Acceptor, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Acceptor{}, err
	}
	template := &x509.Certificate{NotAfter: time.Now().AddDate(10, 0, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return Acceptor{&tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		MinVersion:   tls.VersionTLS13, NextProtos: []string{protocol}, SessionTicketsDisabled: true,
	}}, err
}

// Accept wraps a connection. The handshake happens in [Stream.Serve], which calls awaitTurn once the other end has
// sent its hello, and before any public-key work.
func (a Acceptor) Accept(conn net.Conn, awaitTurn func() error) *Stream {
	config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return a.config, awaitTurn() }}
	return &Stream{tcp: conn, conn: tls.Server(conn, config)}
}

// Endpoint names the stream's other end.
func (s *Stream) Endpoint() Endpoint {
	address, _ := netip.ParseAddrPort(s.tcp.RemoteAddr().String()) // a TCP address always has that form
	return Endpoint{Addr: unmapped(address), Stream: s}
}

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
func (s *Stream) Close() { _ = s.tcp.Close() }
