package relay

import (
	"io"
	"testing"

	"github.com/strandline/strandline/internal/leg"
)

// Tapped returns another address for the relay, by which all that it reads, once out of TLS, is also written to tap.
func (s *Server) Tapped(t testing.TB, tap func() io.Writer) string {
	gate := leg.Gate{Accept: func(c leg.Conn) { s.serve(tappedConn{c, tap}) }}
	e := must(leg.Listen(must(leg.NewIdentity(s.key)), leg.Port{Address: "127.0.0.1:0", TCP: true}, gate))
	t.Cleanup(e.Close)
	address := s.address
	address.HostPort = e.Local().String()
	return address.String()
}

// RecordBytes is what the relay's board holds.
func (s *Server) RecordBytes() int { return s.board.Bytes() }

type tappedConn struct {
	leg.Conn
	tap func() io.Writer
}

func (c tappedConn) Open() (leg.Stream, error)   { return c.wrap(c.Conn.Open()) }
func (c tappedConn) Accept() (leg.Stream, error) { return c.wrap(c.Conn.Accept()) }

func (c tappedConn) wrap(s leg.Stream, err error) (leg.Stream, error) {
	return tappedStream{s, io.TeeReader(s, c.tap())}, err
}

type tappedStream struct {
	leg.Stream
	tee io.Reader
}

func (s tappedStream) Read(b []byte) (int, error) { return s.tee.Read(b) }
