package strand

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

// meteredAllowance is how much of one copy may be fetched on a metered network.
const meteredAllowance = 8 << 20

// copyPages replaces the replica with a recent one from its peers. Until then the old one stays readable,
// and the device neither votes nor follows.
func (s *Strand) copyPages(ctx context.Context) error {
	s.exclusive.Lock()
	defer s.exclusive.Unlock()
	if !s.needsCopy(s.replica.State()) {
		return nil
	}
	s.dropRole()
	if err := s.keepAbandoned(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = s.replica.Advanced().Until(ctx, s.Removed) // either way the copy is over
		cancel()
	}()
	s.copying.Store(new(catchup.Progress))
	defer s.copying.Store(nil)
	_, err := s.fetch(ctx, s.donors, s.peerDonors, s.lowestAcceptable())
	if err != nil {
		return err
	}
	s.mustCopy.Store(false)
	if err := s.replica.Reload(); err != nil {
		return err
	}
	if s.membership.Load().GetLink() == "" {
		return nil
	}
	// A first copy can't be older than anything that this device has shown.
	return s.remember(func(m *wire.Membership) { m.Link, m.VerifiedDisk = "", s.device.Witness.Disk() })
}

// Repair takes the replica out of service until its pages have been checked against a peer's.
func (s *Strand) Repair() { _ = s.replica.Damage(store.ErrDamaged) }

// lowestAcceptable is the least index that keeps this device's positions from moving backwards.
func (s *Strand) lowestAcceptable() uint64 {
	state := s.replica.State()
	lowest := max(state.Index, s.replica.Log().State().GetCommit(), s.courier.Voters().GetEpoch()<<council.EpochShift, 1)
	if state.Roster == nil {
		lowest = max(lowest, s.acknowledged.Load()) // its own redemption
	}
	return lowest
}

func (s *Strand) fetch(ctx context.Context, trusted, untrusted func() []ids.Device, atLeast uint64) (uint64, error) {
	var metered atomic.Int64
	mark, err := catchup.Fetch(ctx, s.replica.Pages(), catchup.Options{
		Trusted: trusted, Untrusted: untrusted, AtLeast: atLeast,
		Progress: func(p catchup.Progress) { s.copying.Store(&p) },
		Call: func(ctx context.Context, peer ids.Device, request []byte) ([]byte, error) {
			err := s.device.NetworkChanged.Until(ctx, func() bool {
				return !s.device.Suspended.Load() && (!s.device.Metered.Load() || metered.Load() < meteredAllowance)
			})
			if err != nil {
				return nil, err
			}
			reply, err := s.device.Call(ctx, peer, link.Bulk, s.id, &wire.Call{Request: &wire.Call_Pages{Pages: request}})
			if s.device.Metered.Load() {
				metered.Add(int64(len(reply.GetBody())))
			}
			return reply.GetBody(), err
		},
	})
	return mark.Index, err
}

// donors lists the voters, with the leader last since it has other work.
func (s *Strand) donors() []ids.Device {
	voters, leader := s.sources(true), s.courier.Leader()
	if i := slices.Index(voters, leader); i >= 0 {
		voters = append(slices.Delete(voters, i, i+1), leader)
	}
	return voters
}

// peerDonors lists other devices that may spare the relays: this member's own, and those on a direct path.
func (s *Strand) peerDonors() (devices []ids.Device) {
	r := s.replica.State().Roster
	if r == nil {
		return nil
	}
	others := r.Active(func(d roster.Device) bool { return !d.Storage && d.ID != s.device.Self })
	for _, d := range others {
		if d.Member == r.Devices[s.device.Self].Member {
			devices = slices.Insert(devices, 0, d.ID)
		} else if s.device.Network.Path(d.ID).Kind == "direct" {
			devices = append(devices, d.ID)
		}
	}
	return devices
}

// keepAbandoned saves the replica to a file if it holds commits that a recovery went on without.
func (s *Strand) keepAbandoned(ctx context.Context) error {
	known, m := s.courier.Voters(), s.membership.Load()
	head, err := s.replica.Head()
	if err != nil {
		return nil //nolint:nilerr // there is nothing sound to keep
	}
	defer head.Release()
	if known.GetEpoch() == head.Epoch() {
		return nil
	}
	if m.GetCouncil().GetEpoch() != known.GetEpoch() {
		return replica.ErrCopying // where the recovery went on from is still being saved
	}
	path := filepath.Join(s.device.Dir, fmt.Sprintf("abandoned-%s-%d.sqlite", s.id, head.Position))
	if head.Index <= m.GetAdopted() || m.GetAbandonedCopy() == path {
		return nil
	}
	_ = os.Remove(path) // an earlier attempt may have left half of it
	if err := engine.Export(ctx, head, path); err != nil {
		return err
	}
	s.log.Warn("the strand was recovered without some commits that this device holds", "copy", path)
	return s.remember(func(m *wire.Membership) { m.AbandonedCopy = path })
}
