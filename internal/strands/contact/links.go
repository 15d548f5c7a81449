package contact

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/join"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/council"
)

// NewJoiner returns what redeems links. rename is as in [join.Options], and room as in [Contact.Redeem].
func (c *Contact) NewJoiner(rename func(former string) error, room func() uint32) *join.Joiner {
	return join.New(join.Options{
		Key: c.Device.Key, Logger: c.Log, Membership: c.Membership, Recovered: func() bool { return c.Arbiter.Advice() != "" },
		Remember: func(change func(*wire.Membership)) error {
			defer c.Submitter.Outbox.Kick() // writes that were queued meanwhile may go now
			return c.Remember(change)
		},
		Rename: rename,
		Submit: func(ctx context.Context, op []byte) (join.Verdict, error) {
			if c.Removed() {
				return join.Verdict{}, c.WhyRemoved()
			}
			receipt, err := c.Redeem(ctx, op, room())
			return join.Verdict{Judged: receipt.Index != 0, Position: receipt.Position, Results: receipt.Results}, err
		},
		Hopeless: func() bool {
			voters := c.Courier.Voters()
			present := slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return c.Device.Network.Path(d).Offline })
			return c.Device.Suspended.Load() || len(present) < council.Majority(voters)
		},
	})
}

// Redeem sends a redemption once. Before the invitation is used up, the leader checks that the strand fits in roomPages
// or, if that is 0, that the device needs no copy.
func (c *Contact) Redeem(ctx context.Context, op []byte, roomPages uint32) (txn.Receipt, error) {
	return c.Submitter.SubmitOwn(ctx, &wire.Transaction{Op: op, Clock: c.Device.Now().Unix(), RoomPages: roomPages})
}

// FollowLink looks for the strand where a link says that it is. Its voters must still prove their descent.
func (c *Contact) FollowLink(ctx context.Context, invited *wire.Membership, consent arbiter.Consent) error {
	if err := c.Remember(func(m *wire.Membership) { m.RelayHints = invited.GetRelays() }); err != nil {
		return err
	}
	c.Update()
	for _, d := range council.Devices(invited.GetCouncil()) {
		c.Presence.Hint(d, nil)
	}
	if council.History(invited.GetCouncil()) != c.History() {
		c.LookUp() // the link's voters may have been replaced
	}
	return c.Arbiter.Follow(ctx, invited.GetCouncil(), consent)
}
