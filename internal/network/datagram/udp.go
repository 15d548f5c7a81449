package datagram

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// bufferBytes holds a few tens of milliseconds of a busy server's packets. The system may allow less.
const bufferBytes = 4 << 20

// Listen opens a device's socket.
func Listen(address string) (Socket, error) { return listen(address, false) }

// ListenShared opens up to n server sockets on one port, among which the system spreads the senders.
// It can't tell if another process shares the port too, so the caller must first have bound it for TCP.
func ListenShared(address string, n int) (sockets []Socket, err error) {
	for range min(n, maxShared) {
		s, err := listen(address, true)
		if err != nil {
			for _, s := range sockets {
				_ = s.Close()
			}
			return nil, err
		}
		sockets = append(sockets, s)
	}
	return sockets, nil
}

func listen(address string, server bool) (Socket, error) {
	var config net.ListenConfig
	if server {
		config.Control = sharePort
	}
	conn, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	port := udpPort{conn.(*net.UDPConn)}
	_ = port.conn.SetReadBuffer(bufferBytes) // a smaller buffer only loses more of a burst
	_ = port.conn.SetWriteBuffer(bufferBytes)
	return newSocket(port, server), nil
}

// udpPort is the part of a socket that is the same on every system.
type udpPort struct{ conn *net.UDPConn }

func (p udpPort) Local() netip.AddrPort {
	return unmapped(p.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (p udpPort) Close() error { return p.conn.Close() }

// keepReading calls read until the socket is closed. Any other error concerns one packet or one moment.
func keepReading(read func() error) {
	for {
		if err := read(); errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(timing.Poll) // a socket that fails every read must not spin
		}
	}
}
