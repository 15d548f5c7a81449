package node

import (
	"cmp"
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
)

// Opening a strand reads the disk, which nothing can interrupt. A call that has a context first has that done on another goroutine.

// openingGrace lets an ordinary opening finish, so that the call's own work says what became of its time.
const openingGrace = 100 * time.Millisecond

var errOpening = failure.New(failure.Overloaded, "a strand is still being opened, since this device's disk is slow or not answering; try again")

// AwaitOpen precedes [Node.Strand]. It fails only if it gives up waiting, and leaves any other failure to that.
func (n *Node) AwaitOpen(ctx context.Context, name string) error {
	if s, unknown := n.slotCalled(name); unknown == nil {
		return n.awaitOpen(ctx, s)
	}
	return nil
}

// AwaitAllOpen is [Node.AwaitOpen] for [Node.Strands] or, without the dormant strands, for [Node.Unopened].
func (n *Node) AwaitAllOpen(ctx context.Context, dormantToo bool) error {
	for _, s := range n.allSlots() {
		if !dormantToo && s.life.Load().isLoaded() {
			continue
		}
		if err := n.awaitOpen(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) awaitOpen(ctx context.Context, s *slot) error {
	if open := s.live(); open != nil && open.Use() {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, timing.Pursuit)
	defer cancel()
	if n.hungOpenings.Full() || !n.hungOpenings.Await(waiting, openingGrace, func() { _, _ = n.open(s) }) {
		return cmp.Or[error](ctx.Err(), errOpening)
	}
	return nil
}
