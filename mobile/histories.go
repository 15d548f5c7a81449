package mobile

import (
	"context"

	"github.com/strandline/strandline"
)

// HistoriesJSON saves and compares a frozen history and the recovery that lacks its commits, or lists none.
// It may have to copy the whole strand, so it has its own time limit.
func (s *Strand) HistoriesJSON(timeoutMillis int64) (string, error) {
	return within(s.node, millis(timeoutMillis), func(ctx context.Context) (string, error) { return toJSON(s.strand.Histories(ctx)) })
}

// Choose is an admin's word on which of those goes on, by its name. key is empty, or on another member's device a recovery key.
func (s *Strand) Choose(history, key string) error {
	_, err := call(s, func(ctx context.Context) (struct{}, error) {
		if key != "" {
			return struct{}{}, s.strand.ChooseWithKey(ctx, key, history)
		}
		return struct{}{}, s.strand.Choose(ctx, history)
	})
	return err
}

// JoinOverruling follows the recovery that a link or address is from, though the old storage rejects it.
// Call it only once the user is sure that this storage was stolen.
func (n *Node) JoinOverruling(link string) (*Strand, error) {
	return within(n, n.timeout, func(ctx context.Context) (*Strand, error) {
		return n.wrap(n.node.Join(ctx, link, strandline.JoinOptions{Overrule: true, NoWait: true}))
	})
}
