package strand

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

// meteredAllowance is how much of one copy may be fetched on a metered network.
const meteredAllowance = 8 << 20

// copyPages brings the replica up to a voter's, by pages or by the log. Meanwhile it stays readable,
// and the device neither votes nor follows.
func (s *Strand) copyPages(ctx context.Context) error {
	s.exclusive.Lock()
	defer s.exclusive.Unlock()
	if !s.needsCopy(s.replica.State()) {
		return nil
	}
	s.dropRole()
	s.device.Metrics.copies.Inc()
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
	err := s.fetch(ctx, catchup.Options{
		Trusted: s.donors, Failed: s.probeSoon, Lag: s.courier.Lag, AtLeast: s.lowestAcceptable(), Replica: catchingUp{feed.Backlog{Replica: s.replica}, s},
	})
	if err == nil {
		s.mustCopy.Store(false)
	}
	return err
}

// catchingUp is the replica as package catchup sees it.
type catchingUp struct {
	feed.Backlog
	strand *Strand
}

// Applied offers the log only to a device that would take it from the feed. One with a seat gets it from Raft.
func (c catchingUp) Applied() uint64 {
	s, state := c.strand, c.Replica.State()
	if !state.Usable() || s.courier.Voters().GetEpoch() > state.Epoch() || seatIn(state, s.seat()) != nil {
		return 0
	}
	return state.Index
}

func (c catchingUp) Installed() error {
	s := c.strand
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
	lowest := max(state.Index, s.mustReach.Load(), s.replica.Log().State().GetCommit(), s.courier.Voters().GetEpoch()<<council.EpochShift, 1)
	if state.Roster == nil {
		lowest = max(lowest, s.acknowledged.Load()) // its own redemption
	}
	return lowest
}

// fetch catches up over the bulk lane, and shows its progress.
func (s *Strand) fetch(ctx context.Context, o catchup.Options) error {
	var metered, direct, all atomic.Int64 // bytes of replies
	peers := &peerDonors{strand: s}
	callOwn := sync.OnceFunc(func() { peers.consider(ctx, s.otherOwnDevices()) })
	o.Untrusted, o.Referred = peers.list, func(devices []ids.Device) { peers.consider(ctx, devices) }
	o.Progress = func(p catchup.Progress) {
		p.Direct = uint64(float64(p.Done) * float64(direct.Load()) / float64(max(all.Load(), 1)))
		if s.copying.Store(&p); !p.Waiting && p.Total-p.Done > worthAPeer {
			callOwn()
		}
	}
	o.Reserve = func(bytes int64) error { return s.device.Quota.Reserve(s.id, bytes) }
	o.Call = func(ctx context.Context, peer ids.Device, lane link.Lane, request []byte) ([]byte, error) {
		err := s.device.NetworkChanged.Until(ctx, func() bool {
			return !s.device.Suspended.Load() && (!s.device.Metered.Load() || metered.Load() < meteredAllowance)
		})
		if err != nil {
			return nil, err
		}
		reply, err := s.device.Call(ctx, peer, lane, s.id, &wire.Call{Request: &wire.Call_Pages{Pages: request}}, nil)
		size := int64(len(reply.GetBody()))
		if all.Add(size); s.device.Network.Path(peer).Kind == link.Direct {
			direct.Add(size)
		}
		if s.device.Metered.Load() {
			metered.Add(size)
		}
		return reply.GetBody(), err
	}
	_, err := catchup.Fetch(ctx, s.replica.Pages(), o)
	return err
}

// donors lists the voters, with the leader last since it has other work.
func (s *Strand) donors() []ids.Device {
	voters, leader := s.sources(false), s.courier.Leader()
	if i := slices.Index(voters, leader); i >= 0 {
		voters = append(slices.Delete(voters, i, i+1), leader)
	}
	return voters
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
	// The recovery may have gone on from a deposed leader's log, which is long but lacks the later terms.
	if head.Index <= m.GetAdopted() && head.Term <= cmp.Or(m.GetAdoptedTerm(), head.Term) || m.GetAbandonedCopy() == path {
		return nil
	}
	_ = os.Remove(path) // an earlier attempt may have left half of it
	if err := engine.Export(ctx, head, path); err != nil {
		return err
	}
	s.log.Warn("the strand was recovered without some commits that this device holds", "copy", path)
	return s.remember(func(m *wire.Membership) { m.AbandonedCopy = path })
}
