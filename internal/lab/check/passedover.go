package check

import (
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
)

// isPassedOver reports whether a verdict rejects a queued write for its place in its device's order, and not for want of credit.
func (op *Op) isPassedOver() bool {
	return op.Kind == Settle && op.Code == failure.Rejected &&
		(strings.HasPrefix(op.Message, "later writes went ahead") || strings.HasPrefix(op.Message, "it came back from a backup"))
}

// checkPassedOver demands that the device lost its disk while the write waited, and that another of its queued writes had
// a verdict by then. That one was queued later, or else an earlier loss had made the device forget it, and it had not caught up.
func (c *checker) checkPassedOver(op, verdict *Op) {
	wentAhead := func(w *write) bool {
		return slices.ContainsFunc(w.attempts, func(other *Op) bool {
			return other != op && other.Kind == Queue && other.Device == op.Device && other.Start <= verdict.End &&
				(w.seq > 0 || len(w.verdictsOf(other)) > 0) &&
				(other.End >= op.Start || w.seq > 0 && c.suffered(op.Node, other.Start, op.End, DiskLost) && !c.hadCaughtUp(op, w))
		})
	}
	justified := op.Kind == Queue && c.suffered(op.Node, op.Start, verdict.End, DiskLost) && slices.ContainsFunc(c.writes, wentAhead)
	c.expect(justified, OutboxOrder, "a queued write was rejected as too late, though nothing had gone ahead of it", op, verdict)
}

// hadCaughtUp reports whether the replica on which op was queued had shown w by then. Only a stale read is sure to be the replica's.
func (c *checker) hadCaughtUp(op *Op, w *write) bool {
	return slices.ContainsFunc(c.ops, func(read *Op) bool {
		return read.Kind == Read && read.Level == Stale && read.succeeded() && read.Node == op.Node && read.End < op.Start &&
			read.State.Seq >= w.seq && !c.suffered(op.Node, read.Start, op.End, DiskLost, Copying, NoCopy, Evicted)
	})
}
