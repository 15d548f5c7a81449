package mobile

import (
	"context"
	"strings"

	"github.com/strandline/strandline"
)

// HistoriesJSON saves and compares a frozen history and the recovery that lacks its commits, or lists none.
// It may have to copy the whole strand, so it has its own time limit.
func (s *Strand) HistoriesJSON(timeoutMillis int64) (string, error) {
	return within(s.node, millis(timeoutMillis), func(ctx context.Context) (string, error) { return toJSON(s.strand.Histories(ctx)) })
}

// Choose is an admin's word on which of those goes on, by its name. key is empty, or on another member's device a recovery key.
func (s *Strand) Choose(history, key string) error {
	return s.ChooseRemoving(history, key, "", false)
}

// ChooseRemoving is Choose when only the other history has removed some devices. remove has the ids of the members or devices
// that the old history is to remove as it reopens, separated by spaces. readmit lets any others stay.
func (s *Strand) ChooseRemoving(history, key, remove string, readmit bool) error {
	o := strandline.ChooseOptions{RecoveryKey: key, Remove: strings.Fields(remove), Readmit: readmit}
	_, err := call(s, func(ctx context.Context) (struct{}, error) { return struct{}{}, s.strand.ChooseWith(ctx, history, o) })
	return err
}

// JoinOverruling follows the recovery that a link or address is from, though the old storage rejects it.
// Call it only once the user is sure that this storage was stolen.
func (n *Node) JoinOverruling(link string) (*Strand, error) {
	return within(n, n.timeout, func(ctx context.Context) (*Strand, error) {
		return n.wrap(n.node.Join(ctx, link, strandline.JoinOptions{Overrule: true, NoWait: true}))
	})
}
