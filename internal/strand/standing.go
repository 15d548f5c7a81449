package strand

import (
	"slices"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/wire"
)

// heard acts on what a voter says of this device.
func (s *Strand) heard(_ ids.Device, standing *wire.Standing) {
	if m := s.membership.Load(); !m.GetRemoved() && m.GetJoinedAt() != 0 {
		for _, answer := range s.courier.Vouched() {
			if answer.GetRemovedAt() > m.GetJoinedAt() {
				s.spawn(s.NoteRemoval)
				break
			}
		}
	}
	s.feed.Poke()
	if standing.GetLeading() {
		if state := s.replica.State(); state.Usable() && standing.GetApplied() > 0 {
			s.presence.Reached(standing.GetApplied(), state.Index)
		}
		s.outbox.Retry()
		s.remote.RenewOutlineIfOld()
	}
	v := s.voter.Load()
	switch {
	case v == nil || standing.GetApplied() <= s.replica.State().Index:
	case slices.Contains(standing.GetSeats(), v.seat):
		v.group.Wake()
	default:
		// The group has let this seat go, and so has stopped sending it the entry that says so.
		v.stop(halt{unseated: true})
	}
}
