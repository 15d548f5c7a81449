package node

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

// Succeed holds a strand that the device has never joined, with a recovery key's link, while adopt makes the device its admin.
// If that fails, nothing stays. After a crash the device is left joining with the key, and Succeed can be repeated.
func (n *Node) Succeed(ctx context.Context, l invite.Link, adopt func(*strand.Strand) error) error {
	m, err := join.Invited(l, "", "")
	if err != nil {
		return err
	}
	unlock, err := n.joinLocks.lock(ctx, l.Strand)
	if err != nil {
		return err
	}
	defer unlock()
	n.recall(l.Strand)
	if held, err := n.StrandByID(l.Strand); err == nil && held.Admission().Joined() {
		return failure.New(failure.Invalid, "this device already holds that strand, as %q: give that name", held.Name())
	} else if err != nil && (!validName(l.Name) || n.isTaken(l.Name)) {
		return failure.New(failure.Invalid, "%q can't name the strand on this device: use up to 64 letters, digits, '.', '_' and '-', and no name that is taken", l.Name)
	}
	s, _, giveUp, err := n.invited(joining{link: l}, m)
	if err != nil {
		return err
	}
	defer n.settleName(l.Strand)
	defer s.Admission().HoldLink()()
	if err = adopt(s); err != nil && !s.Admission().Joined() {
		giveUp()
	} else {
		n.fileTicketsNow()
	}
	return err
}
