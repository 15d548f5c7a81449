package local

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/state/role"
	"github.com/strandline/strandline/internal/trust/council"
)

// Facts returns all that the device's role depends on.
func (s *Strand) Facts() role.Facts {
	return role.Facts{
		Self: s.Device.Self, Disk: s.Device.Witness.Disk(), Incarnation: s.Device.Witness.Incarnation(), Membership: s.Membership(),
		Replica: s.Replica.State(), Voters: s.Courier.Voters(), TooFarBehind: s.MustReach() != 0,
		Outlined: s.Outline() != nil,
	}
}

// Verified is [role.Facts.Verified], without the locks that the other facts need.
func (s *Strand) Verified() bool {
	return role.Facts{Disk: s.Device.Witness.Disk(), Membership: s.Membership()}.Verified()
}

// Ready reports whether the device has a copy that it may read, or needs none.
func (s *Strand) Ready() bool {
	if s.KeepsNoCopy() {
		return s.Outline() != nil
	}
	return s.Replica.State().Usable() && s.Verified()
}

// WaitBriefly reports whether the replica reaches a log index within a time.
func (s *Strand) WaitBriefly(ctx context.Context, d time.Duration, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	return s.Replica.Wait(ctx, index) == nil
}

// KnownState is the replica's, but with the outline for a roster until the device has a copy.
func (s *Strand) KnownState() *replica.State {
	state := s.Replica.State()
	if r := s.Outline(); state.Roster == nil && r != nil {
		outlined := *state
		outlined.Roster, outlined.Damaged = r, true // nothing may take it for usable
		return &outlined
	}
	return state
}

// IsStorage reports whether a device has a seat, as far as this one knows.
func (s *Strand) IsStorage(d ids.Device) bool {
	owns := func(seat *wire.Seat) bool { return bytes.Equal(seat.GetDevice(), d[:]) }
	return slices.ContainsFunc(s.Replica.State().Config.GetSeats(), owns) || council.Has(s.Courier.Voters(), d)
}

// CheckMember fails unless the replica is usable, and lists a device as a member.
func (s *Strand) CheckMember(d ids.Device) error {
	_, err := s.MemberOf(d)
	return err
}

// CheckSurveyor is CheckMember for the calls of a recovery, which a stranger may make with a recovery key's warrant.
func (s *Strand) CheckSurveyor(d ids.Device, warrant *wire.Signature) error {
	state := s.Replica.State()
	if !state.Usable() {
		return replica.ErrCopying
	}
	return state.Roster.CheckSurveyor(s.ID, d, warrant)
}

// MemberOf is CheckMember, and returns the member's id.
func (s *Strand) MemberOf(d ids.Device) (string, error) {
	state := s.Replica.State()
	if !state.Usable() {
		return "", replica.ErrCopying
	}
	id, _, err := state.Roster.Authority(d)
	return id, err
}

// FellBehind starts a copy that must gain something, or a voter that lags too could answer it again and again.
func (s *Strand) FellBehind(committed uint64) {
	s.mustReach.Store(max(min(committed, s.Replica.State().Index+1), 1))
	s.Changed()
}

// ForgetIndexes drops the log indexes that the device is waiting for, which the history that it goes on with may never reach.
func (s *Strand) ForgetIndexes() {
	s.mustReach.Store(0)
	s.Own.forget()
}

// Room returns the size in pages to which this device's disk and quota let the strand grow, or 0 if that is no limit.
func (s *Strand) Room() uint32 { return pageLimit(s.largestSize()) }

// UnaskedRoom is [quota.Quota.Unasked] in pages, or 0 if that is no limit.
func (s *Strand) UnaskedRoom() uint32 { return pageLimit(s.Device.Quota.Unasked(s.ID)) }

func (s *Strand) largestSize() int64 {
	size := int64(s.Replica.Pages().Count()) * pages.Size
	return min(size+s.Device.Disk.Spare(s.Replica.UsedBytes(), s.grantedToOthers()), s.Device.Quota.Room(s.ID))
}

// DiskRoom returns how many pages this device's disk lets the strand have in use, or 0 if that is no limit.
func (s *Strand) DiskRoom() uint32 {
	used := s.Replica.UsedBytes()
	return pageLimit(used + s.Device.Disk.SpareForUse(used, s.grantedToOthers()))
}

// TransientRoom returns how many pages of this device's disk a write may take until it is saved, or 0 if that is no limit.
func (s *Strand) TransientRoom() uint32 { return pageLimit(s.Device.Disk.SpareUntilSaved()) }

func pageLimit(bytes int64) uint32 {
	room := bytes / pages.Size
	if room >= sequencer.MaxStrandPages {
		return 0
	}
	return uint32(max(room, 1))
}

// MustReach returns an index that only a copy can bring the replica to, or 0.
func (s *Strand) MustReach() uint64 { return s.mustReach.Load() }

// Copied says that a copy has reached it.
func (s *Strand) Copied() { s.mustReach.Store(0) }

// LongestCatchUp is how long a request waits for the replica.
const LongestCatchUp = 3 * timing.Search
