package leg

import (
	"net"
	"sync/atomic"
)

const (
	// packetSize is the largest that QUIC sends here. A larger write is a train of packets.
	packetSize = 1280
	// The headers of a packet over IPv4.
	udpHeaders, tcpHeaders = 28, 52
)

func onWire(size, headers int) int64 {
	return int64(size + headers*((size+packetSize-1)/packetSize))
}

// meter returns a socket that adds what it sends to sent, unless that is nil.
func meter(socket net.PacketConn, sent *atomic.Int64) net.PacketConn {
	if sent == nil {
		return socket
	}
	plain := meteredSocket{socket, sent}
	if udp, ok := socket.(udpSocket); ok {
		return meteredUDP{udp, plain}
	}
	return plain
}

type meteredSocket struct {
	net.PacketConn
	sent *atomic.Int64
}

func (s meteredSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.sent.Add(onWire(len(b), udpHeaders))
	return s.PacketConn.WriteTo(b, to)
}

type meteredUDP struct {
	udpSocket
	plain meteredSocket
}

func (s meteredUDP) WriteTo(b []byte, to net.Addr) (int, error) { return s.plain.WriteTo(b, to) }

func (s meteredUDP) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	s.plain.sent.Add(onWire(len(b), udpHeaders))
	return s.udpSocket.WriteMsgUDP(b, oob, to)
}
