package leg

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	p2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/quic-go/quic-go"

	"github.com/strandline/strandline/internal/ids"
)

const (
	// QUIC's head start over TCP goes by which last worked. At first it outlasts one lost packet on a mobile link.
	// After QUIC, slowness more likely means a busy relay, which a second handshake would only make busier.
	// After TCP, QUIC needs next to none: it takes fewer round trips, so it wins once it works again.
	firstHeadStart     = 400 * time.Millisecond
	headStartAfterQUIC = 1500 * time.Millisecond
	headStartAfterTCP  = 20 * time.Millisecond
	// afterTCPFails is how much longer QUIC is given. It can't tell a closed port from a slow one, and TCP can.
	afterTCPFails = 600 * time.Millisecond
	// dialTimeout bounds a dial, beyond its allowance. The other end waits longer, so as not to waste a slow caller's work.
	dialTimeout, handshakeTimeout = 5 * time.Second, 15 * time.Second
	// maxHandshakes bounds incoming handshakes in progress, so that those admitted finish before their callers give up.
	maxHandshakes = 512
	// placeTime is how long a QUIC handshake counts towards that where crowds come. A caller that gives up says nothing,
	// so otherwise a few dozen of those a second would keep everyone out. At worst 7,680 are then half open.
	placeTime = time.Second
)

var errBusy = errors.New("too busy for another connection")

// Identity is a key, prepared for handshakes.
type Identity struct {
	tls   *p2ptls.Identity
	reset quic.StatelessResetKey
	// headStart is QUIC's over TCP. It is here so as to outlast a port, which a device closes whenever it sleeps.
	headStart atomic.Int64
}

// NewIdentity prepares key.
func NewIdentity(key ed25519.PrivateKey) (*Identity, error) {
	private, err := crypto.UnmarshalEd25519PrivateKey(key)
	if err != nil {
		return nil, err
	}
	identity, err := p2ptls.NewIdentity(private, p2ptls.WithCertTemplate(timelessCertificate()))
	if err != nil {
		return nil, err
	}
	// The reset key survives restarts, so that a restarted process ends its old connections at their first packet.
	return &Identity{tls: identity, reset: sha256.Sum256(append([]byte("strandline stateless reset"), key.Seed()...))}, nil
}

// timelessCertificate is valid whatever either end's clock says. The usual one starts an hour before it was made, and
// would lock out a device whose clock is wrong by more.
func timelessCertificate() *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{SerialNumber: "1"}, // RFC 5280 wants an issuer
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
}

// config returns a TLS configuration for one handshake, and a function that names the peer once it has succeeded.
func (i *Identity) config(expect peer.ID) (*tls.Config, func() (ids.Device, error)) {
	config, keys := i.tls.ConfigForPeer(expect)
	// A post-quantum share would split the hello over two packets, and what a leg carries is encrypted again anyway.
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	return config, func() (ids.Device, error) {
		select {
		case key := <-keys:
			return deviceOfKey(key)
		default:
			return ids.Device{}, errors.New("the peer showed no key")
		}
	}
}

// Gate decides who may connect.
type Gate struct {
	// Room, if set, is asked before any work is spent on a caller.
	Room func() bool
	// Refused, if set, is told of each caller for which there was no room, by that or among the handshakes.
	Refused func()
	// Name, if set, must approve the TLS server name before the caller sees this endpoint's key. It may block briefly.
	Name func(string) bool
	// Known, if set, picks out the names of callers that may come in numbers. Of the rest, few are let in by QUIC until [Vouch].
	Known func(string) bool
	// Crowds says that many callers may come at once.
	Crowds bool
	// Accept takes each connection, on a goroutine of its own.
	Accept func(Conn)
}

// Endpoint is one port, for calls in both directions. Using one UDP socket for all is what lets holes be punched.
type Endpoint struct {
	identity  *Identity
	gate      Gate
	socket    net.PacketConn
	simulated bool
	sent      *atomic.Int64
	allowance func() time.Duration
	quic      *quic.Transport
	tcp       net.Listener
	// These are counted apart, since one by TCP holds its place until it ends.
	quicHandshakes, tcpHandshakes atomic.Int32
	strangers                     atomic.Int32
}

// Sockets stands in for the system's UDP in a simulation, which then has no TCP.
type Sockets func(address string) (net.PacketConn, error)

// Port says where to listen.
type Port struct {
	Address string
	// TCP takes calls by TCP as well as by QUIC.
	TCP     bool
	Sockets Sockets
	// Allowance, if set, says how much longer than usual a dial should wait for an answer.
	Allowance func() time.Duration
	// Sent, if set, counts every byte that leaves the port, with an estimate of the packets' headers.
	Sent *atomic.Int64
}

