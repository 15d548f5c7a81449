package sequencer

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ration"
)

// A write that goes on trial draws on the node's memory from then until its batch has been applied, since its second run
// and its entry take as much again.

// claim is a job's part of that memory.
type claim struct {
	job     *job
	release func()
}

// claimMemory precedes a job's trial. The claim ends with the tenure at the latest.
func (h *head) claimMemory(j *job, member string) {
	c := h.Pool.Memory().Claim(ration.Write, ration.Owner{Strand: h.Strand, Member: member})
	stop := context.AfterFunc(h.ctx, c.Release)
	j.tried.memory, h.claims = c, append(h.claims, claim{j, func() { stop(); c.Release() }})
}

// settleClaims hands the claims of the jobs that have gone to the open batch, or ends them if there is none.
func (h *head) settleClaims() {
	h.claims = slices.DeleteFunc(h.claims, func(c claim) bool {
		switch {
		case !h.isGone(c.job):
			return false
		case h.open == nil:
			c.release()
		default:
			h.open.claims = append(h.open.claims, c.release)
		}
		return true
	})
}

// tryWithMemory runs a trial. One that finds the memory taken waits outside the docket, holding nothing, and starts again.
func (s *Sequencer) tryWithMemory(j *job, try func(context.Context) (finished bool)) {
	t, patience := j.tried, ration.Patience
	if j.permit != nil || j.submit.GetOrdered() { // nobody expects a prompt answer
		patience = MaxSchemaTime
	}
	for s.trials.run(s.ctx, try); t.memoryTaken; s.trials.run(s.ctx, try) {
		began := time.Now()
		if t.memory.StartOver(s.ctx, patience) != nil {
			return
		}
		t.memoryTaken, patience = false, patience-time.Since(began)
	}
}
