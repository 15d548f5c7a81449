package leg

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	p2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-yamux/v5"
	"github.com/multiformats/go-multistream"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/shaper"
)

var (
	speakTLS = Speak(p2ptls.ID)
	// tcpProtocols agrees on the multiplexer within the TLS handshake.
	tcpProtocols = []string{"/yamux/1.0.0", "libp2p"}
)

func (e *Endpoint) serveTCP() {
	for {
		raw, err := e.tcp.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // out of descriptors, most likely
			time.Sleep(50 * time.Millisecond)
		case !e.admit(&e.tcpHandshakes):
			_ = raw.Close()
		default:
			go func() {
				conn, err := e.acceptTCP(raw)
				e.tcpHandshakes.Add(-1)
				if err != nil {
					_ = raw.Close()
					return
				}
				e.gate.Accept(conn)
			}()
		}
	}
}

func (e *Endpoint) acceptTCP(raw net.Conn) (Conn, error) {
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, err := speakTLS.Agree(raw); err != nil {
		return nil, err
	}
	config, identify := e.identity.config("")
	config.NextProtos = tcpProtocols
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, e.checkName(hello) }
	counted := &countedConn{Conn: raw, rw: raw, sent: e.sent}
	secure := tls.Server(counted, config)
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	peer, err := identify()
	if err != nil {
		return nil, err
	}
	_ = raw.SetDeadline(time.Time{})
	session, err := yamux.Server(secure, yamuxConfig(), nil)
	return &tcpConn{session, counted, peer}, err
}

func (e *Endpoint) dialTCP(ctx context.Context, to Target) (Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if to.Direct {
		dialer.KeepAlive = keepAlive
	}
	if local := e.Local().Addr(); !local.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.AsSlice()}
	}
	raw, err := dialer.DialContext(ctx, "tcp", to.HostPort)
	if err != nil {
		return nil, err
	}
	config, _ := e.identity.config(PeerID(to.Key))
	config.NextProtos, config.ServerName = tcpProtocols, to.Name
	counted := &countedConn{Conn: raw, rw: multistream.NewMSSelect(raw, p2ptls.ID)}
	secure := tls.Client(counted, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	session, err := yamux.Client(secure, yamuxConfig(), nil)
	return &tcpConn{session, counted, to.Key}, err
}

func yamuxConfig() *yamux.Config {
	config := yamux.DefaultConfig()
	config.EnableKeepAlive = false // the owner pings, in step with its other connections
	config.MeasureRTTInterval = time.Hour
	config.MaxIncomingStreams = MaxStreams
	config.MaxStreamWindowSize = maxStreamWindow
	config.MaxMessageSize = 16 << 10
	config.ReadBufSize = 0 // TLS buffers
	config.LogOutput = io.Discard
	return config
}

// countedConn reads and writes through rw, and counts what arrives.
type countedConn struct {
	net.Conn
	rw       io.ReadWriter
	received atomic.Uint64
	sent     *atomic.Int64 // or nil
}

func (c *countedConn) Write(b []byte) (int, error) {
	if c.sent != nil {
		c.sent.Add(onWire(len(b), tcpHeaders))
	}
	return c.rw.Write(b)
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.rw.Read(b)
	c.received.Add(uint64(n))
	return n, err
}

type tcpConn struct {
	session *yamux.Session
	raw     *countedConn
	peer    ids.Device
}

func (c *tcpConn) Peer() ids.Device         { return c.peer }
func (c *tcpConn) Remote() netip.AddrPort   { return addrPort(c.raw.RemoteAddr()) }
func (c *tcpConn) OverUDP() bool            { return false }
func (c *tcpConn) RoundTrip() time.Duration { return c.session.RTT() }
func (c *tcpConn) Queueing() time.Duration  { return 0 }
func (c *tcpConn) Loss() float64            { return 0 }
func (c *tcpConn) Received() uint64         { return c.raw.received.Load() }

func (c *tcpConn) Close(code Code) {
	// The farewell may be stuck behind data that a dead peer never takes.
	defer time.AfterFunc(100*time.Millisecond, func() { _ = c.raw.Close() }).Stop()
	_ = c.session.CloseWithError(uint32(code))
}

func (c *tcpConn) Open() (Stream, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	s, err := c.session.OpenStream(ctx)
	return tcpStream{s, c}, err
}

func (c *tcpConn) Accept() (Stream, error) {
	s, err := c.session.AcceptStream()
	if closed, ok := errors.AsType[*yamux.GoAwayError](err); ok && closed.Remote {
		err = ClosedError{Code(closed.ErrorCode)}
	}
	return tcpStream{s, c}, err
}

type tcpStream struct {
	*yamux.Stream
	conn Conn
}

func (s tcpStream) Conn() Conn { return s.conn }

// Yield does nothing, since yamux has no priorities.
func (s tcpStream) Yield(shaper.Class) {}

func (s tcpStream) Overtake() {}

func (s tcpStream) Reset() { _ = s.Stream.Reset() }
