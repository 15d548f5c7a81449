package node

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// A host that is restored from a backup lacks the strands that it has taken on since. Its own tickets name only a few
// hundred, and nobody calls it for one that is idle. So it asks the voters that it knows for all that they share with it.

// fellowPauses come before each round of asking. A fellow may be away, and nothing says that its tickets have all come.
var fellowPauses = [...]time.Duration{timing.Sweep, time.Minute, 10 * time.Minute, timing.Rarely}

// seatedOnAnotherDisk reports whether the folder has been copied or restored since the node took some seat.
// It is called before any strand has opened.
func (n *Node) seatedOnAnotherDisk() bool {
	for _, slot := range n.slots {
		if m := slot.membership; m.GetSeat() != 0 && !m.GetRemoved() && m.GetSeatDisk() != n.device.Witness.Disk() {
			return true
		}
	}
	return false
}

func (n *Node) askFellows() {
	for round, pause := range fellowPauses {
		if !task.Sleep(n.ctx, pause) || n.device.Awake(n.ctx) != nil {
			return
		}
		shared := map[ids.Device][]ids.Strand{}
		for _, held := range n.worthATicket() {
			for _, voter := range council.Devices(held.membership.GetCouncil()) {
				shared[voter] = append(shared[voter], held.id)
			}
		}
		delete(shared, n.device.Self)
		for voter, strands := range shared {
			// It answers only if it still holds the strand in which it is asked.
			n.device.Send(voter, link.Urgent, strands[round%len(strands)], &wire.Envelope{Body: &wire.Envelope_Unknown{Unknown: new(wire.Unknown)}})
			if !task.Sleep(n.ctx, sweepPause) {
				return
			}
		}
	}
}

// lookAfterFellows serves a restored host that doesn't know of this one, and so can't ask. A poll has it find what it lacks.
func (n *Node) lookAfterFellows() {
	for task.Sleep(n.ctx, timing.Rarely) && n.device.Awake(n.ctx) == nil {
		if n.config.Host != nil || slices.ContainsFunc(n.storedStrands(), func(s storedStrand) bool { return s.facts().HasLoneHost() }) {
			n.AbsentFellows(n.ctx)
		}
	}
}
