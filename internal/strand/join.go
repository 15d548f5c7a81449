package strand

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/discovery"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/join"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)

func (s *Strand) newJoiner() *join.Joiner {
	return join.New(join.Options{
		Key: s.device.Key, Logger: s.log, Membership: s.membership.Load, Recovered: s.arbiter.Unproven,
		Remember: func(change func(*wire.Membership)) error {
			defer s.outbox.Kick() // writes that were queued meanwhile may go now
			return s.remember(change)
		},
		Submit: func(ctx context.Context, op []byte) (join.Verdict, error) {
			if s.Removed() {
				return join.Verdict{}, local.ErrRemoved
			}
			receipt, err := s.submitter.SubmitOwn(ctx, s.redemption(op))
			return join.Verdict{Judged: receipt.Index != 0, Position: receipt.Position, Results: receipt.Results}, err
		},
		Hopeless: func() bool {
			voters := s.courier.Voters()
			present := slices.DeleteFunc(council.Devices(voters), func(d ids.Device) bool { return s.device.Network.Path(d).Offline })
			return s.device.Suspended.Load() || len(present) < council.Majority(voters)
		},
	})
}

// Joined reports whether the device has been admitted.
func (s *Strand) Joined() bool { return s.membership.Load().GetJoinedAt() != 0 }

// Redeem uses an invitation. See [join.Joiner.Redeem].
func (s *Strand) Redeem(ctx context.Context, l invite.Link, memberName string) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	return s.joiner.Redeem(ctx, l, memberName)
}

// Revisit takes a link to a strand that the device already holds, as a hint of where the strand now is, and asks a quorum
// whether the device is still a member. If it is, the link stays unused. If it has been removed, Revisit redeems the link.
// The caller then starts afresh, which deletes the old replica: a link that doesn't work must not cost the device its last copy.
func (s *Strand) Revisit(ctx context.Context, l invite.Link, memberName string) (isMember bool, err error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return false, err
	}
	defer done()
	invited, err := join.Invited(l, s.Name(), memberName)
	if err != nil {
		return false, err
	}
	if err := s.followLink(ctx, invited); err != nil || !s.Joined() {
		return false, err
	}
	if !s.Removed() {
		// A strand that doesn't know the device has been recovered from before it joined.
		_, err := s.courier.ReadIndex(ctx)
		if !errors.Is(err, failure.Removed) && !errors.Is(err, failure.Forbidden) && !s.Removed() {
			return err == nil, err
		}
		s.NoteRemoval()
	}
	errand := ids.NewStrand()
	s.device.Network.SetCircle(errand, discovery.CircleOf(invited, s.device.Self))
	defer s.device.Network.DropCircle(errand)
	s.courier.Adopt(invited.GetCouncil())
	_, err = s.submitter.SubmitOwn(ctx, s.redemption(roster.Redeem(l, s.device.Key, memberName)))
	return false, err
}

// followLink looks for the strand where a link says that it is. Its voters must still prove their descent.
func (s *Strand) followLink(ctx context.Context, invited *wire.Membership) error {
	if err := s.remember(func(m *wire.Membership) { m.RelayHints = invited.GetRelays() }); err != nil {
		return err
	}
	// An emptied device may be stuck before a recovery that it can't check. It has no more to lose than a newcomer.
	known, voters := s.courier.Voters(), invited.GetCouncil()
	isLaterHistory := council.History(voters) != council.History(known) && council.Compare(voters, known) > 0
	if isLaterHistory && s.Joined() && s.replica.State().Roster == nil {
		if err := s.move(ctx, recovery.Move{From: known, To: voters, Steps: []*wire.Council{voters}}); err != nil {
			return err
		}
	}
	s.noteRoster()
	for _, d := range council.Devices(voters) {
		s.presence.Hint(d, nil)
	}
	return nil
}
