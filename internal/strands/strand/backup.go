package strand

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/backup"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// ReadForBackup is [Strand.Read] for a device whose copy a recovery would take unasked: an admin's, or one that stores the strand.
func (s *Strand) ReadForBackup(ctx context.Context, freshness txn.Freshness) (*localtxn.Reading, error) {
	r, err := s.Read(ctx, freshness)
	if err != nil {
		return nil, err
	}
	if self, members := s.local.Device.Self, r.Snapshot.Roster; !members.Admits(self) || !members.MayRecover(self) && !members.Devices.Get(self).Storage {
		r.Release()
		return nil, failure.New(failure.Forbidden, "a backup holds the strand's secrets, so only an admin's device or a storage device makes one. Any member can make an export")
	} else if members.Deleted { // a recovery from it would end at once, and it might replace one that is of use
		r.Release()
		return nil, roster.ErrDeleted
	}
	return r, nil
}

// WriteBackup sends a reading's whole replica.
func (s *Strand) WriteBackup(ctx context.Context, r *localtxn.Reading, to io.Writer) error {
	return backup.Write(ctx, to, s.ID(), r.Snapshot, s.local.Device.Now())
}

// brief tells a recovery what the device knows beside the backup.
func (h *histories) brief(b *recovery.Backup) {
	if b.Known = h.KnownState().Roster; b.Known != nil {
		b.Member = b.Known.Devices.Get(h.Device.Self).Member
	}
	if b.Member == "" && h.Joined() {
		b.Member = h.Membership().GetMember()
	}
	if b.State.History() == h.History() {
		h.Courier.Adopt(b.State.Council())
	}
}

// serveRemovals answers from an outline as from a replica, and after the device's own removal too. An outline may be older
// than the asker's right, or newer than its end. So a stranger learns whether there is anything to tell, and no more.
func (r *Router) serveRemovals(from ids.Device, call *wire.Call) (*wire.Reply, error) {
	members, isRemoved := r.KnownState().Roster, r.Removed() && r.Joined()
	removals := members.Removals()
	switch err := members.CheckSurveyor(r.ID, from, call.GetWarrant()); {
	case errors.Is(err, failure.Forbidden) && r.Held().Roster == nil: // a copy's refusal stops the recovery by itself
		removals = roster.Removals{Withheld: isRemoved || members.LastRemoval() > call.GetRemovals()}
	case err != nil:
		return nil, err
	case isRemoved:
		self := r.Device.Self.String()
		removals.Devices[self] = max(removals.Devices[self], r.Membership().GetJoinedAt()+1)
	}
	body, err := json.Marshal(removals)
	return &wire.Reply{Body: body}, err
}

// surveyor is the last device that has come with a recovery key's warrant. The network would ration it as a stranger.
type surveyor struct {
	mu     sync.Mutex
	device ids.Device
	errand ids.Strand
	leaves *time.Timer
}

// welcome counts it among the peers until it has been quiet for a while.
func (s *surveyor) welcome(network link.Network, d ids.Device) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaves == nil {
		s.errand = ids.NewStrand()
		s.leaves = time.AfterFunc(timing.Pursuit, func() { network.DropCircle(s.errand) })
	}
	if wasHere := s.leaves.Reset(timing.Pursuit); !wasHere || s.device != d {
		s.device = d
		network.SetCircle(s.errand, link.Circle{Peers: []ids.Device{d}})
	}
}
