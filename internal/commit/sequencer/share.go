package sequencer

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
)

// A member may add no more to the strand's file than is then left for the others, so nobody but an admin can fill it.
// Pages that were freed are anyone's to use.

// overdraftShare is the part of a whole strand that a member's verdicts may still take once it has had its share.
const overdraftShare = 128

// shareOf returns the row that counts what a member has added, or nil for an admin.
func (m *memory) shareOf(member string, allowed caps.Set) (*session, error) {
	if member == "" || allowed.Has(caps.Admin) {
		return nil, nil //nolint:nilnil // no share is not an error
	}
	return m.load(sessionName{member: member})
}

// maxPages returns the size to which the owner of a share may bring the strand.
func (m *memory) maxPages(share *session) uint32 {
	if share == nil {
		return Budget.MaxPages
	}
	size := m.writer.Size()
	return size + (Budget.MaxPages-min(size+share.GetGrown(), Budget.MaxPages))/2
}

// charge counts against a share the pages added since the strand had a size.
func (m *memory) charge(share *session, before uint32) {
	size := m.writer.Size()
	switch {
	case share == nil || size <= before:
		return
	case before+share.GetGrown() < Budget.MaxPages:
		share.Grown += size - before
	default:
		share.Overdrawn += size - before
	}
	m.markDirty(share)
}

// roomForVerdict refuses a member whose verdicts alone would go on filling the strand.
func (m *memory) roomForVerdict(share *session) error {
	if share == nil || share.GetOverdrawn() <= Budget.MaxPages/overdraftShare || m.writer.FreePages() > 0 {
		return nil
	}
	return failure.New(failure.TooLarge, "this member has used up its share of the strand's size: another must delete something to make room")
}
