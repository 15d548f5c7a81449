package relay

import (
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

// A host whose socket overflows can't tell the callers that it never hears, and they would take it for dead. It can still
// send. So it tells its relays, which tell them.

// swamping is a connection's part in that.
type swamping struct {
	// swampedUntil is in Unix nanoseconds.
	swampedUntil atomic.Int64
	// toldOf holds marks of the hosts of which it has just been told. One that is overwritten is only told again.
	toldOf [4]atomic.Uint32
}

// tellIfSwamped tells a sender at most once in [timing.Swamped] of each receiver.
func (t *turn) tellIfSwamped(from, to *guest) {
	now := t.now.UnixNano()
	if left := to.swampedUntil.Load() - now; left <= 0 || left > int64(timing.Swamped) { // the latter if the clock has been set back
		return
	}
	id := uint32(to.id >> 1)
	if mark := id + uint32(now/int64(timing.Swamped)); from.toldOf[id%uint32(len(from.toldOf))].Swap(mark) != mark {
		t.offer(to, from, &hop.Frame{Type: hop.TypeCalled, Class: hop.Live, Conn: to.id, Device: to.Device})
	}
}
