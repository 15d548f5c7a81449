package node

import (
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/state/local"
)

// readmit has a device that was restored from before it was removed and admitted again go on as what it now is.
// Its queued writes may have been rejected in between, so they get their verdicts but don't run.
func (n *Node) readmit(slot *slot) {
	n.changing.Lock()
	defer n.changing.Unlock()
	id := slot.id
	s, err := n.open(slot) // it may still be opening
	if err != nil || n.slotOf(id) != slot || n.ctx.Err() != nil {
		return
	}
	me, again := s.Admission().JoinedAgain()
	if !again {
		return
	}
	err = n.closeSlot(slot, func() error {
		if err := outbox.Disown(n.device.Disk.Records(), id, s.Membership().GetMember(), n.device.Logger); err != nil {
			return err
		}
		next := proto.CloneOf(s.Membership())
		next.JoinedAt, next.Member = me.Since, me.Member
		if err := local.SaveMembership(n.device.Disk, id, next); err != nil {
			return err
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		slot.membership = next
		return nil
	})
	if err != nil {
		n.device.Logger.Error("this device has joined the strand again since its folder was saved, and can't record that yet", "error", err)
		task.Sleep(n.ctx, timing.Answer) // opening the strand tries again
	}
	_, _ = n.open(slot) // which has logged a failure
}
