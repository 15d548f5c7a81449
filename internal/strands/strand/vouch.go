package strand

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Vouch is [voting.Seat.Vouch].
func (s *Strand) Vouch(ctx context.Context) (vouched bool, err error) {
	return s.vouch(ctx, s.seat.Vouch)
}

// VouchFromAfar is [voting.Seat.VouchFromAfar].
func (s *Strand) VouchFromAfar(ctx context.Context) (vouched bool, err error) {
	return s.vouch(ctx, s.seat.VouchFromAfar)
}

func (s *Strand) vouch(ctx context.Context, how func(context.Context) (bool, error)) (vouched bool, err error) {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return false, err
	}
	defer done()
	return how(ctx)
}

// OwnWait reports whether this device can't vote for want of proof of its disk, and whose answers would be proof.
func (s *Strand) OwnWait() (voters []ids.Device, relays []string, waits bool) {
	if !s.seat.Waits() {
		return nil, nil, false
	}
	return s.seat.Awaited(), s.seat.AwaitedRelays(), true
}

// Waiting returns a voter that has restarted and waits for others: this device, or one that a majority lacks.
func (s *Strand) Waiting() (wait courier.Wait, waiting bool) {
	if awaited := s.seat.Awaited(); len(awaited) > 0 {
		return courier.Wait{Voter: s.local.Device.Self, Awaited: awaited}, true
	}
	return s.local.Courier.Waiting()
}

// VotersNumber returns the newest council that the device knows, without its devices. A roll call needs that even once the strand is deleted.
func (s *Strand) VotersNumber() *wire.Council {
	voters := s.local.Courier.Voters()
	return council.Renumbered(voters, voters.GetNumber())
}

// Outlived returns what must outlast the device's copy, if that is erased. A deleted strand's last voters still speak for it.
func (s *Strand) Outlived() council.Outlived {
	outlived, chain := council.Outlived(s.Membership().GetOutlived()), s.local.Replica.State().Config.GetCouncils()
	if s.Deleted() || !slices.ContainsFunc(chain, func(c *wire.Council) bool { return council.Has(c, s.local.Device.Self) }) {
		return outlived
	}
	if voters := s.local.Courier.Voters(); council.Compare(voters, chain[len(chain)-1]) > 0 {
		chain = append(slices.Clip(chain), voters)
	}
	return outlived.With(chain...)
}

// AwaitsOperator is [voting.Seat.AwaitsOperator].
func (s *Strand) AwaitsOperator() bool { return s.seat.AwaitsOperator() }

// IsLostWithItsDisk reports whether this device is the only voter, and knows that only from its own ticket.
func (s *Strand) IsLostWithItsDisk() bool {
	m := s.local.Membership()
	return len(m.GetCopyHolders()) > 0 && m.GetSeat() == 0 && len(s.local.Courier.Voters().GetDevices()) == 1 &&
		council.Has(s.local.Courier.Voters(), s.local.Device.Self) && s.local.Replica.State().Roster == nil
}
