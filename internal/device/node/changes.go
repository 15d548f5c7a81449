package node

import (
	"context"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// MayKeepChangelog lists the strands, but for those that are known to keep none. It opens none, nor keeps one from being folded.
func (n *Node) MayKeepChangelog() (strands []ids.Strand) {
	for _, slot := range n.allSlots() {
		if slot.facts().KeepsChangelog() {
			strands = append(strands, slot.id)
		}
	}
	return strands
}

// AskForChangelogs lets the strands of which the node has no copy learn that they have begun a history, until ctx ends.
// Nothing else would tell them.
func (n *Node) AskForChangelogs(ctx context.Context) {
	const atOnce = 16
	for turns, more := make(chan struct{}, atOnce), true; more; more = task.Sleep(ctx, timing.Pursuit) {
		var renewing sync.WaitGroup
		for _, slot := range n.allSlots() {
			if s := slot.live(); s != nil && s.KeepsNoCopy() && !s.KeepsChangelog() && !s.Removed() {
				turns <- struct{}{}
				renewing.Go(func() {
					_ = s.RenewOutline(ctx) // the next round asks again
					<-turns
				})
			}
		}
		renewing.Wait()
	}
}

// trimChangelogs runs on a host, and has idle strands' histories give way as other strands grow.
func (h *Host) trimChangelogs() {
	h.onEach(h.device.Quota.Squeezed(), func() {
		for _, id := range h.device.Quota.Overgrown() {
			if slot := h.slotOf(id); slot != nil {
				if s, err := h.open(slot); err == nil { // which has logged a failure
					s.TrimChangelog()
				}
			}
		}
		task.Sleep(h.ctx, time.Second)
	})
}
