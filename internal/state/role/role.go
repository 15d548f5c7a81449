// Package role decides what a device does in a strand. It is a pure function of what the device knows, so every
// transition is in one table.
package role

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
)

// Role says who, if anyone, changes a device's replica.
type Role int

// The roles.
const (
	// Joining has a link that it has not redeemed.
	Joining Role = iota
	// Copying lacks a sound, recent database of the strand's history, and fetches pages.
	Copying
	// Following applies a voter's feed.
	Following
	// Voting has its seat in the Raft group, as a learner or a voter.
	Voting
	// Remote keeps no replica, and runs its SQL on the voters.
	Remote
	// Removed keeps what it has, and gets nothing more.
	Removed
	// Halted neither votes nor follows, until its user has chosen between two histories.
	Halted
)

func (r Role) String() string {
	return [...]string{"joining", "copying", "following", "voting", "remote", "removed", "halted"}[r]
}

// Task is the work that brings a device to its next role, or lets it play this one fully.
type Task int

// The tasks.
const (
	None Task = iota
	// Redeem uses the link.
	Redeem
	// Copy replaces the pages with a voter's.
	Copy
	// Verify catches up with a quorum, which a disk that may be old must do before it answers anything.
	Verify
	// TakeSeat announces a Raft id, which the leader then adds to the group.
	TakeSeat
	// Outline fetches what a device with no replica must know of the roster.
	Outline
	// Tasks is how many there are.
	Tasks
)

// Facts are all that a role depends on.
type Facts struct {
	Self ids.Device
	// Disk is the present identity of the device's disk, which changes if it may have forgotten something.
	Disk uint64
	// Incarnation changes at every start that may have followed a rollback, though nothing shows one.
	Incarnation uint64
	Membership  *wire.Membership
	Replica     *replica.State
	// Voters is the newest council known, which the replica may not have reached.
	Voters *wire.Council
	// TooFarBehind says that neither a feed nor Raft will bring the replica up to date.
	TooFarBehind bool
	// Outlined says that the device has an outline of the roster.
	Outlined bool
}

// Next returns the role that the facts call for, and what is to be done in it.
func Next(f Facts) (Role, Task) {
	switch {
	case f.Membership.GetRemoved():
		return Removed, None
	case f.Membership.Halted():
		return Halted, None
	case f.Membership.GetJoinedAt() == 0:
		return Joining, Redeem
	case f.Membership.GetNoCopy() && !f.Outlined:
		return Remote, Outline
	case f.Membership.GetNoCopy():
		return Remote, None
	case !f.Continuable() || f.TooFarBehind:
		return Copying, Copy
	}
	role := Following
	if f.Seated() && !council.Outlived(f.Membership.GetOutlived()).Bars(f.Self, f.Replica.Council()) {
		role = Voting
	}
	switch {
	case !f.Verified():
		return role, Verify
	case f.LacksSeat():
		return role, TakeSeat
	default:
		return role, None
	}
}

// Continuable reports whether the voters' log follows from the replica's pages.
func (f Facts) Continuable() bool {
	return f.Replica.Usable() && f.Replica.History() == council.History(f.Voters)
}

// Verified reports whether the replica has been current at some time since its disk was last restored or copied.
func (f Facts) Verified() bool { return f.Membership.GetVerifiedDisk() == f.Disk }

// Seat returns the device's Raft id, or 0 if it has none that this disk can answer for.
func (f Facts) Seat() uint64 {
	if f.Membership.GetSeatDisk() != f.Disk || f.Membership.GetSeatIncarnation() != f.Incarnation {
		return 0
	}
	return f.Membership.GetSeat()
}

// Seated reports whether that id is in the Raft group, as far as the replica knows.
func (f Facts) Seated() bool { return f.Replica.Seat(f.Seat()) != nil }

// LacksSeat reports whether the roster wants the device to store the strand, and doesn't have its present Raft id,
// or has one that left the group while the device was asking to keep it.
func (f Facts) LacksSeat() bool {
	me := f.Replica.Roster.Devices.Get(f.Self)
	return me.Storage && (me.Seat == 0 || me.Seat != f.Seat() || f.Replica.Config.HasDeparted(me.Seat))
}
