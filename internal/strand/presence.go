package strand

import (
	"context"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/discovery"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)

func (s *Strand) newPresence() *discovery.Presence {
	d := s.device
	return discovery.New(discovery.Options{
		Strand: s.id, Self: d.Self, Network: d.Network, OwnRelays: d.Relays, Now: d.Now, Logger: s.log,
		Introduce: s.courier.Introduce,
		Changed: func(c link.Circle) {
			s.markAt(c)
			if c.Storage {
				d.Storing()
			}
		},
	})
}

// noteRoster passes the roster on to the membership, the network and the transfers in progress.
func (s *Strand) noteRoster() {
	s.noting.Lock()
	defer s.noting.Unlock()
	state, voters := s.replica.State(), s.courier.Voters()
	r := state.Roster
	if r != nil && !state.Diverged && council.Compare(state.Council(), voters) >= 0 {
		me := r.Devices[s.device.Self]
		_ = s.remember(func(m *wire.Membership) { // if this fails, the replica says it again after a restart
			// A device that has joined again may be replaying its earlier removal.
			m.Relays, m.Council, m.Removed = r.Relays, voters, m.GetRemoved() || me.Removed && me.Since > m.GetJoinedAt()
		})
	}
	for _, d := range s.presence.Update(discovery.View{Membership: s.membership.Load(), Voters: voters, Roster: s.knownState().Roster}) {
		s.device.Donor.Drop(s.id, d)
	}
}

// Hint says that a device at these relays may store the strand. It must still prove that it descends from the voters.
func (s *Strand) Hint(device ids.Device, relays []string) { s.presence.Hint(device, relays) }

// MendRelays commits the replacements that the network has found for the strand's listed relays, if this device votes.
func (s *Strand) MendRelays(ctx context.Context) error {
	if s.voter.Load() == nil {
		return nil
	}
	for listed, replacement := range s.presence.Replacements() {
		if _, err := s.Submit(ctx, Request{Op: roster.ReplaceRelay(listed, replacement), Harmless: true}); err != nil {
			return err
		}
	}
	return nil
}
