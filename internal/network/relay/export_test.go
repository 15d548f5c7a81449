package relay

import (
	"bytes"
	"io"

	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// tap copies each packet once the relay has handled it. The relay unseals in place, so that shows all that it read.
// It opens hellos in copies, so the tap opens those too.
type tap struct {
	datagram.Socket
	seen    io.Writer
	checker *hop.Checker
}

func (t tap) Serve(handle func([]datagram.Packet)) {
	t.Socket.Serve(func(packets []datagram.Packet) {
		handle(packets)
		for _, p := range packets {
			if up, ok := hop.ParseUp(bytes.Clone(p.Data)); ok && up.Kind == hop.KindHello {
				// If the relay knew the connection, it has opened the packet in place, and this gives nothing.
				frames, _ := must(t.checker.OpenHello(up)).Key.OpenUp(up, new(hop.Nonce))
				_, _ = t.seen.Write(frames)
			}
			_, _ = t.seen.Write(p.Data)
		}
	})
}

// StartTapped runs a relay that writes to seen whatever it can read of each packet.
func StartTapped(c Config, seen io.Writer) (*Server, error) {
	key, pass, err := loadIdentity(c.Dir)
	if err != nil {
		return nil, err
	}
	c.Sockets = func(address string) (datagram.Socket, error) {
		socket, err := datagram.Listen(address)
		return tap{socket, seen, hop.NewChecker(noisekey.New(key), pass)}, err
	}
	return Start(c)
}

func (s *Server) RecordBytes() int { return s.board.Bytes() }
