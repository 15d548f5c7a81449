package voting

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A voter that takes its seat again may be a clone, whose original only sleeps and will find nothing amiss on its own
// machine. So it claims the seat, and from then on the others hear no other holder under that Raft id. Every message, call
// and answer between them carries the claims that its sender knows. That stops the original, which would otherwise count
// its clone's votes. It also teaches those who were in no roll call, or have forgotten it: a joiner, or a voter that was rolled back.

// claims returns those that this device honours.
func (s *Seat) claims() wire.Claims { return s.Membership().GetClaims() }

// seatIsGone reports whether a claim's seat is known to have left the group. A seat that the replica lacks may be one
// that it has yet to see added, and a reader must still hear from this voter that the seat's original is ousted.
func (s *Seat) seatIsGone(claim *wire.Claim) bool {
	state := s.Replica.State()
	return state.Index >= claim.GetSeatedAt() && state.Seat(claim.GetSeat()) == nil
}

// liveClaims returns the claims that this device honours, but for those whose seats are gone.
func (s *Seat) liveClaims() wire.Claims {
	claims := s.claims()
	if !slices.ContainsFunc(claims, s.seatIsGone) { // as for nearly every message
		return claims
	}
	return slices.DeleteFunc(slices.Clone(claims), s.seatIsGone)
}

// showClaims answers a message that was dropped because its sender and this device know different claims.
func (s *Seat) showClaims(to ids.Device) {
	m := &wire.Peer{Stamp: s.Device.Witness.Stamp()}
	s.gossip.tell(s.liveClaims(), to, m)
	m.Claims = s.claims()
	s.Send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: m}})
}

// learn saves the claims that are news to this device. It doesn't wait for a disk that is full or hung.
func (s *Seat) learn(ctx context.Context, claims wire.Claims) error {
	if !s.lacks(claims) {
		return nil
	}
	return s.RememberWithin(ctx, func(m *wire.Membership) { m.Claims = wire.Claims(m.GetClaims()).With(claims...).Trimmed(s.seatIsGone) })
}

func (s *Seat) lacks(claims wire.Claims) bool { return slices.ContainsFunc(claims, s.claims().Lack) }

// learnInPassing is learn for a message that others wait behind, and that will be sent again if it is dropped.
func (s *Seat) learnInPassing(claims wire.Claims) error {
	if !s.lacks(claims) {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.Context(), timing.FirstRetry)
	defer cancel()
	return s.learn(ctx, claims)
}

// honour saves the claims of a roll call. Once it returns, nothing more reaches the group from a holder that they oust.
func (s *Seat) honour(ctx context.Context, claims wire.Claims) error {
	if err := s.learn(ctx, claims); err != nil {
		return err
	}
	s.admitting.Lock() // which waits for a message that was let in before
	defer s.admitting.Unlock()
	return nil
}

// stake makes this device's next claim on its seat. It is saved before anybody hears of it, so the disk knows its own from a clone's.
func (s *Seat) stake(ctx context.Context, seat, disk uint64) (*wire.Claim, error) {
	claim := &wire.Claim{
		Seat: seat, Disk: disk, Incarnation: s.Device.Witness.Incarnation(),
		Number: s.claims().On(seat).GetNumber() + 1, SeatedAt: s.Replica.State().Index,
	}
	return claim, s.RememberWithin(ctx, func(m *wire.Membership) {
		if m.GetSeat() == seat {
			m.Claims, m.ClaimedAs = wire.Claims(m.GetClaims()).With(claim).Trimmed(s.seatIsGone), claim.GetIncarnation()
			m.SeatIncarnation = ids.Nonce() // or a seal could let it speak under this claim, which may yet lose
		}
	})
}

// hasWonClaim reports whether a roll call has carried a claim of this very holder's from an earlier try, and all have saved it.
// Another would oust nobody else, and a disk that was too slow for that try would be too slow for each.
func (s *Seat) hasWonClaim(answers roll, seat, disk uint64) bool {
	claim := s.claims().On(seat)
	isOwn := claim != nil && claim.GetDisk() == disk && claim.GetIncarnation() == s.Device.Witness.Incarnation()
	return isOwn && !s.isSuperseded(s.Membership()) && answers.honour(claim)
}

// usurps reports whether a message speaks for a seat that another holder has claimed.
func usurps(m *wire.Peer, claims wire.Claims) bool {
	return len(claims) > 0 && claims.Oust(consensus.Sender(m), m.GetStamp())
}

var errClaimed = errors.New("a copy of this device's disk has taken its seat")

// isSuperseded reports whether the latest claim on this device's seat is that of a disk which it doesn't descend from.
// That disk may have made promises which this one knows nothing of.
func (s *Seat) isSuperseded(m *wire.Membership) bool {
	claim := wire.Claims(m.GetClaims()).On(m.GetSeat())
	switch {
	case claim == nil:
		return false
	case claim.GetIncarnation() != m.GetClaimedAs():
		return true
	default:
		return claim.GetDisk() != m.GetSeatDisk() && s.Device.Witness.FateOf(claim.GetDisk()).Change == store.Replaced
	}
}
