package strand

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// rivalPause keeps two copies of one device from taking the seat from each other in a tight loop.
const rivalPause = 30 * time.Second

// inherit finishes a change from two voters to this one alone, when others have proof that it committed. The other
// voter has then left, and would never give this one the vote that it needs to find that out through Raft.
// Nothing commits among two without both, so the entry is in this log.
func (s *Strand) inherit() {
	state, proved := s.replica.State(), s.courier.Voters()
	pair := state.Council()
	if len(pair.GetDevices()) != 2 || len(proved.GetDevices()) != 1 || !council.Has(proved, s.device.Self) ||
		!state.Usable() || !state.Seat(s.facts().Seat()).GetVoting() || !council.HandsOver(s.id, pair, proved) {
		return
	}
	s.dropRole()
	if s.replica.State().Council() == pair {
		_ = s.replica.ApplyLog(s.replica.NextHandOver()) // a failure damages the replica, which says so
	}
}

func storageSeats(r *roster.Roster) map[ids.Device]uint64 {
	seats := map[ids.Device]uint64{}
	for _, d := range r.Active(func(d roster.Device) bool { return d.Storage }) {
		seats[d.ID] = d.Seat
	}
	return seats
}

// takeSeat announces a Raft id. The leader then adds it as a learner, and later lets it vote.
func (s *Strand) takeSeat(ctx context.Context) error {
	if f := s.facts(); f.Replica.Roster.Devices[f.Self].Seat != 0 && f.Seated() && f.LacksSeat() {
		s.log.Warn("another copy of this device has asked for its vote; stop one of them")
		task.Sleep(ctx, rivalPause)
	}
	seat, err := s.chooseSeat()
	if seat == 0 {
		return err
	}
	endorsement := council.Endorse(s.device.Key, s.id, s.replica.State().Config.GetCouncils())
	receipt, err := s.submitter.SubmitOwn(ctx, &wire.Transaction{Op: roster.TakeSeat(seat, endorsement)})
	if err != nil {
		return err
	}
	return s.WaitApplied(ctx, receipt.Index)
}

// chooseSeat returns the id to announce, or 0 if there is no need.
func (s *Strand) chooseSeat() (uint64, error) {
	s.exclusive.Lock()
	defer s.steward.Kick()
	defer s.exclusive.Unlock()
	facts := s.facts()
	if !facts.Replica.Usable() || !facts.LacksSeat() {
		return 0, nil
	}
	// An id that has left the group never returns, so nothing said under it can count again.
	if !facts.Seated() {
		if err := s.remember(func(m *wire.Membership) { m.TakeSeat(ids.Nonce(), s.device.Witness.Disk()) }); err != nil {
			return 0, err
		}
	}
	return s.facts().Seat(), nil
}
