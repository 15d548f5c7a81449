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
func (n *Node) deleteSpareCopies() {
	retry := time.AfterFunc(time.Hour, n.device.Dismissed)
	retry.Stop()
	defer retry.Stop()
	n.onEach(n.dismissed, func() {
		for _, slot := range n.allSlots() {
			if s := slot.live(); s != nil && s.Spare() && worthKeeping(s) == nil {
				if n.deleteDismissed(s); !n.hasForgotten(s) {
					retry.Reset(timing.OutageRetry) // the disk may have been too full, and a removed strand soon stops signalling
				}
			}
		}
	})
}

// reclaimRoom runs on a host, and deletes the strands that have dismissed it when others grow into their room.
func (n *Node) reclaimRoom() {
	n.onEach(n.device.Quota.Crowded(), func() { n.forgetDismissed(n.device.Quota.Crowds) })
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
func (n *Node) forgetDismissed(chosen func(ids.Strand) bool) {
	for _, held := range n.heldStrands() {
		s := held.live()
		if s == nil && held.membership.GetRemoved() {
			s, _ = n.open(held.slot) // which has logged a failure
		}
		if s != nil && chosen(s.ID()) && s.Dismissed() {
			n.deleteDismissed(s)
		}
	}
}

// deleteDismissed keeps the record of the strand's creator: see [Node.mayReturn].
func (n *Node) deleteDismissed(s *strand.Strand) {
	if id := s.ID(); n.isEvicting(id) && !n.isBarred(id) && n.Bar(id[:], true) != nil {
		return // until the disk takes the bar, a repeat of the eviction must find it
	}
	err := n.forget(s, erasure{next: forgotten, creator: n.Creator(s), refusal: func() error {
		if !s.Removed() { // a restored host has found that it was added again
			return errWorthKeeping
		}
		return nil
	}})
	if err == nil {
		n.device.Logger.Info("deleted a strand that has removed this host", "strand", s.Name())
	} else if n.ctx.Err() == nil && !n.hasForgotten(s) {
		n.device.Logger.Warn("a strand that has removed this host could not be deleted", "strand", s.Name(), "error", err)
	}
}

// mayReturn reports whether a strand that this host deleted unasked may come back by a fellow's ticket. The host's
// folder may be a backup from before it was added again, and its operator has never turned the strand away.
func (n *Node) mayReturn(id ids.Strand) bool {
	creator := n.recordedCreator(id)
	return !creator.IsZero() && n.checkBars(id, creator) == nil
}
