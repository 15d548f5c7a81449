package leg

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/shaper"
)

const (
	idleTimeout = 45 * time.Second
	keepAlive   = 15 * time.Second
	// maxStreamWindow allows 100 MB/s at 40 ms.
	maxStreamWindow = 4 << 20
	// connectionWindow is far above a stream's, so that circuits held back by a relay's cap don't block the others.
	connectionWindow = 128 << 20
	// quic-go draws connection ids at random, and when two are equal one connection gets the other's packets.
	// Its default of 4 bytes makes that routine at a full relay.
	connectionIDBytes = 8
)

func quicConfig() *quic.Config {
	return &quic.Config{
		Versions:             []quic.Version{quic.Version1},
		HandshakeIdleTimeout: handshakeTimeout,
		MaxIdleTimeout:       idleTimeout,
		// Probes would cost an idle phone more than its pings do, and what they find is wrong once it changes network.
		DisablePathMTUDiscovery:        true,
		MaxIncomingStreams:             MaxStreams,
		MaxIncomingUniStreams:          -1,
		InitialStreamReceiveWindow:     256 << 10,
		MaxStreamReceiveWindow:         maxStreamWindow,
		InitialConnectionReceiveWindow: connectionWindow,
		MaxConnectionReceiveWindow:     connectionWindow,
	}
}

// arrival follows an incoming handshake, in its context.
type arrival struct {
	peer     func() (ids.Device, error)
	finished func()
	// seat takes a stranger's place, and vouch frees it.
	seat  func() error
	vouch func()
}

type arrivalKey struct{}

func (e *Endpoint) serveQUIC() error {
	e.quic = &quic.Transport{
		Conn:               meter(e.socket, e.sent),
		ConnectionIDLength: connectionIDBytes,
		StatelessResetKey:  &e.identity.reset,
		// Under pressure callers must prove their address, so that forged packets can't fill every place.
		VerifySourceAddress: func(net.Addr) bool { return e.quicHandshakes.Load() > maxHandshakes/2 },
		ConnContext: func(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
			if !e.admit(&e.quicHandshakes) {
				return nil, errBusy
			}
			a := &arrival{finished: sync.OnceFunc(func() { e.quicHandshakes.Add(-1) })}
			a.seat = func() (err error) { a.vouch, err = e.seatStranger(ctx); return err }
			context.AfterFunc(ctx, a.finished)
			if e.gate.Crowds {
				time.AfterFunc(placeTime, a.finished)
			}
			return context.WithValue(ctx, arrivalKey{}, a), nil
		},
	}
	listener, err := e.quic.Listen(&tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: e.greetQUIC}, quicConfig())
	if err != nil {
		return err
	}
	// quic-go hangs up on a finished handshake if 32 others have found nobody waiting, as they may on a starved machine.
	waiters := 1
	if e.gate.Crowds {
		waiters = maxHandshakes
	}
	for range waiters {
		go func() {
			for conn, err := listener.Accept(context.Background()); err == nil; conn, err = listener.Accept(context.Background()) {
				go e.acceptQUIC(conn)
			}
		}()
	}
	return nil
}

func (e *Endpoint) greetQUIC(hello *tls.ClientHelloInfo) (config *tls.Config, err error) {
	if err := e.checkName(hello); err != nil {
		return nil, err
	}
	a := hello.Context().Value(arrivalKey{}).(*arrival)
	if e.gate.Known != nil && !e.gate.Known(hello.ServerName) {
		if err := a.seat(); err != nil {
			return nil, err
		}
	}
	config, a.peer = e.identity.config("")
	return config, nil
}

func (e *Endpoint) acceptQUIC(conn *quic.Conn) {
	a := conn.Context().Value(arrivalKey{}).(*arrival)
	a.finished()
	peer, err := a.peer()
	if err != nil {
		_ = conn.CloseWithError(0, err.Error())
		return
	}
	e.gate.Accept(&quicConn{conn, peer})
}

