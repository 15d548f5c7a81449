package relay

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/datagram"
	"github.com/strandline/strandline/internal/hop"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
)

const (
	// streamsPerSecond keeps TLS handshakes, which a stranger can ask for, to a tenth of a core.
	streamsPerSecond = 300
	// unprovenStreams bounds those that have yet to show a credential.
	unprovenStreams = 1024
)

// acceptStreams serves the devices that can't use UDP. Each costs a goroutine, and the kernel's buffers.
func (s *Server) acceptStreams(acceptor datagram.Acceptor) {
	pace, unproven := rate.NewLimiter(streamsPerSecond, streamsPerSecond), make(chan struct{}, unprovenStreams)
	for pace.Wait(s.ctx) == nil {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			task.Sleep(s.ctx, timing.PingGap) // most likely it is out of file descriptors
			continue
		}
		select {
		case unproven <- struct{}{}:
			s.running.Go(func() { s.serveStream(conn, acceptor.Accept(conn), unproven) })
		default:
			s.metrics.refusals[hop.Busy].Inc()
			_ = conn.Close()
		}
	}
}

// serveStream ends a stream that brings nothing authentic for too long.
func (s *Server) serveStream(conn net.Conn, stream *datagram.Stream, unproven <-chan struct{}) {
	defer context.AfterFunc(s.ctx, stream.Close)()
	proven := false
	_ = conn.SetReadDeadline(time.Now().Add(timing.Dial)) // if it is closed, the read says so
	stream.Serve(func(packets []datagram.Packet) {
		t, authentic := s.startTurn(s.sockets[0]), false
		for i := range packets {
			authentic = t.take(&packets[i]) || authentic
		}
		if authentic {
			_ = conn.SetReadDeadline(t.now.Add(timing.ConnIdle))
		}
		if authentic && !proven {
			proven = true
			<-unproven
		}
		t.finish()
	})
	if !proven {
		<-unproven
	}
}
