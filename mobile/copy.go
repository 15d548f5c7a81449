package mobile

import (
	"context"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/sql/caps"
)

// JoinWithoutCopy is [Node.Join] for a phone that is to keep no replica. See [Strand.DropCopy].
func (n *Node) JoinWithoutCopy(link, name string) (*Strand, error) {
	return within(n, n.timeout, func(ctx context.Context) (*Strand, error) {
		return n.wrap(n.node.Join(ctx, link, strandline.JoinOptions{As: name, NoCopy: true}))
	})
}

// DropCopy deletes the phone's replica, and keeps its membership and its outbox. From then on transactions, fresh
// reads and Watch run on a storage device, and stale reads fail. It needs the network.
func (s *Strand) DropCopy() error {
	_, err := call(s, func(ctx context.Context) (any, error) { return nil, s.strand.DropCopy(ctx) })
	return err
}

// FetchCopy has a phone that keeps no replica start on one. [Strand.WaitReady] waits for it.
func (s *Strand) FetchCopy() error { return s.node.bounded(s.strand.FetchCopy) }

// KeepViews has a phone with no replica keep some views, whose names are separated by commas, for stale reads.
// They replace any that it kept, and "" keeps none.
func (s *Strand) KeepViews(names string) error {
	_, err := call(s, func(ctx context.Context) (any, error) { return nil, s.strand.KeepViews(ctx, caps.SplitNames(names)...) })
	return err
}
