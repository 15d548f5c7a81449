package api

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if c, open := <-p; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p); return nil }
func (pipes) Addr() net.Addr { return new(net.TCPAddr) }

// Clients open spare connections, and keep them for a minute or two. One that the node closed first could take a write with it.
func TestASpareConnectionLastsAsLongAsAnIdleOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &Server{guard: guard{token: "t"}, admission: new(admission), routes: http.NewServeMux(), logger: slog.New(slog.DiscardHandler)}
		listener := make(pipes)
		s.start(listener, nil)
		defer s.http.Close()
		near, far := net.Pipe()
		listener <- far
		replies := bufio.NewReader(near)
		for _, use := range []string{"first", "second"} {
			time.Sleep(4 * time.Minute)
			if _, err := io.WriteString(near, "HEAD /metrics HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer t\r\n\r\n"); err != nil {
				t.Fatalf("at its %s use: %v", use, err)
			}
			reply, err := http.ReadResponse(replies, &http.Request{Method: http.MethodHead})
			if err != nil || reply.StatusCode != http.StatusOK {
				t.Fatalf("at its %s use: %v, %v", use, reply, err)
			}
			_ = reply.Body.Close()
		}
		began := time.Now()
		if _, err := replies.ReadByte(); err == nil || time.Since(began) > 5*time.Minute {
			t.Errorf("a silent connection ended after %v, with %v", time.Since(began), err)
		}
	})
}
