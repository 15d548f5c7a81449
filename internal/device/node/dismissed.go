package node

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/strand"
)

// A host that a strand has removed is dismissed. Its operator has no more business reading the strand, so it deletes its
// copy as soon as that is [strand.Strand.Spare]. It keeps any other until it needs the room.

// deleteSpareCopies runs until the node stops.
func (h *Host) deleteSpareCopies() {
	retry := time.AfterFunc(time.Hour, h.device.Dismissed)
	retry.Stop()
	defer retry.Stop()
	h.onEach(h.dismissed, func() {
		for _, slot := range h.allSlots() {
			if s := slot.live(); s != nil && s.Spare() && worthKeeping(s) == nil {
				if h.deleteDismissed(s); !h.hasForgotten(s) {
					retry.Reset(timing.OutageRetry) // the disk may have been too full, and a removed strand soon stops signalling
				}
			}
		}
	})
}

// reclaimRoom runs on a host, and deletes the strands that have dismissed it when others grow into their room.
func (h *Host) reclaimRoom() {
	h.onEach(h.device.Quota.Crowded(), func() { h.forgetDismissed(h.device.Quota.Crowds) })
}

// onEach acts on signals until the node stops. It pauses between them, since a strand that can't be deleted yet keeps signalling.
func (n *Node) onEach(signals <-chan struct{}, act func()) {
	for task.Sleep(n.ctx, timing.FirstRetry) {
		select {
		case <-signals:
			act()
		case <-n.ctx.Done():
		}
	}
}

// forgetDismissed wakes no other strand, since anyone whom the host refuses can have it called.
func (h *Host) forgetDismissed(chosen func(ids.Strand) bool) {
	for _, held := range h.heldStrands() {
		s := held.live()
		if s == nil && held.membership.GetRemoved() {
			s, _ = h.open(held.slot) // which has logged a failure
		}
		if s != nil && chosen(s.ID()) && s.Dismissed() {
			h.deleteDismissed(s)
		}
	}
}

// deleteDismissed keeps the record of the strand's creator: see [Host.mayReturn].
func (h *Host) deleteDismissed(s *strand.Strand) {
	if id := s.ID(); h.isEvicting(id) && !h.isBarred(id) && h.Bar(id[:], true) != nil {
		return // until the disk takes the bar, a repeat of the eviction must find it
	}
	err := h.forget(s, erasure{next: forgotten, creator: h.Creator(s), refusal: func() error {
		if !s.Removed() { // a restored host has found that it was added again
			return errWorthKeeping
		}
		return nil
	}})
	if err == nil {
		h.device.Logger.Info("deleted a strand that has removed this host", "strand", s.Name())
	} else if h.ctx.Err() == nil && !h.hasForgotten(s) {
		h.device.Logger.Warn("a strand that has removed this host could not be deleted", "strand", s.Name(), "error", err)
	}
}

// mayReturn reports whether a strand that this host deleted unasked may come back by a fellow's ticket. The host's
// folder may be a backup from before it was added again, and its operator has never turned the strand away.
func (h *Host) mayReturn(id ids.Strand) bool {
	creator := h.recordedCreator(id)
	return !creator.IsZero() && h.checkBars(id, creator) == nil
}
