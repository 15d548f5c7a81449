package strand

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Councils returns the replica's chain of voters, which is empty without a copy.
func (s *Strand) Councils() []*wire.Council { return s.local.Replica.State().Config.GetCouncils() }

// StandIn is [voting.Seat.StandIn].
func (s *Strand) StandIn(lead time.Duration) { s.seat.StandIn(lead) }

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

// AsGuest describes the strand to its pool. The result is zero if it has none, or has removed this device.
func (s *Strand) AsGuest() pool.Guest { return s.asGuest(func(roster.Device) bool { return true }) }

// asGuest lists only the barred devices that matter.
func (s *Strand) asGuest(matters func(roster.Device) bool) pool.Guest {
	r, err := s.Roster()
	if err != nil || s.Removed() {
		return pool.Guest{}
	}
	id, pooled := r.PoolID()
	if !pooled || r.GivenUp() { // which commits no move
		return pool.Guest{}
	}
	g, voters := pool.Guest{ID: s.ID(), Pool: id, Bytes: s.FileBytes()}, s.Voters()
	for d := range r.Devices.All() {
		switch id := d.ID; {
		case !r.IsPools(id) && matters(d):
			g.Barred = append(g.Barred, id)
		case !r.IsPools(id) || d.Removed:
		case !d.Storage:
			g.Leaving = append(g.Leaving, id)
		case slices.Contains(voters, id):
			g.Voting = append(g.Voting, id)
		default:
			g.Joining = append(g.Joining, id)
		}
	}
	return g
}
