package leg

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/ipv4"
)

func TestSocketsOfEveryFamilyExchangePackets(t *testing.T) {
	for _, c := range []struct{ bind, reach string }{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		t.Run(c.bind, func(t *testing.T) {
			open := func() (udpSocket, netip.AddrPort) {
				socket, err := net.ListenUDP("udp", must(net.ResolveUDPAddr("udp", c.bind)))
				if err != nil {
					t.Skip(err)
				}
				t.Cleanup(func() { _ = socket.Close() })
				return prepare(socket, true), netip.AddrPortFrom(netip.MustParseAddr(c.reach), addrPort(socket.LocalAddr()).Port())
			}
			sender, from := open()
			receiver, to := open()
			messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 100)}}}
			for _, text := range []string{"first", "and second"} {
				if n, _, err := sender.WriteMsgUDP([]byte(text), nil, net.UDPAddrFromAddrPort(to)); n != len(text) || err != nil {
					t.Fatalf("wrote %d bytes: %v", n, err)
				}
				must(receiver.ReadBatch(messages, 0))
				if m := messages[0]; string(m.Buffers[0][:m.N]) != text || addrPort(m.Addr) != from {
					t.Errorf("got %q from %v", m.Buffers[0][:m.N], m.Addr)
				}
			}
			_ = receiver.Close()
			_, readErr := receiver.ReadBatch(messages, 0)
			_, _, writeErr := receiver.WriteMsgUDP([]byte{1}, nil, net.UDPAddrFromAddrPort(from))
			if !errors.Is(readErr, net.ErrClosed) || !errors.Is(writeErr, net.ErrClosed) {
				t.Errorf("once closed: %v and %v", readErr, writeErr)
			}
		})
	}
}
