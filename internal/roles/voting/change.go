package voting

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// rivalPause keeps two copies of one device from taking the seat from each other in a tight loop.
const rivalPause = 30 * time.Second

// Inherit finishes a change between one voter and two, where that is known to have committed and an election must not
// be left to find it out. stop must end whatever applies entries. The caller holds the role lock.
func (s *Seat) Inherit(stop func()) {
	state := s.Replica.State()
	voters := state.Council()
	if !state.Usable() || !state.Seat(s.Facts().Seat()).GetVoting() || (!s.isLeftAlone(voters) && !s.hasLetSecondIn(state)) {
		return
	}
	stop()
	state = s.Replica.State()
	pending, _ := s.Replica.HandOversAfter(state) // if the log can't be read, the next change of role tries again
	if state.Council() == voters && len(pending) > 0 {
		_ = s.Replica.ApplyLog(pending[0].Index) // a failure damages the replica, which says so
	}
}

// isLeftAlone reports whether others have proof that this device has become the only voter of a pair. The other has then
// left, and would never give it a vote. Nothing commits among two without both, so the entry is in this log.
func (s *Seat) isLeftAlone(pair *wire.Council) bool {
	proved := s.Courier.Voters()
	return len(pair.GetDevices()) == 2 && len(proved.GetDevices()) == 1 && council.Has(proved, s.Device.Self) && council.HandsOver(s.ID, pair, proved)
}

// hasLetSecondIn reports whether an only voter that is about to start has another's promotion on its disk, which is all that
// a commit takes. If it elected itself first, it could use a term in which its clone and the second voter have committed.
func (s *Seat) hasLetSecondIn(state *replica.State) bool {
	if len(state.Council().GetDevices()) != 1 || s.Occupied() {
		return false
	}
	pending, _ := s.Replica.HandOversAfter(state) // if the log can't be read, the group won't open either
	return len(pending) > 0 && s.Replica.Log().Sync() == nil
}

// tellOfLeaving answers a Raft message to a device that has no seat. The sender may hold its removal, and need its vote
// for want of knowing that this has committed.
func (s *Seat) tellOfLeaving(to ids.Device) {
	state := s.Replica.State()
	if !state.Usable() || council.Has(state.Council(), s.Device.Self) {
		return
	}
	m := &wire.Peer{Stamp: s.Device.Witness.Stamp(), Applied: state.Index, Checksum: uint64(state.Checksum), LeftTerm: state.Term}
	s.Send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: m}})
}

// hearOfLeaving has a voter with no leader apply the sender's removal, if the sender has. An entry with the same index and
// term is the same entry, after the same ones. The sender still votes as far as this device knows, and is trusted no further than that.
func (v *voter) hearOfLeaving(from ids.Device, m *wire.Peer) {
	if m.GetLeftTerm() == 0 {
		return
	}
	state := v.Replica.State()
	term, err := v.Replica.Log().Term(m.GetApplied())
	if err != nil || term != m.GetLeftTerm() || !council.Has(state.Council(), from) || !v.group.Status().Leader.IsZero() {
		return
	}
	pending, _ := v.Replica.HandOversAfter(state) // if the log can't be read, the next election tries again
	if len(pending) > 0 && pending[0].Index <= m.GetApplied() && !council.Has(pending[0].Voters, from) {
		v.stop(halt{committed: pending[0].Index})
	}
}

func storageSeats(r *roster.Roster) map[ids.Device]uint64 {
	seats := map[ids.Device]uint64{}
	for d := range r.Devices.All() {
		if d.Storage && !d.Removed {
			seats[d.ID] = d.Seat
		}
	}
	return seats
}

// Announcement returns the operation that announces a Raft id for this device, or nil if there is no need.
// The leader then adds that id as a learner, and later lets it vote.
// A seat in doubt is given up only if it is expendable, since only a majority without it can grant another.
func (s *Seat) Announcement(ctx context.Context, expendable bool) ([]byte, error) {
	f := s.Facts()
	if announced := f.Replica.Roster.Devices.Get(f.Self).Seat; announced != 0 && announced != s.forsaken.Load() && f.Seated() && f.LacksSeat() {
		s.Log.Warn("another copy of this device has asked for its vote; stop one of them")
		task.Sleep(ctx, rivalPause)
	}
	seat, err := s.chooseSeat(expendable)
	if seat == 0 {
		return nil, err
	}
	return roster.TakeSeat(seat, council.Endorse(s.Device.Key, s.ID, s.Replica.State().Config.GetCouncils())), nil
}

// chooseSeat returns the id to announce, or 0 if there is no need.
func (s *Seat) chooseSeat(expendable bool) (uint64, error) {
	s.roleLock.Lock()
	defer s.Changed()
	defer s.roleLock.Unlock()
	facts := s.Facts()
	if !facts.Replica.Usable() || !facts.LacksSeat() {
		return 0, nil
	}
	inDoubt := !facts.Seated() && facts.Replica.Seat(facts.Membership.GetSeat()) != nil
	if inDoubt && !expendable { // the doubt has arisen since the caller looked
		return 0, nil
	}
	// An id that has left the group never returns, so nothing said under it can count again. If this one's removal
	// is already on its way, the leader won't add it again, and the device comes back here for another.
	if !facts.Seated() {
		unproven := s.unprovenSeat()
		err := s.Remember(func(m *wire.Membership) {
			if m.UnprovenSeat = unproven; unproven != 0 && unproven == m.GetSeat() {
				m.Unproven = new(wire.Membership)
				m.Unproven.CopySeat(m)
			}
			m.TakeSeat(ids.Nonce(), s.Device.Witness.Disk())
			m.SeatIncarnation = facts.Incarnation
		})
		if err != nil {
			return 0, err
		}
	}
	return s.Facts().Seat(), nil
}
