package node

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

// PanicsEndProcess is set in tests and the lab, where a strand's panic must not go unnoticed. Whoever opens a node
// through the public API goes by it.
var PanicsEndProcess = testing.Testing()

// panicked closes a strand whose memory can't be trusted any more, and later opens it from the disk, as a restart would.
func (n *Node) panicked(id ids.Strand, cause error) {
	log := n.device.Logger
	if p, ok := errors.AsType[*task.PanicError](cause); ok {
		log = log.With("stack", string(p.Stack))
	}
	log.Error("a strand has failed, and will be opened again", "strand", id, "cause", cause)
	s := n.slotOf(id)
	if s == nil || s.failing.Swap(true) {
		return
	}
	n.spawn(func() {
		err := n.closeSlot(s, func() error {
			s.err, s.failedAt = cause, time.Now()
			s.failing.Store(false)
			return nil
		})
		if err == nil {
			n.keepOpening(s)
		}
	})
}
