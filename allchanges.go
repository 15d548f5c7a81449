package strandline

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// StrandCommit is a commit of one of a node's strands, or the error that has ended that strand's feed.
type StrandCommit struct {
	Strand string
	Commit
	Err error
}

// Changes is [Strand.Changes] for all the node's strands that keep a history, or come to, until ctx ends.
// after has the cursors, by the strands' names. A strand that has one is followed in any case, so that no gap goes untold.
func (n *Node) Changes(ctx context.Context, after map[string]Position) iter.Seq[StrandCommit] {
	return func(yield func(StrandCommit) bool) {
		var feeds sync.WaitGroup
		defer feeds.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		commits, followed := make(chan StrandCommit), map[string]bool{}
		follow := func(s *Strand, cursor Position) {
			followed[s.ID()] = true
			feeds.Go(func() { s.sendChanges(ctx, cursor, commits) })
		}
		feeds.Go(func() { n.node().AskForChangelogs(ctx) })
		for name, cursor := range after {
			if s, err := n.Strand(name); err != nil && !yield(StrandCommit{Strand: name, Err: err}) {
				return
			} else if err == nil && cursor != 0 && !followed[s.ID()] {
				follow(s, cursor)
			}
		}
		for look := time.NewTimer(0); ; {
			select {
			case <-look.C:
				for _, s := range n.changelogsBesides(followed) {
					follow(s, after[s.Name()])
				}
				look.Reset(timing.Answer)
			case commit := <-commits:
				if !yield(commit) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// changelogsBesides returns the strands that keep a history, but for those with some ids. It leaves the others folded.
func (n *Node) changelogsBesides(known map[string]bool) (strands []*Strand) {
	for _, id := range n.node().MayKeepChangelog() {
		if known[id.String()] {
			continue
		}
		if s, err := n.Strand(id.String()); err == nil && s.strand().ID() == id && s.strand().KeepsChangelog() {
			strands = append(strands, s)
		}
	}
	return strands
}

func (s *Strand) sendChanges(ctx context.Context, after Position, to chan<- StrandCommit) {
	for commit, err := range s.Changes(ctx, after) {
		select {
		case to <- StrandCommit{s.Name(), commit, err}:
		case <-ctx.Done():
			return
		}
	}
}
