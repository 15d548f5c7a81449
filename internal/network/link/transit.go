package link

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Transit follows a message that has just been sent. The network tells only of whole lanes, but a lane keeps its order.
// One goroutine at a time uses it.
type Transit struct {
	network Network
	to      ids.Device
	lane    Lane
	// ahead is at most how many bytes must leave before the message has, and leftAt is when that was seen to be none.
	ahead  int
	leftAt time.Time
	// unsent and heard are as of the last look.
	unsent int
	heard  time.Time
}

// Follow starts on the last message that was sent in a lane, which has about size bytes.
func Follow(network Network, to ids.Device, lane Lane, size int) *Transit {
	unsent := max(network.Unsent(to, lane), size)
	return &Transit{network: network, to: to, lane: lane, ahead: unsent, unsent: unsent, heard: time.Now()}
}

// Look reports whether the message may still be on its way, and whether the peer has shown life since the last look.
// Its last packets are given tail to arrive. A lane that is busy for longer is busy with other messages.
func (t *Transit) Look(tail time.Duration) (underWay, moving bool) {
	unsent, heard := t.network.Unsent(t.to, t.lane), t.network.Heard(t.to)
	moving = unsent > 0 && unsent < t.unsent || heard.After(t.heard)
	t.ahead = min(t.ahead-max(t.unsent-unsent, 0), unsent)
	t.unsent, t.heard = unsent, heard
	if t.ahead <= 0 && t.leftAt.IsZero() {
		t.leftAt = time.Now()
	}
	return t.network.Delivering(t.to, t.lane) && (t.ahead > 0 || time.Since(t.leftAt) < tail), moving
}
