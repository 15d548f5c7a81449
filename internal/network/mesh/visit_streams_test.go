package mesh

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relay"
)

func startParishOnSockets(t *testing.T, phone func(*Options)) *parish {
	t.Parallel()
	p := &parish{T: t, adapt: func(name string, o *Options) {
		if o.Listen = "127.0.0.1:0"; name == "phone" {
			phone(o)
		}
	}}
	for range 2 {
		r := startRelay(t, relay.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Web: relay.WebConfig{Listen: "127.0.0.1:0"}})
		p.relays, p.addresses = append(p.relays, r), append(p.addresses, r.Address())
	}
	p.startHub(nil, level.Latest)
	p.startPhone(nil)
	p.probe()
	p.restartPhone()
	return p
}

func TestABrowsersVisitWaitsForItsWebSocket(t *testing.T) {
	var dials atomic.Int64
	p := startParishOnSockets(t, func(o *Options) {
		dials.Store(0)
		o.Web = func(ctx context.Context, url string) (*datagram.Stream, error) {
			dials.Add(1)
			time.Sleep(link.RepeatAfter(0) * 5 / 4) // as TCP, TLS and the upgrade take on a radio
			return datagram.DialWeb(ctx, url)
		}
	})
	p.probe()
	p.pay()
	if p.wantHandshakes(0); dials.Load() != 1 {
		t.Errorf("it opened %d WebSockets", dials.Load())
	}
}

func TestAVisitTurnsToTCPWhereUDPIsBlocked(t *testing.T) {
	p := startParishOnSockets(t, func(o *Options) { o.withoutUDP = true })
	p.probe()
	p.pay()
	p.wantHandshakes(0)
}
