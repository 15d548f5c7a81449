package node

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/recovery"
)

// countAbandoned runs on a host. It has to look, since the files are its operator's to delete.
func (h *Host) countAbandoned() {
	for more := true; more; more = task.Sleep(h.ctx, timing.OutageRetry) {
		h.device.Quota.CountAbandoned(recovery.SizeOfCopies(h.device.CopiesDir, func(ids.Strand) bool { return true }))
	}
}

var errAbandonedShare = failure.New(failure.Overloaded, "the host keeps more of this device's abandoned histories than it allows one creator, "+
	"and takes no more from it until its operator deletes those `abandoned-*` files")

// checkAbandoned bounds the files that a creator can leave by recovering again and again. They don't count against its
// share itself, which would keep a strand from coming back after one recovery.
func (h *Host) checkAbandoned(creator ids.Device) error {
	limits, _ := h.HostUsage()
	if limits.BytesEach == 0 {
		return nil
	}
	if recovery.SizeOfCopies(h.device.CopiesDir, func(of ids.Strand) bool { return h.recordedCreator(of) == creator }) > limits.BytesEach {
		return errAbandonedShare
	}
	return nil
}
