package node

import (
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/invite"
)

// dropGivenUp deletes a guest whose history an admin has given up, when the host is invited to another. A host that came after
// the recovery has no way back to the old history, in which it never was, and would take itself for a member already.
// It first saves what it holds.
func (h *Host) dropGivenUp(l invite.Link) error {
	if h.slotOf(l.Strand) == nil {
		return nil
	}
	held, err := h.StrandByID(l.Strand)
	if err != nil {
		return err
	}
	invited, err := join.Invited(l, "", "")
	if err != nil {
		return err
	}
	if !held.Orphaned() || held.Admission().History() == council.History(invited.GetCouncil()) {
		return nil
	}
	if err := held.Preserve(invited.GetCouncil()); err != nil {
		return err
	}
	return h.Forget(held)
}

// evictOrphan first saves what it holds, which may be the only record of the recovered history's commits.
func (h *Host) evictOrphan(s *strand.Strand) error {
	if err := s.Preserve(new(wire.Council)); err != nil { // of the first history, which no recovered one is
		return err
	}
	return h.barAndForget(s, erasure{next: forgotten})
}
