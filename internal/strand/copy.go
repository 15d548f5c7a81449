package strand

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// meteredAllowance is how much of one copy may be fetched on a metered network.
	meteredAllowance = 8 << 20
	// meteredCalls may be in flight there. Replies count as they arrive, so a full pipeline would carry on far past the allowance.
	meteredCalls = 2
)

// copyPages brings the replica up to a voter's, by pages or by the log. Meanwhile it stays readable,
// and the device neither votes nor follows.
func (s *Strand) copyPages(ctx context.Context) error {
	s.exclusive.Lock()
	defer s.exclusive.Unlock()
	if next, _ := role.Next(s.facts()); next != role.Copying {
		return nil
	}
	s.dropRole()
	s.device.Metrics.Copies.Inc()
	if err := s.leaveHistory(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.stopCopy.Store(&cancel)
	go func() {
		_ = s.replica.Advanced().Until(ctx, func() bool { return s.Removed() || s.replica.MustAbandon() }) // either way the copy is over
		cancel()
	}()
	floor, err := s.floorAfterNoCopy(ctx)
	if err != nil {
		return err
	}
	s.copying.Store(new(catchup.Progress))
	defer s.copying.Store(nil)
	err = s.fetch(ctx, catchup.Options{
		Trusted: s.donors, Failed: s.probeSoon, Lag: s.courier.Lag, AtLeast: max(floor, s.lowestAcceptable()),
		Replica: catchingUp{feed.Backlog{Replica: s.replica}, s},
	})
	if err == nil {
		s.local.Copied()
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
	facts := c.strand.facts()
	if !facts.Continuable() || facts.Seated() {
		return 0
	}
	return facts.Replica.Index
}

func (c catchingUp) Installed() error {
	s := c.strand
	if err := s.replica.Replaced(); err != nil {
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
	lowest := s.courier.Voters().GetEpoch()<<council.EpochShift + 1
	if state.Diverged {
		return lowest
	}
	lowest = max(lowest, state.Index, s.local.MustReach(), s.replica.Log().State().GetCommit())
	if state.Roster == nil {
		lowest = max(lowest, s.local.Own.Acknowledged()) // its own redemption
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
	o.Reserve = s.reserveCopy
	turns := semaphore.NewWeighted(meteredCalls)
	o.Call = func(ctx context.Context, peer ids.Device, lane link.Lane, request []byte) ([]byte, error) {
		if s.device.Metered.Load() {
			if err := turns.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer turns.Release(1)
		}
		err := s.device.NetworkChanged.Until(ctx, func() bool {
			return !s.device.Suspended.Load() && (!s.device.Metered.Load() || metered.Load() < meteredAllowance)
		})
		if err != nil {
			return nil, err
		}
		reply, err := s.device.Call(ctx, peer, lane, s.id, &wire.Call{Request: &wire.Call_Pages{Pages: request}, History: s.history()}, nil)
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
