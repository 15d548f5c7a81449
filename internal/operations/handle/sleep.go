package handle

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Suspend has the node sleep, except during [Node.SyncOnce].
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
	case asleep == n.Inner().Suspended():
	case asleep:
		n.Inner().Suspend()
	default:
		n.Inner().Resume()
	}
}

// NetworkChanged is remembered for any node that replaces this one.
func (n *Node) NetworkChanged(metered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.metered = metered
	n.Inner().NetworkChanged(metered)
}

// SyncOnce wakes the node for as long as it takes to settle every outbox and catch up.
func (n *Node) SyncOnce(ctx context.Context) error {
	n.adjustSleep(func() { n.syncing++ })
	defer n.adjustSleep(func() { n.syncing-- })
	unopened := lists.Map(n.Inner().Unopened(), node.Unopened.Err)
	return errors.Join(append(unopened, Each(n, func(s *Strand) error {
		if err := s.sync(ctx); err != nil && !errors.Is(err, failure.Removed) {
			return fmt.Errorf("sync %s: %w", s.Name(), err)
		}
		return nil
	})...)...)
}

// sync settles the outbox and catches up.
func (s *Strand) sync(ctx context.Context) error {
	if err := keepSearching(ctx, s.Part().Reach); err != nil && !s.Part().Removed() {
		return err
	}
	if err := s.drain(ctx); err != nil {
		return err
	}
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	return s.Part().Kept().Refresh(ctx)
}

// longestSearch outlasts a slow fall back to TCP, and leaves the last search time to end within [timing.Call].
const longestSearch = timing.Call - 2*timing.Patience

// keepSearching repeats a request while it finds no quorum. The next call would start from nothing, since the node sleeps in between.
func keepSearching(ctx context.Context, request func(context.Context) error) error {
	err := request(ctx)
	giveUp := time.Now().Add(longestSearch - timing.Search)
	for errors.Is(err, failure.NoQuorum) && time.Now().Before(giveUp) && task.Sleep(ctx, timing.Progress) {
		if again := request(ctx); again == nil || ctx.Err() == nil { // the outage says more than the deadline
			err = again
		}
	}
	return err
}

// drain settles the outbox. It catches up meanwhile, since a write may be held up for longer than the call has.
func (s *Strand) drain(ctx context.Context) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	box := s.Part().Outbox()
	if box.Waiting() > 0 {
		fetching.Go(func() { _ = s.catchUp(ctx) }) // the one that follows the drain reports
	}
	err := box.Drain(ctx)
	if refusal := box.Refusal(); err != nil && refusal != nil {
		return fmt.Errorf("%w, with a queued write held up: %w", err, refusal)
	}
	return err
}

// catchUp waits for the replica, unless that is waiting for the user.
func (s *Strand) catchUp(ctx context.Context) error {
	for {
		err := keepSearching(ctx, func(ctx context.Context) error { return s.Confirm(ctx, strand.Fresh) })
		if !errors.Is(err, failure.CatchingUp) || errors.Is(err, follow.ErrMetered) || errors.Is(err, follow.ErrNoRoomForTwo) {
			return err
		}
		if !task.Sleep(ctx, timing.Progress) {
			return context.Cause(ctx)
		}
	}
}
