// Package handle gives callers a node and strands that stay valid while those beneath them close and open again.
//
// It also has the few steps that most operations are made of: a read of the roster, a change of it, and work on the disk.
package handle

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Node outlasts damage to its records. Those can be rebuilt only while nothing uses them, so it closes the node inside it and
// opens another, and each [Strand] moves over to that one.
type Node struct {
	mu        sync.Mutex
	suspended bool // as the application wishes
	syncing   int  // calls of SyncOnce, which keep the node awake
	metered   bool

	replacing sync.RWMutex // taken after mu
	inner     *node.Node
	replaced  task.Signal
	closed    <-chan struct{}
}

// Of holds a node until closed is closed.
func Of(inner *node.Node, closed <-chan struct{}) *Node { return &Node{inner: inner, closed: closed} }

// Inner returns the node inside. It waits while that is being replaced.
func (n *Node) Inner() *node.Node {
	n.replacing.RLock()
	defer n.replacing.RUnlock()
	return n.inner
}

// Mend replaces the node inside whenever it is damaged, until ctx ends.
func (n *Node) Mend(ctx context.Context, reopen func() (*node.Node, error)) {
	defer n.replaced.Broadcast()
	for failures := 0; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-n.Inner().Damaged():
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

// Replaced returns a channel that is closed when the node inside may have changed.
func (n *Node) Replaced() <-chan struct{} { return n.replaced.Next() }

// TempSpace is where imports and restores keep their copies.
func (n *Node) TempSpace() dbfile.TempSpace {
	inner := n.Inner()
	return dbfile.TempSpace{Dir: inner.Pool().TempDir(), Room: inner.Disk().SpareForTemp}
}

// Hold takes a strand that inner has opened.
func (n *Node) Hold(inner *node.Node, s *strand.Strand) *Strand {
	held := &Strand{Owner: n}
	held.part.Store(&Part{s, inner})
	return held
}

// Strands lists the node's strands by name.
func (n *Node) Strands() []*Strand {
	inner := n.Inner()
	return lists.Map(inner.Strands(), func(s *strand.Strand) *Strand { return n.Hold(inner, s) })
}

// Each visits the strands concurrently, since a visit may wait seconds for one that can't be reached.
func Each[T any](n *Node, visit func(*Strand) T) []T {
	strands := n.Strands()
	results := make([]T, len(strands))
	var visits errgroup.Group
	visits.SetLimit(256)
	for i, s := range strands {
		visits.Go(func() error { results[i] = visit(s); return nil })
	}
	_ = visits.Wait() // no visit fails
	return results
}
