package sequencer

import (
	"math"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// history describes the head to an Op that would close it.
func (h *head) history() roster.History {
	return roster.History{Councils: h.Replica.State().Config.GetCouncils(), LastCommit: h.lastCommit, TenureAt: TenureAt}
}

func (h *head) lastCommit(recovery *wire.Council) council.Point {
	endsKeys := func(b *batch) bool { return b != nil && b.endsKeys }
	if !endsKeys(h.open) && !h.flights.has(endsKeys) && h.Replica.State().Position == h.position {
		return h.Replica.AtLastCommit(recovery).Point()
	}
	return council.Point{Index: math.MaxUint64, Term: h.Term, Position: h.position} // it is in flight, and may have no index yet
}

// refuseIfShut refuses a job, and reports so, if a recovery has frozen or closed the history. A verdict would end a queued write.
func (h *head) refuseIfShut(j *job) bool {
	reason := h.roster.ShutTo(j.tx.GetOp())
	if reason != nil {
		h.giveRoomBack(j)
		h.refuse(reason, j)
	}
	return reason != nil
}
