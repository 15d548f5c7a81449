package relay

import (
	"testing"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay/relaypb"
)

func TestCallersWithoutTheKnockMakeRoomByShowingThePass(t *testing.T) {
	s := start(t, Config{})
	for n := range 10 {
		e, _ := endpoint(t, n)
		var conn leg.Conn
		eventually(t, "a caller gets in by QUIC", func() bool {
			var err error
			conn, err = e.Dial(t.Context(), leg.Target{HostPort: s.address.HostPort, Key: s.address.Key})
			return err == nil && conn.OverUDP()
		})
		hello := &relaypb.Request{Sequence: 1, Pass: s.address.Pass[:]}
		must(must(conn.Open()).Write(leg.AppendMessage(leg.Propose(ControlProtocol), hello)))
	}
}
