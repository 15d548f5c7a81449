package node

import (
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// dropGivenUp deletes a guest whose history an admin has given up, when the host is invited to another. A host that came after
// the recovery has no way back to the old history, in which it never was, and would take itself for a member already.
// It first saves what it holds.
func (n *Node) dropGivenUp(l invite.Link) error {
	if n.slotOf(l.Strand) == nil {
		return nil
	}
	held, err := n.StrandByID(l.Strand)
	if err != nil {
		return err
	}
	invited, err := join.Invited(l, "", "")
	if err != nil {
		return err
	}
	r, _ := held.Roster() // a host with no copy has nothing in the way
	if r == nil || !r.GivenUp() || !held.Hosted() || held.Admission().History() == council.History(invited.GetCouncil()) {
		return nil
	}
	if len(held.Membership().GetNotices()) > 0 { // it has come from the old history, and goes back by itself
		return nil
	}
	if err := held.Preserve(invited.GetCouncil()); err != nil {
		return err
	}
	return n.Forget(held)
}