// Listen opens a port.
func Listen(identity *Identity, p Port, gate Gate) (*Endpoint, error) {
	e := &Endpoint{identity: identity, gate: gate, simulated: p.Sockets != nil, sent: p.Sent, allowance: p.Allowance}
	if e.allowance == nil {
		e.allowance = func() time.Duration { return 0 }
	}
	err := e.bind(p)
	// The port that the system picks for UDP may be taken for TCP.
	if _, port, _ := net.SplitHostPort(p.Address); port == "0" {
		for try := 0; err != nil && try < 16; try++ {
			err = e.bind(p)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := e.serveQUIC(); err != nil {
		e.Close()
		return nil, err
	}
	if e.tcp != nil {
		go e.serveTCP()
	}
	return e, nil
}

func (e *Endpoint) bind(p Port) (err error) {
	if e.simulated {
		e.socket, err = p.Sockets(p.Address)
		return err
	}
	local, err := net.ResolveUDPAddr("udp", p.Address)
	if err != nil {
		return fmt.Errorf("listen on %q: %w", p.Address, err)
	}
	udp, err := net.ListenUDP("udp", local)
	if err != nil {
		return err
	}
	if e.socket = prepare(udp, e.gate.Crowds); !p.TCP {
		return nil
	}
	local.Port = int(e.Local().Port())
	config := net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: idleTimeout, Interval: 5 * time.Second, Count: 3}}
	config.Control = func(_, _ string, socket syscall.RawConn) error { return socket.Control(disregardLoss) }
	if e.tcp, err = config.Listen(context.Background(), "tcp", local.String()); err != nil {
		_ = e.socket.Close()
	}
	return err
}

// Local is the address that the endpoint is bound to.
func (e *Endpoint) Local() netip.AddrPort { return addrPort(e.socket.LocalAddr()) }

// Close releases the port. Callers close their connections first, so that the other ends hear of it.
func (e *Endpoint) Close() {
	if e.tcp != nil {
		_ = e.tcp.Close()
	}
	_ = e.quic.Close()
	_ = e.socket.Close()
}

// admit counts a handshake in, unless there is no room. The caller counts it out.
func (e *Endpoint) admit(handshakes *atomic.Int32) bool {
	if handshakes.Add(1) > maxHandshakes || (e.gate.Room != nil && !e.gate.Room()) {
		if handshakes.Add(-1); e.gate.Refused != nil {
			e.gate.Refused()
		}
		return false
	}
	return true
}

func (e *Endpoint) checkName(hello *tls.ClientHelloInfo) error {
	if e.gate.Name != nil && !e.gate.Name(hello.ServerName) {
		return errors.New("unexpected caller")
	}
	return nil
}

// Target is whom to dial.
type Target struct {
	HostPort string
	Key      ids.Device
	// Name is shown to the other end's [Gate].
	Name string
	// Direct marks a call to a device, whose NAT mappings the connection holds open by itself.
	// On one to a relay the caller must send something every 15 s or so.
	Direct bool
	// TCP rules QUIC out.
	TCP bool
}

type dialed struct {
	conn Conn
	err  error
}

// Dial connects by QUIC, or by TCP if that is slow to answer.
func (e *Endpoint) Dial(ctx context.Context, to Target) (Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		e.wait(ctx, dialTimeout, nil)
		cancel()
	}()
	switch {
	case e.simulated && to.TCP:
		return nil, errors.ErrUnsupported
	case e.simulated:
		return e.dialQUIC(ctx, to)
	case to.TCP:
		return e.dialTCP(ctx, to)
	}
	results, quicFailed := make(chan dialed, 2), make(chan struct{})
	go func() {
		conn, err := e.dialQUIC(ctx, to)
		if isRefusal(err) {
			cancel() // TCP would only add to the load of a relay that said no
		} else if err != nil {
			close(quicFailed)
		}
		results <- dialed{conn, err}
	}()
	go func() {
		conn, err := e.dialTCPLater(ctx, to, quicFailed)
		if err != nil && ctx.Err() == nil {
			time.AfterFunc(afterTCPFails, cancel)
		}
		results <- dialed{conn, err}
	}()
	first := <-results
	if first.err == nil {
		go func() {
			if late := <-results; late.err == nil {
				late.conn.Close(0)
			}
		}()
	} else if second := <-results; second.err == nil || isRefusal(second.err) || IsImpostor(second.err) {
		first = second
	}
	if first.err == nil && !to.Direct {
		next := headStartAfterTCP
		if first.conn.OverUDP() {
			next = headStartAfterQUIC
		}
		e.identity.headStart.Store(int64(next))
	}
	return first.conn, first.err
}

func (e *Endpoint) dialTCPLater(ctx context.Context, to Target, quicFailed <-chan struct{}) (Conn, error) {
	if e.wait(ctx, cmp.Or(time.Duration(e.identity.headStart.Load()), firstHeadStart), quicFailed); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return e.dialTCP(ctx, to)
}

// wait returns after d and the allowance as it then stands, unless it is cut short.
func (e *Endpoint) wait(ctx context.Context, d time.Duration, short <-chan struct{}) {
	for began, left := time.Now(), d; left > 0; left = d + e.allowance() - time.Since(began) {
		select {
		case <-time.After(left):
		case <-short:
			return
		case <-ctx.Done():
			return
		}
	}
}

func addrPort(a net.Addr) netip.AddrPort {
	ap := a.(interface{ AddrPort() netip.AddrPort }).AddrPort()
	return netip.AddrPortFrom(ap.Addr().Unmap(), ap.Port())
}

// InterfaceAddresses returns this machine's addresses, but for loopback and link-local ones.
// Where the system won't tell, as on recent Android, there are none.
func InterfaceAddresses() (found []netip.Addr) {
	all, _ := net.InterfaceAddrs()
	for _, a := range all {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			found = append(found, prefix.Addr())
		}
	}
	return found
}

// IsImpostor reports whether a dial failed because the other end had another key.
func IsImpostor(err error) bool {
	_, ok := errors.AsType[sec.ErrPeerIDMismatch](err)
	return ok
}
