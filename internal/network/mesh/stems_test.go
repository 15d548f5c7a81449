package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
)

// The sender must hear of it at once, or its entries would go into a dead session until that timed out.
func TestVotersThatDisagreeOnAStemBeginANewSession(t *testing.T) {
	for _, kind := range []string{link.Relayed, link.Direct} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startRegion(t, 1, 0)
				start := func(name, host string) *device {
					r.SetLink(host, packetnet.Link{Delay: hubDelay})
					o := Options{Listen: host + ":0", RelayedOnly: kind == link.Relayed}
					return startDevice(t, name, o).join(r.relays, true, "x", "y").awaitHomes(t, 1)
				}
				x, y := start("x", xHost), start("y", yHost)
				if x.waits(t, y, 5*time.Second); x.Path(y.id).Kind != kind {
					t.Fatalf("the path is %+v", x.Path(y.id))
				}
				// It changes after its hash has been taken.
				spoil := func(data []byte, each func(from, to int)) { data[0]++; each(0, len(data)) }
				x.Send(y.id, link.Message{Lane: link.Steady, Data: []byte("a strand"), Stems: spoil})
				time.Sleep(5 * hubDelay)
				x.Send(y.id, link.Message{Lane: link.Steady, Data: []byte("an entry")})
				began := time.Now()
				if got := y.next(t); string(got.message) != "an entry" || time.Since(began) > 10*hubDelay {
					t.Errorf("%q came after %v", got.message, time.Since(began))
				}
			})
		})
	}
}

func TestAResetAtItsPortDoesNotGiveAwayADeviceThatHidesItsAddress(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startTriangle(t)
		r.x.reach(t, r.y.id, time.Second)
		current := func() *circuit { return r.x.peers.byID[r.y.id].current }
		before := locked(r.x, current)
		r.x.receive([]datagram.Packet{{Data: append([]byte{hop.Version, byte(hop.KindDirect)}, before.Peer.Token.Reset()...)}})
		if locked(r.x, current) != before {
			t.Error("the session has ended, which its peer would notice")
		}
	})
}
