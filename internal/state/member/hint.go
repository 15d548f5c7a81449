package member

import (
	"bytes"
	"context"
	"time"

	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
)

// maySendAhead is false of storage, which is in touch with the voters anyway. Only the want of a majority keeps a halted device from writing.
func (s *Strand) maySendAhead() bool {
	m := s.Membership()
	return !s.Device.TellsUnsent && m.GetSeat() == 0 && !m.Halted() && s.mayWrite()
}

// noteHint saves who leads, for the app's next start. It does so again only a few times in the hint's life.
func (s *Strand) noteHint(hint *wire.LeaderHint) {
	saved := s.Membership().GetLeaderHint()
	same := bytes.Equal(saved.GetLeader(), hint.GetLeader()) && saved.GetTerm() == hint.GetTerm() && saved.GetHistory() == hint.GetHistory()
	if same && time.Unix(hint.GetAt(), 0).Sub(time.Unix(saved.GetAt(), 0)).Abs() < courier.HintLife/4 || !s.maySendAhead() {
		return
	}
	s.Once(&s.hinting, func(context.Context) { s.RememberIfRoom(func(m *wire.Membership) { m.LeaderHint = hint }) })
}
