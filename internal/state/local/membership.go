package local

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// SaveMembership durably records a strand that isn't open.
func SaveMembership(disk *store.Store, id ids.Strand, m *wire.Membership) error {
	batch := disk.NewBatch()
	PutMembership(batch, id, m)
	return batch.Commit(true)
}

// PutMembership is SaveMembership as part of a batch.
func PutMembership(batch *store.Batch, id ids.Strand, m *wire.Membership) {
	batch.Set(member.MembershipKey(id), wire.Marshal(m))
}

// JoinedAgain returns the device's entry in the roster, if that is of a later membership than the one that it has recorded.
// Its folder has then been restored from before it was removed.
func (s *Strand) JoinedAgain() (me roster.Device, ok bool) {
	m := s.Membership()
	r := s.rosterOf(m)
	if r == nil || m.GetJoinedAt() == 0 {
		return me, false
	}
	me = r.Devices.Get(s.Device.Self)
	return me, !me.Removed && me.Since > m.GetJoinedAt()
}

// rosterOf returns the roster of a membership's own history, or nil if the device has yet to learn it.
func (s *Strand) rosterOf(m *wire.Membership) *roster.Roster {
	history, state := council.History(m.GetCouncil()), s.Replica.State()
	switch {
	case m.GetNoCopy():
		return s.OutlineOf(history)
	case state.Usable() && s.Verified() && state.History() == history:
		return state.Roster
	}
	return nil
}

// keeper is the [member.Keeper] of a device that has a replica, even an empty one.
type keeper struct{ *Strand }

func (s keeper) Held() member.Held {
	state := s.Replica.State()
	return member.Held{Index: state.Index, Position: state.Position, Roster: state.Roster, Usable: state.Usable(), Astray: state.Diverged}
}

func (s keeper) Advanced() *task.Signal { return s.Replica.Advanced() }

func (s keeper) Vouch(index uint64) (history uint64, checksum *uint64) {
	history = s.Replica.State().History()
	if sum, known := s.Replica.ChecksumAt(index); known {
		checksum = new(uint64(sum))
	}
	return history, checksum
}

// Amend records when the folder turned out to be a copy, so that the user is warned of queued writes that it may lack.
// With a redemption it saves its index. A first copy that reaches that is no older than anything that this disk has shown.
func (s keeper) Amend(before, next *wire.Membership) {
	if before.GetJoinedAt() == 0 && next.GetJoinedAt() != 0 && next.GetLink() != "" && !next.GetNoCopy() {
		next.Acknowledged, next.VerifiedDisk = s.Own.Acknowledged(), s.Device.Witness.Disk()
	}
	next.SavedDisk = 0
	if next.GetNoCopy() {
		next.SavedDisk = s.Device.Witness.Disk()
	}
	copied := func(was, is uint64) bool {
		return was != 0 && was != is && s.Device.Witness.FateOf(was).Change >= store.Copied
	}
	if copied(before.GetVerifiedDisk(), next.GetVerifiedDisk()) || copied(before.GetSavedDisk(), s.Device.Witness.Disk()) {
		next.RestoredMs = s.Device.Now().UnixMilli()
	}
}

func (s keeper) Save(m *wire.Membership) error {
	batch := s.Device.Disk.NewBatch()
	PutMembership(batch, s.ID, m)
	s.Device.Witness.PutDisk(batch)
	return batch.Commit(true)
}

func (s keeper) Trust(d ids.Device) member.Trust {
	switch r := s.Replica.State().Roster; {
	case !r.HidesFrom(d):
		return member.Reader
	case r.IsConfined(d):
		return member.Confined
	default:
		return member.Unknown
	}
}
