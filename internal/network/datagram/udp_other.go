//go:build !linux

package datagram

import "syscall"

const maxShared = 1

func sharePort(string, string, syscall.RawConn) error { return nil }

// plainSocket moves one packet in each system call.
type plainSocket struct{ udpPort }

func newSocket(port udpPort, _ bool) Socket { return plainSocket{port} }

func (s plainSocket) Serve(handle func([]Packet)) {
	// Windows reports a packet that overflows the buffer as an error, which would let a stranger cause pauses.
	buffer := make([]byte, 1<<16)
	keepReading(func() error {
		n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if err == nil && n <= MaxSize {
			handle([]Packet{{Data: buffer[:n], Peer: Endpoint{Addr: unmapped(from)}}})
		}
		return err
	})
}

func (s plainSocket) Write(packets []Packet) {
	for _, p := range packets {
		_, _ = s.conn.WriteToUDPAddrPort(p.Data, p.Peer.Addr)
	}
}
