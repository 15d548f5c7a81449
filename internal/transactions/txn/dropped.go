package txn

import (
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/state/member"
)

var errCopyDropped = failure.New(failure.SnapshotExpired, "this device has dropped its copy of the strand, on which the transaction ran: begin again")

// Retired reports whether the device has dropped its copy, so that the strand is opened again with another Manager.
func (m *Manager) Retired() bool { return m.strand.Membership().GetEraseCopy() }

// explainClosing words the end that dropping the copy puts to a transaction, though the node goes on.
func (m *Manager) explainClosing(err error) error {
	if errors.Is(err, member.ErrClosed) && m.Retired() {
		return errCopyDropped
	}
	return err
}
