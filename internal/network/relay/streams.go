package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// unprovenPackets bounds what a stream may bring before a proof, and so the refusals that can pile up unread.
const unprovenPackets = 1024

// acceptStreams serves the devices that can't use UDP. Each costs a goroutine, and the kernel's buffers.
func (s *Server) acceptStreams(acceptor datagram.Acceptor) {
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			task.Sleep(s.ctx, timing.PingGap) // most likely it is out of file descriptors
			continue
		}
		c := s.arrive(conn)
		s.running.Go(func() { s.serveStream(acceptor.Accept(conn, func() error { return s.awaitHandshake(c) }), c) })
	}
}

// caller is a TCP connection, from its arrival until ctx ends.
type caller struct {
	ctx context.Context
	end context.CancelFunc
	// place is in the lobby until a device has proved its address, and idle ends the connection.
	place *place
	idle  *time.Timer
}

func (s *Server) arrive(conn net.Conn) *caller {
	c := new(caller)
	c.ctx, c.end = context.WithCancel(s.ctx)
	c.idle = time.AfterFunc(timing.Dial, c.end)
	context.AfterFunc(c.ctx, func() { _ = conn.Close() })
	s.seat(c, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
	return c
}

// seat gives a caller a place in the lobby, among those from an address.
func (s *Server) seat(c *caller, from netip.Addr) {
	var evicted bool
	if c.place, evicted = s.lobby.enter(from, c.end); evicted {
		s.metrics.refusals[hop.Busy].Inc()
	}
	context.AfterFunc(c.ctx, c.place.leave)
}

// awaitHandshake returns once a caller may have its TLS handshake, or why it may not.
func (s *Server) awaitHandshake(c *caller) error {
	if err := c.place.awaitTurn(c.ctx); err != nil {
		return err
	}
	return s.shaper.admitStream(time.Now())
}

// serveStream ends a stream on which no device has proved its address, or that has brought nothing new for too long.
func (s *Server) serveStream(stream *datagram.Stream, c *caller) {
	defer c.end()
	defer c.idle.Stop()
	proven, brought := false, 0
	stream.Serve(func(packets []datagram.Packet) {
		t, counts := s.startTurn(s.sockets[0]), false
		defer t.finish()
		for i := range packets {
			counts = t.take(&packets[i]) || counts
		}
		if counts {
			c.idle.Reset(timing.ConnIdle)
		}
		if brought += len(packets); counts && !proven {
			proven = true
			c.place.leave()
		} else if !proven && brought > unprovenPackets {
			c.end()
		}
	})
}
