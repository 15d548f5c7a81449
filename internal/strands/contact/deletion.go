package contact

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Delete has an admin end the strand, and returns once the device knows that it has. It can be repeated.
func (c *Contact) Delete(ctx context.Context) error {
	if c.Deleted() {
		return nil
	}
	receipt, err := c.Submit(ctx, txn.Request{Op: roster.Delete(), Harmless: true})
	switch {
	case c.Deleted():
		return nil
	case errors.Is(err, failure.Removed) && failure.From(err).Message == roster.ErrDeleted.Error(): // an earlier try has committed
	case txn.Unanswered(ctx, receipt, err):
		return failure.New(failure.UnknownOutcome, "the strand may have been deleted, but no verdict came: %v. It does no harm to try again", err)
	case err != nil:
		return err
	}
	if voters := c.Courier.Voters(); !council.Has(voters, c.Device.Self) {
		_ = c.NoteDeletion(ctx, council.Devices(voters)) // or the voters say it again
		c.Submitter.Outbox.Kick()
	}
	brief, cancel := context.WithTimeout(ctx, timing.Patience) // a voter stays one until a majority has signed
	defer cancel()
	_ = c.Advanced().Until(brief, c.Deleted)
	return nil
}

// HeardOfDeletion takes anyone's answer to a probe, and acts on it if it proves that the strand has been deleted.
// It must come from one of those voters, since a false strand could have had their signatures before they were this one's.
func (c *Contact) HeardOfDeletion(from ids.Device, s *wire.Standing) {
	if s.GetDeletion() == nil || c.Deleted() {
		return
	}
	voters := council.Advance(c.ID, c.Courier.Voters(), s.GetCouncils(), nil)
	if signers := council.ProveDeletion(c.ID, voters, s.GetDeletion()); signers != nil && council.Has(voters, from) {
		c.Courier.Adopt(voters)
		c.Once(&c.notingDeletion, func(ctx context.Context) {
			_ = c.Remember(func(m *wire.Membership) { m.Council = voters }) // so that it can reach them
			_ = c.NoteDeletion(ctx, signers)                                // if this fails, they say it again
			c.Submitter.Outbox.Kick()
		})
	}
}
