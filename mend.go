package strandline

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Records that are found damaged can be rebuilt only while nothing uses them. So a Node closes the node inside it and
// opens another, and each Strand moves over to that one.

// node returns the node inside. It waits while that is being replaced.
func (n *Node) node() *node.Node {
	n.replacing.RLock()
	defer n.replacing.RUnlock()
	return n.inner
}

// mend replaces the node inside whenever it is damaged, until ctx ends.
func (n *Node) mend(ctx context.Context, reopen func() (*node.Node, error)) {
	defer n.replaced.Broadcast()
	var replacing sync.WaitGroup
	defer replacing.Wait()
	replacing.Go(func() { n.keepReplacing(ctx) }) // which must outlast each inner node too
	for failures := 0; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-n.node().Damaged():
			if n.replace(reopen) == nil {
				failures = 0
			} else {
				failures++
				task.Sleep(ctx, task.Backoff(failures, time.Second, timing.OutageRetry))
			}
		}
	}
}

func (n *Node) replace(reopen func() (*node.Node, error)) error {
	defer n.replaced.Broadcast()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replacing.Lock()
	defer n.replacing.Unlock()
	_ = n.inner.Close() // it can only report the damage again
	next, err := reopen()
	if err != nil {
		return err
	}
	if n.metered {
		next.NetworkChanged(true)
	}
	if n.inner.Suspended() {
		next.Suspend()
	}
	n.inner = next
	return nil
}

func (c Config) reopen(metrics *registrations) (*node.Node, error) {
	c.Logger.Warn("reopening the node to mend its disk")
	n, err := c.open(metrics)
	if err != nil {
		c.Logger.Error("the node could not be reopened, and will try again", "error", err)
	}
	return n, err
}

// part is a strand in the node that opened it.
type part struct {
	*strand.Strand
	node *node.Node
}

// strand returns the strand in the present node or, if that lacks it, the closed one that went before.
func (s *Strand) strand() *part {
	p := s.part.Load()
	present := s.owner.node()
	// Dropping a copy reopens the strand. So do folding, a Forget that is refused at the last moment, and a backup's finding that it has joined again.
	closed := !p.Use() || isClosed(p.Closed())
	if reopened := present != p.node || p.Membership().GetEraseCopy() || closed && !p.Removed(); reopened || closed {
		if next, err := present.StrandByID(p.ID()); err == nil && (reopened || next.Removed()) {
			p = &part{next, present}
			s.part.Store(p)
		}
	}
	return p
}

// outlast runs a long wait, and runs it again if it failed because it was folded, its copy was dropped, or its node was damaged or found that it had joined again.
func (s *Strand) outlast(ctx context.Context, wait func(*part) error) error {
	for {
		p := s.strand()
		err := wait(p)
		if err != nil && isClosed(p.Closed()) && s.strand().Membership().GetJoinedAt() > p.Membership().GetJoinedAt() {
			continue
		}
		if dropped := errors.Is(err, ErrClosed) && p.Transactions().Retired(); dropped && p.node.Reopen(p.Strand) == nil && s.strand().Strand != p.Strand {
			continue
		}
		if errors.Is(err, ErrClosed) && !p.Use() && s.strand() != p {
			continue
		}
		if err == nil || !isClosed(p.node.Damaged()) {
			return err
		}
		over := func() bool { return s.owner.node() != p.node || isClosed(s.owner.closed) }
		if ended := s.owner.replaced.Until(ctx, over); ended != nil || s.strand() == p {
			return cmp.Or(ended, err)
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
