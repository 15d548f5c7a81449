package relay

import (
	"io"

	"github.com/strandline/strandline/internal/datagram"
)

// tap copies each packet once the relay has handled it. The relay unseals in place, so that shows all that it read.
type tap struct {
	datagram.Socket
	seen io.Writer
}

func (t tap) Serve(handle func([]datagram.Packet)) {
	t.Socket.Serve(func(packets []datagram.Packet) {
		handle(packets)
		for _, p := range packets {
			_, _ = t.seen.Write(p.Data)
		}
	})
}

// StartTapped runs a relay that writes to seen whatever it can read of each packet but the hellos.
func StartTapped(c Config, seen io.Writer) (*Server, error) {
	c.Sockets = func(address string) (datagram.Socket, error) {
		socket, err := datagram.Listen(address)
		return tap{socket, seen}, err
	}
	return Start(c)
}

func (s *Server) RecordBytes() int { return s.board.Bytes() }
