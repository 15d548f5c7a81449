package strand

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/txn"
)

// salvageNotice is how long the status tells of damage that may have cost queued writes.
const salvageNotice = 30 * 24 * time.Hour

// Status is a strand as this device sees it.
type Status struct {
	// Ready says that the replica can be read.
	Ready, Removed     bool
	Position, Checksum uint64
	Bytes              int64
	// Leader is the device last known to lead, or zero.
	Leader ids.Device
	// Storage lists the voters. This device is among them only while it can vote.
	Storage  []ids.Device
	Queued   int
	CatchUp  *catchup.Progress
	Warnings []string
}

// Status reports what the device knows now. It sends nothing: call [Strand.Reach] first for news of the leader.
func (s *Strand) Status() Status {
	state, v := s.replica.State(), s.voter.Load()
	status := Status{
		Ready: s.ready(), Removed: s.Removed(), Position: state.Position, Checksum: uint64(state.Checksum),
		Leader: s.courier.Leader(), Storage: council.Devices(s.courier.Voters()), Queued: s.outbox.Waiting(), CatchUp: s.copier.Progress(),
	}
	if head, err := s.reader.Show(s.ctx, txn.Stale); err == nil {
		status.Position, status.Checksum, status.Bytes = head.Position, uint64(head.Checksum), engine.UsedBytes(head)
		head.Release()
	}
	status.Warnings = append(s.warnings(status), s.roomWarnings()...)
	if v != nil {
		status.Leader = v.group.Status().Leader
	}
	if v == nil || !state.Seat(v.seat).GetVoting() {
		status.Storage = slices.DeleteFunc(status.Storage, func(d ids.Device) bool { return d == s.device.Self })
	}
	return status
}

// Reach returns once a majority of the voters has named a leader, or says why it hasn't.
func (s *Strand) Reach(ctx context.Context) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	return s.courier.Find(ctx)
}

// Idle reports whether this device is a sound voter in a strand that is asleep.
func (s *Strand) Idle() bool {
	v := s.voter.Load()
	return v != nil && !v.group.Status().Awake && s.verified() && s.replica.State().Seat(v.seat).GetVoting()
}

// Poll returns once a majority of the voters has answered, or says why it hasn't. It wakes none of them.
func (s *Strand) Poll(ctx context.Context) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	err = s.courier.Poll(ctx)
	if ctx.Err() == nil {
		s.leaderless.Store(err != nil)
	}
	return err
}

// Leaderless reports whether this device votes, and has heard from no leader since it last failed to find one.
func (s *Strand) Leaderless() bool { return s.leaderless.Load() && s.voter.Load() != nil }

func (s *Strand) warnings(status Status) (warnings []string) {
	warn := func(when bool, format string, args ...any) {
		if when && !status.Removed {
			warnings = append(warnings, fmt.Sprintf(format, args...))
		}
	}
	state, m, voters := s.replica.State(), s.membership.Load(), len(status.Storage)
	warn(voters < 3, "storage is too thin: with fewer than three storage devices, commits stop whenever one is away. "+
		"Add hosts, or invite devices that stay on with the storage capability")
	warn(len(m.GetRelays()) == 0, "the strand has no relay, so other devices can't find it. Add one with `strandline relays`")
	warn(state.Roster != nil && !s.verified(), "this device's data may have been restored or copied, so it neither answers nor votes "+
		"until it has caught up with a majority of the storage members, or all of them are running. "+
		"If they are gone for good, or most were restored from old backups, an admin can run `strandline recover`")
	warn(s.unwitnessed(), "this device has restarted, and no relay within reach can show that its disk is not an old one. It votes once "+
		"its relays answer, or all the storage members are running. If both are gone for good, an admin can run `strandline recover`")
	if cause := s.voting.failure(); cause != nil {
		warn(true, "this device has stopped voting after an error, and keeps trying to start again: %v", cause)
	}
	warn(state.Roster != nil && state.Roster.Devices[s.device.Self].Storage && !state.Seat(s.facts().Seat()).GetVoting(),
		"this device stores the strand but doesn't vote yet; keep the other storage devices running until it does")
	warn(m.GetNoCopy() && s.knownState().Roster != nil && s.knownState().Roster.Devices[s.device.Self].Storage,
		"this device is meant to store the strand, but keeps no copy. Fetch one with `strandline copy`")
	salvaged := time.UnixMilli(m.GetSalvagedMs()).UTC()
	warn(s.device.Now().Sub(salvaged) < salvageNotice, "this device's records were found damaged on %s. Writes that were queued "+
		"then, and are not in the outbox now, may never have been sent", salvaged.Format(time.DateOnly))
	warn(state.Damaged, "this device's replica is damaged, and is being repaired from the storage members")
	warn(s.device.Disk.FullFor(status.Bytes), "this device's disk is full, so its copy of the strand falls behind. It resumes by itself once there is space")
	warn(s.device.Quota.Over(s.id), "the strand has outgrown this host's quota, so the host takes no more of its commits. "+
		"Raise --host-bytes, or have the strand use another host")
	for _, warning := range append(s.presence.Warnings(), s.historyWarnings()...) {
		warn(true, "%s", warning)
	}
	return warnings
}
