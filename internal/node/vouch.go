package node

import (
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/timing"
)

// A call or a reply may take any time to cross a slow link, and only its sender can tell that from silence.
// So the sender vouches for it, a few seconds at a time.
const (
	firstLook = 250 * time.Millisecond
	lookEvery = time.Second
	vouchFor  = 3 * lookEvery
)

// transit follows a message that has just been sent. The network tells only of whole lanes, but a lane keeps its order.
type transit struct {
	network link.Network
	to      ids.Device
	lane    link.Lane
	// ahead is at least how many bytes must leave before the message has, and leftAt is when that came to none.
	ahead  int
	leftAt time.Time
	// unsent and heard are what the network said at the last look.
	unsent int
	heard  time.Time
}

func follow(network link.Network, to ids.Device, lane link.Lane, size int) *transit {
	unsent := max(network.Unsent(to, lane), size)
	return &transit{network: network, to: to, lane: lane, ahead: unsent, unsent: unsent, heard: time.Now()}
}

// look reports whether the message may still be on its way, and whether the peer has shown life since the last look.
func (t *transit) look() (underWay, moving bool) {
	unsent, heard := t.network.Unsent(t.to, t.lane), t.network.Heard(t.to)
	moving = unsent > 0 && unsent < t.unsent || heard.After(t.heard)
	t.ahead = min(t.ahead-max(t.unsent-unsent, 0), unsent)
	t.unsent, t.heard = unsent, heard
	if t.ahead <= 0 && t.leftAt.IsZero() {
		t.leftAt = time.Now()
	}
	// Its last packets may wait in a router's queue, but a lane that is busy for longer is busy with other messages.
	return t.network.Delivering(t.to, t.lane) && (t.ahead > 0 || time.Since(t.leftAt) < timing.GiveUp), moving
}

// vouch makes promises for as long as the message is crossing and wanted says that they are of use. It doesn't block.
func (t *transit) vouch(after time.Duration, wanted func() bool, promise local.Promise) {
	time.AfterFunc(after, func() {
		if !wanted() {
			return
		}
		underWay, moving := t.look()
		if underWay && moving {
			promise(vouchFor)
		}
		if underWay {
			t.vouch(min(2*after, lookEvery), wanted, promise)
		}
	})
}
