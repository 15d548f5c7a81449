package strand

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A device offers its key for all strands to each of them once. If it offered again whenever the roster lacked the key,
// a recovery that lost a revocation would bring the key back to life.

// keyOffer is the state of that.
type keyOffer struct {
	// key is [Device.KeyForAll].
	key *atomic.Pointer[ed25519.PublicKey]
	// lock keeps an earlier key from overtaking a later one.
	lock    task.LongLock
	running atomic.Bool
}

// keyForAll returns the device's key for all strands, unless it has none or no use for one here, and whether it has offered that.
func (s *Strand) keyForAll() (key ed25519.PublicKey, offered bool) {
	saved := s.offer.key.Load()
	if saved == nil {
		return nil, false
	}
	m, r := s.local.Membership(), s.local.KnownState().Roster
	if m.GetRemoved() || m.GetJoinedAt() == 0 || r != nil && r.Devices.Get(s.local.Device.Self).Host {
		return nil, false
	}
	return *saved, m.GetOfferedKey() == invite.IDOf(*saved)
}

// offerKeySoon leaves a strand alone until it has a leader that knows of such keys.
func (s *Strand) offerKeySoon() {
	if key, offered := s.keyForAll(); key == nil || offered {
		return
	} else if r := s.local.KnownState().Roster; r != nil && r.Level >= level.Ledger {
		s.local.Chore(&s.offer.running, func(ctx context.Context) error { return s.OfferKey(ctx, false) })
	}
}

// OfferKey enrols the device's key for all strands, unless it has none, or has offered it and its user doesn't ask again.
// After a failure that goes on in the background.
func (s *Strand) OfferKey(ctx context.Context, again bool) error {
	if err := s.offer.lock.LockUnless(ctx); err != nil {
		return err
	}
	defer s.offer.lock.Unlock()
	key, offered := s.keyForAll()
	if key == nil || offered && !again {
		return nil
	}
	defer s.local.Changed()
	receipt, refusal := s.Submit(ctx, Request{Op: roster.EnrolKey(s.ID(), s.local.Device.Self, key, true), Harmless: true})
	if refusal == nil {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = s.WaitApplied(brief, receipt.Index) // or the status would say for a moment that the key has ended
	} else if !errors.Is(refusal, failure.InviteInvalid) {
		return refusal
	}
	return cmp.Or(s.local.Remember(func(m *wire.Membership) { m.OfferedKey = invite.IDOf(key) }), refusal)
}

// keyWarning tells of a key for all strands that would not work in this one.
func (s *Strand) keyWarning() string {
	key, offered := s.keyForAll()
	switch r := s.local.KnownState().Roster; {
	case key == nil || r == nil || r.Devices.Get(s.local.Device.Self).Opens(s.ID(), key):
		return ""
	case !offered:
		return "this device's latest recovery key doesn't work in this strand yet, and any earlier one still does. That changes once the strand can commit, with upgraded storage"
	}
	return "this device's recovery key has ended in this strand. Make another with `strandline recovery-key --all`"
}

// keyTagLength is how much of each personal key's id a [Summary] keeps.
const keyTagLength = 6

func (s *Strand) keyTags() string {
	var tags strings.Builder
	if r, err := s.Roster(); err == nil {
		for d := range r.Devices.All() {
			for _, k := range d.PersonalKeys() {
				tags.WriteString(k.Id[:keyTagLength])
			}
		}
	}
	return strings.Clone(tags.String()) // with no room to spare
}

// MayHaveKey reports false if the strand is known never to have had the personal key with an id.
func (s *Strand) MayHaveKey(id string) bool {
	r, err := s.Roster()
	if err != nil {
		return true
	}
	key, _ := r.FindKey(id)
	return key != nil
}

// MayHaveKey implements [Facts].
func (s *Summary) MayHaveKey(id string) bool {
	return !s.hosted || strings.Contains(s.keyTags, id[:keyTagLength])
}
