package strand

import (
	"context"

	"github.com/strandline/strandline/internal/network/wire"
)

// Councils returns the replica's chain of voters, which is empty without a copy.
func (s *Strand) Councils() []*wire.Council { return s.local.Replica.State().Config.GetCouncils() }

// Refresh returns once [Strand.Roster] is as current as a fresh read.
func (s *Strand) Refresh(ctx context.Context) error {
	if s.KeepsNoCopy() {
		return s.RenewOutline(ctx)
	}
	reading, err := s.Read(ctx, Fresh)
	if err == nil {
		reading.Release()
	}
	return err
}

// Until waits for something about the replica or the membership to hold. It asks nobody.
func (s *Strand) Until(ctx context.Context, holds func() bool) error {
	return s.local.Advanced().Until(ctx, holds)
}
