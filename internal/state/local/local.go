// Package local holds what every part of a device's work in one strand starts from: all that package member
// has, and the replica. It plays no role, and knows none of the parts that do.
package local

import (
	"math"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
)

// Strand is safe for concurrent use.
type Strand struct {
	*member.Strand
	archiving archiving
	Device    *Device
	Replica   *replica.Replica
	Own       OwnCommits

	// mustReach, unless 0, is an index that only a copy can bring the replica to.
	mustReach atomic.Uint64
	grants    grants
}

// Open loads a strand's replica. The caller must close that after cancelling the scope and waiting for it.
func Open(d *Device, id ids.Strand, m *wire.Membership, hooks member.Hooks, dormant *replica.Dormant) (*Strand, error) {
	s := &Strand{Device: d}
	s.Strand = member.Open(&d.Device, id, m, hooks, keeper{s})
	defer s.FreezeOnPanic()
	s.Own.open(s)
	err := s.prepareWithoutCopy(m)
	if err == nil {
		s.Replica, err = replica.Open(replica.Options{
			Strand: id, Disk: d.Disk, Quota: d.Quota, Pool: d.Pool, Memory: d.Memory, Logger: s.Log, KeepLog: s.keepLog, Changed: hooks.Changed, Waiting: s.Detach,
			Panicked: s.Panicked,
			Dormant:  dormant, NewTask: s.NewTask, BeforeTrim: s.saveRecords, Unpin: func(before uint64) { d.Donor.Unpin(id, before) },
		})
	}
	if err != nil {
		s.Cancel(err)
		return nil, err
	}
	s.openArchive()
	return s, nil
}

func (s *Strand) keepLog(state *replica.State) (keep bool, pinned uint64) {
	pinned, isPinned := s.Device.Donor.OldestPin(s.ID)
	if !isPinned {
		pinned = math.MaxUint64
	}
	// A device whose storage has been taken away votes, and may lead, until the others can do without it.
	return state.Roster == nil || state.Roster.Devices.Get(s.Device.Self).Storage || council.Has(state.Council(), s.Device.Self), pinned
}

// prepareWithoutCopy runs before the replica is opened. It finishes the deletion of a copy, which a crash may have cut short.
func (s *Strand) prepareWithoutCopy(m *wire.Membership) error {
	if !m.GetEraseCopy() {
		return nil
	}
	if err := replica.Erase(s.Device.Disk, s.ID); err != nil {
		return err
	}
	m.EraseCopy, m.MeteredBytes = false, 0
	return SaveMembership(s.Device.Disk, s.ID, m)
}
