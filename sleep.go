package strandline

import (
	"context"
	"errors"
	"fmt"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/roles/follow"
)

// Suspend closes every socket and stops every timer until Resume. Stale reads and Queue keep working.
func (n *Node) Suspend() {
	n.adjustSleep(func() { n.suspended = true })
}

// Resume undoes Suspend.
func (n *Node) Resume() {
	n.adjustSleep(func() { n.suspended = false })
}

func (n *Node) adjustSleep(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	switch asleep := n.suspended && n.syncing == 0; {
	case asleep == n.node().Suspended():
	case asleep:
		n.node().Suspend()
	default:
		n.node().Resume()
	}
}

// SyncOnce settles every outbox and brings every replica up to date, or does what it can before ctx ends.
// A suspended node wakes for the call. It doesn't wait for a copy that needs Wi-Fi or more disk, but fails with [ErrCatchingUp].
func (n *Node) SyncOnce(ctx context.Context) error {
	n.adjustSleep(func() { n.syncing++ })
	defer n.adjustSleep(func() { n.syncing-- })
	unopened := convert(n.node().Unopened(), node.Unopened.Err)
	return errors.Join(append(unopened, eachStrand(n, func(s *Strand) error {
		if err := s.sync(ctx); err != nil && !errors.Is(err, ErrRemoved) {
			return fmt.Errorf("sync %s: %w", s.Name(), err)
		}
		return nil
	})...)...)
}

// sync settles the outbox and then catches up. It gives up early on a strand that can't be reached.
func (s *Strand) sync(ctx context.Context) error {
	if err := s.strand().Reach(ctx); err != nil && !s.strand().Removed() {
		return err
	}
	if err := s.strand().Outbox().Drain(ctx); err != nil {
		return err
	}
	for {
		err := s.confirm(ctx, options{})
		if !errors.Is(err, ErrCatchingUp) || errors.Is(err, follow.ErrMetered) || errors.Is(err, follow.ErrNoRoomForTwo) {
			return err
		}
		if !task.Sleep(ctx, timing.Progress) {
			return context.Cause(ctx)
		}
	}
}

// NetworkChanged tells the node that the device moved to another network. A metered one holds back bulk catch-up.
func (n *Node) NetworkChanged(metered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.metered = metered
	n.node().NetworkChanged(metered)
}
