package relay

import (
	"context"
	"errors"
	"net"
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
	waiting := newLobby()
	for {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			task.Sleep(s.ctx, timing.PingGap) // most likely it is out of file descriptors
			continue
		}
		ctx, end := context.WithCancel(s.ctx)
		p, evicted := waiting.enter(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), end)
		if evicted {
			s.metrics.refusals[hop.Busy].Inc()
		}
		s.running.Go(func() {
			defer end()
			defer p.leave()
			stream := acceptor.Accept(conn, func() error { return p.awaitTurn(ctx) })
			context.AfterFunc(ctx, stream.Close)
			s.serveStream(stream, p, end)
		})
	}
}

// serveStream ends a stream on which no device has proved its address, or that has brought nothing new for too long.
func (s *Server) serveStream(stream *datagram.Stream, p *place, end func()) {
	idle := time.AfterFunc(timing.Dial, end)
	defer idle.Stop()
	proven, brought := false, 0
	stream.Serve(func(packets []datagram.Packet) {
		t, counts := s.startTurn(s.sockets[0]), false
		defer t.finish()
		for i := range packets {
			counts = t.take(&packets[i]) || counts
		}
		if counts {
			idle.Reset(timing.ConnIdle)
		}
		if brought += len(packets); counts && !proven {
			proven = true
			p.leave()
		} else if !proven && brought > unprovenPackets {
			end()
		}
	})
}
