//go:build !js

package datagram

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"time"
)

const protocol = "strandline"

// overTLS makes a stream. TLS is there only to pass firewalls: the packets are sealed already, so nobody checks the certificate.
func overTLS(conn *tls.Conn) *Stream {
	peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // a TCP address always has that form
	return NewStream(conn, peer, func() { _ = conn.NetConn().Close() })
}

// Dial opens a stream to HOST:PORT.
func Dial(ctx context.Context, address string) (*Stream, error) {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return overTLS(conn.(*tls.Conn)), nil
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
