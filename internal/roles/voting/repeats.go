package voting

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// repeatTail is how long the last packets of an append may take before it is sent again.
const repeatTail = time.Second

// appends remembers the last large append to each member. While Raft probes a member, it sends the same entries after
// every heartbeat, and on a slow link those copies would queue up faster than they leave.
type appends struct {
	mu   sync.Mutex
	last map[ids.Device]sentAppend
}

type sentAppend struct {
	after   consensus.Position
	transit *link.Transit
}

// unlessCrossing calls send, unless the same entries are still on their way.
func (a *appends) unlessCrossing(network link.Network, out consensus.Message, send func()) {
	size := len(out.Peer.GetRaft())
	if out.After == (consensus.Position{}) || size <= wire.MaxUrgentBytes {
		send()
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if last := a.last[out.To]; last.after == out.After {
		if underWay, _ := last.transit.Look(repeatTail); underWay {
			return
		}
	}
	if send(); a.last == nil {
		a.last = map[ids.Device]sentAppend{}
	}
	a.last[out.To] = sentAppend{out.After, link.Follow(network, out.To, out.Lane, size)}
}