func (e *Endpoint) dialQUIC(ctx context.Context, to Target) (Conn, error) {
	remote, err := e.resolve(ctx, to.HostPort)
	if err != nil {
		return nil, err
	}
	secure, _ := e.identity.config(PeerID(to.Key))
	secure.ServerName = to.Name
	config := quicConfig()
	if to.Direct {
		config.KeepAlivePeriod = keepAlive
	}
	conn, err := e.quic.Dial(ctx, net.UDPAddrFromAddrPort(remote), secure, config)
	if err != nil {
		return nil, err
	}
	return &quicConn{conn, to.Key}, nil
}

// resolve prefers IPv4, which more networks route. Where only IPv6 works, TCP finds it.
func (e *Endpoint) resolve(ctx context.Context, hostPort string) (netip.AddrPort, error) {
	if literal, err := netip.ParseAddrPort(hostPort); err == nil {
		return literal, nil
	}
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return netip.AddrPort{}, err
	}
	found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	best := max(0, slices.IndexFunc(found, func(a netip.Addr) bool { return a.Unmap().Is4() }))
	return netip.AddrPortFrom(found[best].Unmap(), uint16(port)), nil
}

// Punch sends a packet that QUIC ignores, to make this side's NAT expect packets from the address.
func (e *Endpoint) Punch(to netip.AddrPort) {
	_, _ = e.quic.WriteTo([]byte{0}, net.UDPAddrFromAddrPort(to))
}

// isRefusal reports whether the other end answered, and won't do. A local firewall's refusal says nothing about TCP.
func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*quic.TransportError](err)
	return ok && (refusal.Remote || refusal.ErrorCode.IsCryptoError())
}

// IsBusy reports whether a dial failed because the other end had no room.
func IsBusy(err error) bool {
	refusal, ok := errors.AsType[*quic.TransportError](err)
	return ok && refusal.ErrorCode == quic.ConnectionRefused
}

// IsTurnedDown reports whether a dial failed because the other end's [Gate] didn't approve its name.
func IsTurnedDown(err error) bool {
	const internalError = 0x100 + 80 // the alert that crypto/tls sends, as QUIC numbers it
	if refusal, ok := errors.AsType[*quic.TransportError](err); ok {
		return refusal.Remote && refusal.ErrorCode == internalError
	}
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error"
}

type quicConn struct {
	conn *quic.Conn
	peer ids.Device
}

func (c *quicConn) Peer() ids.Device         { return c.peer }
func (c *quicConn) Remote() netip.AddrPort   { return addrPort(c.conn.RemoteAddr()) }
func (c *quicConn) OverUDP() bool            { return true }
func (c *quicConn) RoundTrip() time.Duration { return c.conn.ConnectionStats().SmoothedRTT }
func (c *quicConn) Received() uint64         { return c.conn.ConnectionStats().PacketsReceived }
func (c *quicConn) Close(code Code)          { _ = c.conn.CloseWithError(quic.ApplicationErrorCode(code), "") }

func (c *quicConn) Queueing() time.Duration {
	stats := c.conn.ConnectionStats()
	return stats.LatestRTT - stats.MinRTT
}

func (c *quicConn) Loss() float64 {
	stats := c.conn.ConnectionStats()
	return float64(stats.PacketsLost) / float64(stats.PacketsSent+1)
}

func (c *quicConn) Open() (Stream, error) {
	s, err := c.conn.OpenStream()
	return quicStream{s, c}, err
}

func (c *quicConn) Accept() (Stream, error) {
	s, err := c.conn.AcceptStream(context.Background())
	if closed, ok := errors.AsType[*quic.ApplicationError](err); ok && closed.Remote {
		err = ClosedError{Code(closed.ErrorCode)}
	}
	return quicStream{s, c}, err
}

type quicStream struct {
	*quic.Stream
	conn Conn
}

func (s quicStream) Conn() Conn { return s.conn }

func (s quicStream) CloseWrite() error { return s.Close() }

const defaultUrgency = 3

func (s quicStream) Yield(class shaper.Class) { s.SetPriority(defaultUrgency+int8(class), true) }

func (s quicStream) Overtake() { s.SetPriority(defaultUrgency-1, true) }

func (s quicStream) Reset() {
	s.CancelRead(0)
	s.CancelWrite(0)
}
