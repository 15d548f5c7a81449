package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
)

// After calls that have crossed, each side may send by the other's session, and only acknowledge by its own.
func TestASessionThatOnlyAcknowledgesFollowsItsPeerOffACutPath(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 1, 0)
		start := func(name, host string) *device {
			r.SetLink(host, packetnet.Link{Delay: hubDelay})
			return startDevice(t, name, Options{Listen: host + ":0"}).join(r.relays, true, "x", "y").awaitHomes(t, 1)
		}
		x, y := start("x", xHost), start("y", yHost)
		x.Send(y.id, link.Message{Lane: link.Early, Data: []byte("x calls")})
		y.Send(x.id, link.Message{Lane: link.Early, Data: []byte("y calls")})
		time.Sleep(time.Second)
		for d, other := range map[*device]*device{x: y, y: x} {
			d.mu.Lock()
			p := d.peers.byID[other.id]
			for _, c := range p.circuits {
				if !c.caller {
					p.current = c
				}
			}
			d.mu.Unlock()
		}
		tell := func() {
			for range 100 {
				x.Send(y.id, link.Message{Lane: link.Urgent, Data: []byte("news")})
				time.Sleep(50 * time.Millisecond)
			}
		}
		if tell(); x.Path(y.id).Kind != link.Direct {
			t.Fatalf("the path is %+v", x.Path(y.id))
		}
		r.SetFilter(between(xHost, yHost, 1))
		tell()
		time.Sleep(time.Second)
		if locked(x, func() bool { return x.peers.byID[y.id].current.Delivering(link.Urgent) }) {
			t.Error("the acknowledgements still take the path that was cut")
		}
	})
}
