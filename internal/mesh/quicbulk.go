package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/strandline/strandline/internal/hop"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/session"
)

// This is the other candidate for the Bulk lane: one QUIC stream, whose packets ride in a session's signals.
// It is built only as far as measuring needs, and follows neither a renewal nor a restart.

const (
	// A QUIC packet may not be under 1,200 bytes. Where a signal has less room, it goes in two halves.
	signalWhole = 16 + iota
	signalFirstHalf
	signalSecondHalf

	quicPacket = 1200
	signalRoom = session.MaxPacket - 9 - 1 - 16 - 2
)

// tunnel is a [net.PacketConn] to one peer.
type tunnel struct {
	peer    *peer
	packets chan []byte
	ctx     context.Context
	stop    context.CancelFunc
	number  byte
	halves  [256][2][]byte
}

func (m *Mesh) openTunnel(to ids.Device) *tunnel {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := &tunnel{peer: m.peer(to, time.Now()), packets: make(chan []byte, 4096)}
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.peer.tunnel = t
	return t
}

func (t *tunnel) WriteTo(b []byte, _ net.Addr) (int, error) {
	m := t.peer.mesh
	m.mu.Lock()
	defer m.mu.Unlock()
	c := t.peer.current
	if m.awake == nil || c == nil || !c.route.isSet() {
		return len(b), nil
	}
	t.number++
	send := func(kind byte, part []byte) {
		var body [session.MaxPacket]byte
		class := hop.Bulk
		if len(b) < quicPacket/4 {
			class = hop.Live // as our own acknowledgements are
		}
		m.send(time.Now(), t.peer, c.route, class, c.Signal(m.awake.scratch(), append(append(body[:0], kind, t.number), part...), m.flags()))
	}
	if len(b) <= signalRoom {
		send(signalWhole, b)
	} else {
		send(signalFirstHalf, b[:len(b)/2])
		send(signalSecondHalf, b[len(b)/2:])
	}
	m.kick()
	return len(b), nil
}

func (t *tunnel) take(kind byte, body []byte) {
	packet := slices.Clone(body[1:])
	t.halves[body[0]+128] = [2][]byte{}
	if halves := &t.halves[body[0]]; kind != signalWhole {
		if halves[kind-signalFirstHalf] = packet; halves[0] == nil || halves[1] == nil {
			return
		}
		packet, *halves = append(halves[0], halves[1]...), [2][]byte{}
	}
	select {
	case t.packets <- packet:
	default:
	}
}

func (t *tunnel) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case packet := <-t.packets:
		return copy(b, packet), t.LocalAddr(), nil
	case <-t.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

func (t *tunnel) Close() error                   { t.stop(); return nil }
func (*tunnel) LocalAddr() net.Addr              { return &net.UDPAddr{Port: 1} }
func (*tunnel) SetDeadline(time.Time) error      { return nil }
func (*tunnel) SetReadDeadline(time.Time) error  { return nil }
func (*tunnel) SetWriteDeadline(time.Time) error { return nil }
func (*tunnel) SetReadBuffer(int) error          { return nil }
func (*tunnel) SetWriteBuffer(int) error         { return nil }

var quicConfig = &quic.Config{
	InitialPacketSize: quicPacket, DisablePathMTUDiscovery: true,
	InitialStreamReceiveWindow: 8 << 20, InitialConnectionReceiveWindow: 8 << 20,
}

// receiveBulk delivers messages until the tunnel is closed. The session has already said who the peer is.
func (t *tunnel) receiveBulk() error {
	public, key, _ := ed25519.GenerateKey(nil)
	certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, key)
	if err != nil {
		return err
	}
	listener, err := quic.Listen(t, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, NextProtos: []string{"bulk"},
	}, quicConfig)
	if err != nil {
		return err
	}
	defer listener.Close()
	conn, err := listener.Accept(t.ctx)
	if err != nil {
		return err
	}
	stream, err := conn.AcceptUniStream(t.ctx)
	for size := uint32(0); err == nil && binary.Read(stream, binary.BigEndian, &size) == nil; {
		message := make([]byte, size)
		if _, err = io.ReadFull(stream, message); err == nil {
			t.peer.mesh.handler.Receive(t.peer.id, link.Bulk, message)
		}
	}
	return err
}

// dialBulk returns a function that sends one message, and waits while the stream is full.
func (t *tunnel) dialBulk() (send func([]byte) error, err error) {
	conn, err := quic.Dial(t.ctx, t, t.LocalAddr(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"bulk"}}, quicConfig)
	if err != nil {
		return nil, err
	}
	stream, err := conn.OpenUniStream()
	return func(message []byte) error {
		_, _ = stream.Write(binary.BigEndian.AppendUint32(nil, uint32(len(message)))) // the next write fails too
		_, err := stream.Write(message)
		return err
	}, err
}
