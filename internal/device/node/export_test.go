package node

import (
	"context"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/trust/roster"
)

// CreateWith founds a strand whose id follows from a salt. Only a changed program uses one twice.
func (n *Node) CreateWith(ctx context.Context, name string, salt uint64) error {
	_, err := n.create(ctx, roster.Founding{Name: name, Salt: salt, Relays: n.config.Relays}, pages.Empty{}, ids.Device{})
	return err
}

// OpenStrands counts those that are not folded.
func (n *Node) OpenStrands() int { return len(n.openSlots()) }

// ShutDoor has every probe turned away, as behind an endless crowd, until reopen is called.
func (n *Node) ShutDoor() (reopen func()) {
	set := func(admit func(*slot, arrival)) {
		n.door.mu.Lock()
		defer n.door.mu.Unlock()
		n.door.admit = admit
	}
	usual := n.door.admit
	set(n.door.turnAway)
	return func() { set(usual) }
}

// FoldNow folds the strands that are idle, without waiting for them to have been so for long. It returns how many.
func (n *Node) FoldNow() (folded int) {
	for _, s := range n.openSlots() {
		for range foldAfter + 2 {
			if n.foldIfIdle(s) {
				folded++
			}
		}
	}
	return folded
}

// Panicked is what follows a panic in a strand.
func (n *Node) Panicked(id ids.Strand) { n.panicked(id, errFailed) }

// SpareTurns counts those that walks of the strands, and live queries, have taken.
func (n *Node) SpareTurns() uint64 { return n.device.Network.Loop().Usage()[loop.Queries].Steps }

// VotesBeside counts the strands that a fellow would be told of.
func (n *Node) VotesBeside(fellow ids.Device) (int, error) {
	strands, err := n.votesBeside(fellow)
	return len(strands), err
}
