package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

// PanicsEndProcess is set in tests and the lab, where a strand's panic must not go unnoticed. Whoever opens a node
// through the public API goes by it.
var PanicsEndProcess = testing.Testing()

// errFailed answers the call that has met a panic. Its device asks another voter.
var errFailed error = failure.New(failure.Internal, "the strand has failed on the device that was asked, and will be opened again")

// panicked closes a strand whose memory can't be trusted any more, and later opens it from the disk, as a restart would.
func (n *Node) panicked(id ids.Strand, cause error) {
	s := n.slotOf(id)
	if s != nil {
		if open := s.live(); open != nil {
			open.Freeze() // the task may have been its inbox's, which outlives it
		}
	}
	n.loggerFor(cause).Error("a strand has failed, and will be opened again", "strand", id, "cause", cause)
	if s != nil {
		n.spawn(func() { _ = n.closeSlot(s, func() error { n.fail(s, cause); return nil }) }) // unless it has ended
	}
}

// loggerFor adds the stack of a failure that is a panic.
func (n *Node) loggerFor(cause error) *slog.Logger {
	if p, ok := errors.AsType[*task.PanicError](cause); ok {
		return n.device.Logger.With("stack", string(p.Stack))
	}
	return n.device.Logger
}
