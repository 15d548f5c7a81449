package voting

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

// A copy of a voter's disk that takes its seat again may have an original which only sleeps. So it claims the seat, and
// from then on the others hear no other disk under that Raft id. Every message between them carries the claims that its
// sender knows. That tells the original, and those who were in no roll call: a learner, or a voter that joins later.

// claims returns those that this device honours.
func (s *Seat) claims() wire.Claims { return s.Membership().GetClaims() }

// liveClaims returns those of them whose seats are still in the group.
func (s *Seat) liveClaims() (live wire.Claims) {
	for _, claim := range s.claims() {
		if s.Replica.State().Seat(claim.GetSeat()) != nil {
			live = append(live, claim)
		}
	}
	return live
}

// learn saves the claims that are news to this device.
func (s *Seat) learn(claims ...*wire.Claim) error {
	if !slices.ContainsFunc(claims, s.claims().Lack) {
		return nil
	}
	return s.Remember(func(m *wire.Membership) { m.Claims = wire.Claims(m.GetClaims()).With(claims...) })
}

// honour records the claim of a roll call. Once it returns, nothing more from another disk reaches the group under that seat.
func (s *Seat) honour(claim *wire.Claim) error {
	if claim == nil {
		return nil
	}
	if err := s.learn(claim); err != nil {
		return err
	}
	s.admitting.Lock() // which waits for a message that was let in before
	defer s.admitting.Unlock()
	if s.claims().Oust(claim.GetSeat(), claim.GetDisk()) {
		return failure.New(failure.Conflict, "another copy of the device has just claimed its seat")
	}
	return nil
}

// usurps reports whether a message speaks for a seat that another disk has claimed.
func usurps(m *wire.Peer, claims wire.Claims) bool {
	message := new(raftpb.Message)
	return len(claims) > 0 && proto.Unmarshal(m.GetRaft(), message) == nil && claims.Oust(message.GetFrom(), m.GetStamp().GetDisk())
}

var errClaimed = errors.New("a copy of this device's disk has taken its seat")

// isSuperseded reports whether the latest claim on this device's seat is that of a disk which it doesn't descend from.
// That disk may have made promises which this one knows nothing of.
func (s *Seat) isSuperseded(m *wire.Membership) bool {
	claim := s.claims().On(m.GetSeat())
	return claim != nil && claim.GetDisk() != m.GetSeatDisk() && s.Device.Witness.FateOf(claim.GetDisk()).Change == store.Replaced
}
