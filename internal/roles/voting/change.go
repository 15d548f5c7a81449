package voting

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// rivalPause keeps two copies of one device from taking the seat from each other in a tight loop.
const rivalPause = 30 * time.Second

// Inherit finishes a change from two voters to this one alone, when others have proof that it committed. The other
// voter has then left, and would never give this one the vote that it needs to find that out through Raft.
// Nothing commits among two without both, so the entry is in this log. stop must end whatever applies entries.
// The caller holds the role lock.
func (s *Seat) Inherit(stop func()) {
	state, proved := s.Replica.State(), s.Courier.Voters()
	pair := state.Council()
	if len(pair.GetDevices()) != 2 || len(proved.GetDevices()) != 1 || !council.Has(proved, s.Device.Self) ||
		!state.Usable() || !state.Seat(s.Facts().Seat()).GetVoting() || !council.HandsOver(s.ID, pair, proved) {
		return
	}
	stop()
	state = s.Replica.State()
	pending, _ := s.Replica.HandOversAfter(state) // if the log can't be read, the next change of role tries again
	if state.Council() == pair && len(pending) > 0 {
		_ = s.Replica.ApplyLog(pending[0].Index) // a failure damages the replica, which says so
	}
}

func storageSeats(r *roster.Roster) map[ids.Device]uint64 {
	seats := map[ids.Device]uint64{}
	for _, d := range r.Active(func(d roster.Device) bool { return d.Storage }) {
		seats[d.ID] = d.Seat
	}
	return seats
}

// Announcement returns the operation that announces a Raft id for this device, or nil if there is no need.
// The leader then adds that id as a learner, and later lets it vote.
// A seat in doubt is given up only if it is expendable, since only a majority without it can grant another.
func (s *Seat) Announcement(ctx context.Context, expendable bool) ([]byte, error) {
	if f := s.Facts(); f.Replica.Roster.Devices[f.Self].Seat != 0 && f.Seated() && f.LacksSeat() {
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
	// An id that has left the group never returns, so nothing said under it can count again.
	if !facts.Seated() {
		unproven := s.unprovenSeat()
		err := s.Remember(func(m *wire.Membership) {
			m.UnprovenSeat = unproven
			m.TakeSeat(ids.Nonce(), s.Device.Witness.Disk())
			m.SeatIncarnation = facts.Incarnation
		})
		if err != nil {
			return 0, err
		}
	}
	return s.Facts().Seat(), nil
}
