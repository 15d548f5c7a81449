package voting

import (
	"bytes"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/consensus"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/wire"
)

// A copy of a voter's disk that takes its seat again may have an original which only sleeps. So it claims the seat, and
// from then on the other voters hear no other disk under that Raft id. They also name the claim in what they send,
// since either process may receive that.

// honour records a claim. Once it returns, nothing more from another disk reaches the group under that seat.
func (s *Seat) honour(from ids.Device, claim *wire.Claim) error {
	if claim == nil || from == s.Device.Self || !claim.GetCopied() && s.savedClaim(from) == nil {
		return nil
	}
	err := s.Remember(func(m *wire.Membership) {
		m.Claims = slices.DeleteFunc(m.GetClaims(), func(c *wire.Claim) bool {
			d, _ := ids.DeviceFrom(c.GetDevice())
			return d == from || !s.IsStorage(d)
		})
		m.Claims = append(m.Claims, &wire.Claim{Device: from[:], Seat: claim.GetSeat(), Disk: claim.GetDisk()})
	})
	s.admitting.Lock() // which waits for a message that was let in before
	defer s.admitting.Unlock()
	return err
}

// claimOf returns the claim that this device holds another to, or nil. A learner holds nobody to any: its word counts
// for nothing, and no roll call tells it when a claim has been replaced.
func (s *Seat) claimOf(d ids.Device) *wire.Claim {
	claim := s.savedClaim(d)
	if claim == nil || !s.Replica.State().Seat(s.Membership().GetSeat()).GetVoting() && s.Replica.NextHandOver() == 0 {
		return nil
	}
	return claim
}

// savedClaim returns what a device has claimed, or nil if that seat has left the group.
func (s *Seat) savedClaim(d ids.Device) *wire.Claim {
	for _, c := range s.Membership().GetClaims() {
		if bytes.Equal(c.GetDevice(), d[:]) && s.Replica.State().Seat(c.GetSeat()) != nil {
			return &wire.Claim{Seat: c.GetSeat(), Disk: c.GetDisk()}
		}
	}
	return nil
}

// usurps reports whether a message speaks for a seat that another disk has claimed.
func usurps(m *wire.Peer, claim *wire.Claim) bool {
	if claim == nil || claim.GetDisk() == m.GetStamp().GetDisk() {
		return false
	}
	message := new(raftpb.Message)
	return proto.Unmarshal(m.GetRaft(), message) == nil && message.GetFrom() == claim.GetSeat()
}

var errClaimed = errors.New("a copy of this device's disk has taken its seat")

// isOusted stops the voter, and reports true, if a message says that another disk has its seat.
func (v *voter) isOusted(m *wire.Peer) bool {
	ousted := m.GetClaim().GetSeat() == v.seat && m.GetClaim().GetDisk() != v.disk
	if ousted {
		v.Halt(consensus.Forgetful, errClaimed)
	}
	return ousted
}
