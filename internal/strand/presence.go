package strand

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	lookUpTime  = 3 * time.Second
	lookUpPause = 2 * time.Second
	// maxHints bounds the relays and devices that rendezvous may add to those in the roster.
	maxHints = 64
)

// presence is what the network has been told about the strand.
type presence struct {
	// Found at relays, and used until the roster has caught up. Guarded by Strand.mu.
	hintedRelays []string
	hintedPeers  []ids.Device

	// These belong to the steward.
	circle    link.Circle
	roster    *roster.Roster
	published map[[32]byte]bool
}

// CircleOf is the part of the network that a strand uses, as far as its membership alone tells.
func CircleOf(m *wire.Membership, self ids.Device) link.Circle {
	return link.Circle{Relays: m.GetRelays(), Peers: council.Devices(m.GetCouncil()), Storage: council.Has(m.GetCouncil(), self)}
}

// noteRoster passes the roster on to the membership and the network.
func (s *Strand) noteRoster() {
	s.noting.Lock()
	defer s.noting.Unlock()
	state := s.replica.State()
	r, voters := state.Roster, s.courier.Voters()
	if r != nil && !state.Diverged && council.Compare(state.Council(), voters) >= 0 {
		me := r.Devices[s.device.Self]
		_ = s.remember(func(m *wire.Membership) { // if this fails, the replica says it again after a restart
			// A device that has joined again may be replaying its earlier removal.
			m.Relays, m.Council, m.Removed = r.Relays, voters, m.GetRemoved() || me.Removed && me.Since > m.GetJoinedAt()
		})
	}
	circle := s.wantedCircle(r, voters)
	if old := s.circle; circle.Storage != old.Storage || !slices.Equal(circle.Relays, old.Relays) || !slices.Equal(circle.Peers, old.Peers) {
		s.circle = circle
		s.device.Network.SetCircle(s.id, circle)
		s.markAt(circle)
	}
	if r != nil && r != s.roster {
		s.cutOff(s.roster, r)
		s.roster = r
		s.publish(r)
	}
}

func (s *Strand) wantedCircle(r *roster.Roster, voters *wire.Council) link.Circle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r != s.roster {
		s.hintedRelays, s.hintedPeers = nil, nil
	}
	circle := link.Circle{Relays: s.membership.Load().GetRelays(), Peers: append(council.Devices(voters), s.hintedPeers...)}
	if len(s.hintedRelays) > 0 {
		circle.Relays = s.hintedRelays
	}
	if r != nil && !s.Removed() {
		circle.Peers = slices.Grow(circle.Peers, len(r.Devices))
		for id, d := range r.Devices {
			if !d.Removed {
				circle.Peers = append(circle.Peers, id)
			}
		}
		circle.Storage = r.Devices[s.device.Self].Storage
	}
	slices.SortFunc(circle.Peers, ids.Device.Compare)
	circle.Peers = slices.DeleteFunc(slices.Compact(circle.Peers), func(d ids.Device) bool { return d == s.device.Self })
	return circle
}

// cutOff ends the transfers to devices that have just been removed.
func (s *Strand) cutOff(before, now *roster.Roster) {
	for id, d := range now.Devices {
		if d.Removed && before != nil && !before.Devices[id].Removed {
			s.device.Donor.Drop(s.id, id)
		}
	}
}

// publish files a storage member's whereabouts under each secret by which a member or an invited device may look.
func (s *Strand) publish(r *roster.Roster) {
	secrets := map[[32]byte]bool{}
	if r.Devices[s.device.Self].Storage && !s.Removed() {
		for _, key := range r.DiscoveryKeys {
			secrets[key] = true
		}
		for _, invitation := range r.Invitations {
			if invitation.Expires.After(s.device.Now()) {
				secrets[invitation.Secret] = true
			}
		}
	}
	maps.DeleteFunc(s.published, func(secret [32]byte, _ bool) bool { return secrets[secret] })
	s.unpublish()
	record := wire.Marshal(&wire.Whereabouts{Relays: r.Relays})
	for secret := range secrets {
		s.device.Network.Publish(secret, r.Relays, record)
	}
	s.published = secrets
}

func (s *Strand) unpublish() {
	for secret := range s.published {
		s.device.Network.Publish(secret, nil, nil)
	}
}

func (s *Strand) withdraw() {
	s.unpublish()
	s.device.Network.DropCircle(s.id)
	s.markAt(link.Circle{})
}

// lookUp asks the relays who stores the strand now, when too few of the known voters answer.
func (s *Strand) lookUp() {
	if !s.chores.lookUp.CompareAndSwap(false, true) {
		return
	}
	s.spawn(func() {
		defer s.chores.lookUp.Store(false)
		m := s.membership.Load()
		var secrets [][32]byte
		if r := s.replica.State().Roster; r != nil {
			secrets = r.DiscoveryKeysOf(s.device.Self)
		} else if l, err := invite.Parse(m.GetLink()); err == nil {
			secrets = append(secrets, l.Secret())
		}
		for _, secret := range secrets {
			ctx, cancel := context.WithTimeout(s.ctx, lookUpTime)
			if err := s.device.Network.Lookup(ctx, secret, m.GetRelays(), s.found); err != nil {
				s.log.Debug("rendezvous failed", "error", err)
			}
			cancel()
		}
		task.Sleep(s.ctx, lookUpPause)
	})
}

// found follows a rendezvous record.
func (s *Strand) found(publisher ids.Device, record []byte) {
	if where := new(wire.Whereabouts); wire.Unmarshal(record, where) == nil {
		s.Hint(publisher, where.GetRelays())
	}
}

// Hint says that a device at these relays may store the strand. It must still prove that it descends from the voters.
func (s *Strand) Hint(publisher ids.Device, relays []string) {
	if publisher == s.device.Self || len(relays) > maxHints {
		return
	}
	s.mu.Lock()
	if !slices.Contains(s.hintedPeers, publisher) {
		s.hintedPeers = append(s.hintedPeers[max(len(s.hintedPeers)-maxHints, 0):], publisher)
	}
	// The known relays stay, in case the record lies.
	known := s.membership.Load().GetRelays()
	s.hintedRelays = append(slices.Clone(known), slices.DeleteFunc(slices.Clone(relays), func(a string) bool { return slices.Contains(known, a) })...)
	s.mu.Unlock()
	s.steward.Kick()
	s.courier.Introduce(publisher)
}
