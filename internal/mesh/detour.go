package mesh

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/shaper"
)

// QUIC here takes every loss for congestion, so a radio that drops one packet in a hundred gets about 200 kB/s.
// A device that is fetching much over such a link moves its bulk session to a TCP connection of its own, on which
// the relay's kernel can pace by delay instead. Live traffic stays where it was.
const (
	detourAfter = 256 << 10 // bytes
	// detourGap limits what is lost where TCP is blocked, or stalls.
	detourGap = time.Minute
)

// considerDetour is called with the peer locked, as bytes arrive.
func (r *reader) considerDetour(bytes int) {
	if r.unjudged += bytes; r.unjudged < detourAfter {
		return
	}
	r.unjudged = 0
	p := r.peer
	if r.session == p.current[bulk] && !r.serving && !r.route.isDirect() && r.stream.Conn().OverUDP() &&
		time.Since(p.detoured) > detourGap && p.up.isLossy() {
		p.detoured = time.Now()
		go func() { _ = p.detour(r.route) }() // the old session carries on meanwhile, and if this fails
	}
}

// detour makes a bulk session on a new TCP connection to the same relay.
func (p *peer) detour(r route) error {
	up := p.up
	ctx, cancel := up.withPatience(attemptTimeout)
	defer cancel()
	client, err := relay.Dial(ctx, up.endpoint, r.station.address, relay.Visit{Instance: up.instance, TCP: true})
	if err != nil {
		return err
	}
	go func() {
		defer context.AfterFunc(up.ctx, func() { client.Close(0) })()
		_ = client.Serve(uncalled{}) // the session meets the same failure
	}()
	err = p.greet(ctx, bulk, r, func(first []byte) (leg.Stream, error) {
		stream, err := client.Connect(ctx, p.id, shaper.Bulk, first)
		return soleStream{stream}, err
	})
	if err != nil {
		client.Close(0)
	}
	return err
}

// soleStream is the only one on its connection, which therefore ends with it.
type soleStream struct{ leg.Stream }

func (s soleStream) Reset() { s.Conn().Close(0) }

func (s soleStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b)
	if err != nil {
		time.AfterFunc(farewell, s.Reset)
	}
	return n, err
}

// uncalled is for a connection that holds no reservation.
type uncalled struct{}

func (uncalled) Standing(relay.Standing)            {}
func (uncalled) Circuit(_ ids.Device, s leg.Stream) { s.Reset() }
