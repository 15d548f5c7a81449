package strand

import (
	"context"

	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// owesAlias reports whether the strand would give this device back another name than the one that it uses.
func (s *steward) owesAlias() bool {
	m := s.Membership()
	if s.aliased.Load() || m.GetRemoved() || m.GetJoinedAt() == 0 {
		return false
	}
	if r := s.KnownState().Roster; r != nil {
		return r.NameOn(s.Device.Self) != m.GetName()
	}
	l, err := invite.Parse(m.GetLink()) // the first copy may take long
	return err == nil && l.Name != m.GetName()
}

func (s *steward) recordAlias(ctx context.Context) error {
	_, err := s.submitter.Submit(ctx, Request{Op: roster.SetAlias(s.Membership().GetName()), Harmless: true})
	s.aliased.Store(err == nil)
	return err
}
