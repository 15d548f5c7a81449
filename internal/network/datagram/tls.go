//go:build !js

package datagram

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"time"
)

const protocol = "strandline"

// attemptDelay is how long one IP address has before the next is tried beside it, as RFC 8305 recommends.
const attemptDelay = 250 * time.Millisecond

// overTLS makes a stream. TLS is there only to pass firewalls: the packets are sealed already, so nobody checks the certificate.
func overTLS(conn *tls.Conn) *Stream {
	peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // a TCP address always has that form
	return NewStream(conn, peer, func() { _ = conn.NetConn().Close() })
}

// Dial opens a stream to whichever of a host's IP addresses takes it first. It names the host, since firewalls and
// proxies go by that.
func Dial(ctx context.Context, host string, ips []netip.AddrPort) (*Stream, error) {
	tcp, err := connect(ctx, ips)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(tcp, &tls.Config{ServerName: host, InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}})
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	return overTLS(conn), nil
}

// connect tries addresses in order, and starts on the next when one has failed or is slow (RFC 8305, section 5).
// A [net.Dialer] does that only for a name, once both families have been looked up.
func connect(ctx context.Context, ips []netip.AddrPort) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, failed, err := make(chan net.Conn), make(chan error, len(ips)), errors.New("no address to dial")
	for started, failures := 0, 0; failures < len(ips); {
		var slow <-chan time.Time
		if started < len(ips) {
			go attempt(ctx, ips[started], opened, failed)
			started, slow = started+1, time.After(attemptDelay)
		}
		select {
		case conn := <-opened:
			return conn, nil
		case err = <-failed:
			failures++
		case <-slow:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, err
}

func attempt(ctx context.Context, ip netip.AddrPort, opened chan<- net.Conn, failed chan<- error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", ip.String())
	if err != nil {
		failed <- err
		return
	}
	select {
	case opened <- conn:
	case <-ctx.Done():
		_ = conn.Close()
	}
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
	return overTLS(tls.Server(conn, config))
}
