package node

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/strand"
)

const (
	// neverFolded is how many strands stay open however idle they are. They take about 8 MB.
	neverFolded = 256
	// The others are looked at every foldEvery, and folded once they have been unused for foldAfter of those intervals.
	// One that keeps being written stays open for minutes, since its replica puts its checkpoint off.
	foldEvery, foldAfter = timing.InUse / 3, 3
)

// openSlots returns those whose strands are open, in no order.
func (n *Node) openSlots() (open []*slot) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, s := range n.slots {
		if s.live() != nil {
			open = append(open, s)
		}
	}
	return open
}

// Settle has the open strands begin the checkpoints that they have put off, one after another. It is for measuring those.
func (n *Node) Settle(ctx context.Context) {
	for _, slot := range n.openSlots() {
		if s := slot.live(); s != nil && task.Sleep(ctx, sweepPause) {
			s.Settle()
		}
	}
}

// foldIdleStrands runs for as long as the node has many strands open.
func (n *Node) foldIdleStrands() {
	for len(n.openSlots()) > n.config.keptOpen() && task.Sleep(n.ctx, n.foldingPace()) && n.device.Awake(n.ctx) == nil {
		open, folded := n.openSlots(), 0
		for _, s := range open {
			if len(open)-folded > n.config.keptOpen() && n.foldIfIdle(s) {
				if folded++; folded%32 == 0 {
					task.Sleep(n.ctx, sweepPause)
				}
			}
		}
		collector.StrandsFolded(folded)
	}
}

// foldingPace is quicker while a sweep opens one strand after another. If all were open at once, what is kept of each would lie
// scattered among the rest, and little memory could be given back.
func (n *Node) foldingPace() time.Duration {
	if n.sweeps.Load() > 0 {
		return foldEvery / 10
	}
	return foldEvery
}

func (c *Config) keptOpen() int {
	if c.FoldsAll {
		return 0
	}
	return neverFolded
}

func (n *Node) foldIfIdle(s *slot) bool {
	if !s.moving.TryLock() {
		return false
	}
	defer s.moving.Unlock()
	was := s.life.Load()
	if was.phase != phaseOpen || !was.strand.Lapsed(foldAfter) {
		return false
	}
	summary := was.strand.Summarize()
	n.noteMembership(s, was.strand)
	s.become(life{phase: phaseClosing, summary: summary, closingSince: time.Now()})
	dormant := was.strand.Fold(func(upTo uint64) {
		n.spawn(func() {
			if open, err := n.open(s); err == nil {
				open.Shed(upTo)
			}
		})
	})
	n.noteMembership(s, was.strand)
	s.become(life{phase: phaseClosed, summary: summary, dormant: &dormant})
	s.inbox.shrink()
	return true
}

func (n *Node) noteMembership(s *slot, of *strand.Strand) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s.membership = of.Membership()
}
