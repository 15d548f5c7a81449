package relayconn

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/datagram"
)

func TestARelayThatOnlyMissesPingsDrawsNoEarlyDial(t *testing.T) {
	for name, c := range map[string]struct {
		heard, anotherAnswers bool
		want                  time.Duration
	}{
		"it is silent":                     {false, true, 6 * time.Second},
		"nothing gets out":                 {true, false, 6 * time.Second},
		"it is heard, and another answers": {true, true, 21 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNamed(true, []string{"relay.test:1"}, firstIP)
			n.step(t.Context())
			answer(n.now, n.conn)
			n.Serve, n.conn.pings = func([]datagram.Packet) {}, 2
			began, now := n.now.Add(time.Second), n.now
			for !n.conn.dialing && now.Sub(began) < time.Minute {
				if now = now.Add(time.Second); c.heard {
					n.conn.heardAt = now
				}
				if c.anotherAnswers {
					n.udpAt = now
				}
				n.conn.considerStream(now)
			}
			if took := now.Sub(began); took != c.want {
				t.Error("it dialled after", took)
			}
		})
	}
}
