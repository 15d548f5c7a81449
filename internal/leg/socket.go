package leg

import (
	"net"
	"runtime"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"
)

// udpSocket has the methods through which quic-go sizes buffers and moves packets in batches.
type udpSocket interface {
	quic.OOBCapablePacketConn
	SetWriteBuffer(bytes int) error
	ReadBatch(messages []ipv4.Message, flags int) (int, error)
}

type plainUDP struct {
	*net.UDPConn
	batches *ipv4.PacketConn
}

func (s plainUDP) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	return s.batches.ReadBatch(messages, flags)
}

// prepare picks the cheapest way to use a socket. A node with a single thread keeps to ordinary system calls,
// since the monitor thread that they wake is what interrupts a long statement.
func prepare(socket *net.UDPConn, forwardsOnly bool) udpSocket {
	plain := plainUDP{socket, ipv4.NewPacketConn(socket)}
	if forwardsOnly || runtime.GOMAXPROCS(0) > 1 {
		return quicken(plain)
	}
	return plain
}
