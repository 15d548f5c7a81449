package strand

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Status is a strand as this device sees it.
type Status struct {
	// Ready says that the replica can be read.
	Ready, Removed     bool
	Position, Checksum uint64
	Bytes              int64
	Level              level.Level
	// Leader is the device last known to lead, or zero.
	Leader ids.Device
	// Storage lists the voters. This device is among them only while it can vote, and is not below its floor.
	Storage []ids.Device
	// Abstains says that this device is meant to store the strand, but that no commit can count on it now.
	Abstains bool
	// DiskRefuses says that the disk hangs, fails or is full, so that the replica can't keep up.
	DiskRefuses bool
	Queued      int
	CatchUp     *catchup.Progress
	Overhaul    engine.Progress
	Warnings    []string
}

// Status reports what the device knows now. It sends nothing: call [Strand.Reach] first for news of the leader.
func (s *Strand) Status() Status {
	state, seat := s.local.Replica.State(), s.seat.Status()
	status := Status{
		Level: s.local.Level(), Ready: s.local.Ready(), Removed: s.local.Removed(), Position: state.Position, Checksum: uint64(state.Checksum),
		Leader: s.local.Courier.Leader(), Storage: s.Voters(), Queued: s.submitter.Outbox.Waiting(), CatchUp: s.copier.Progress(),
	}
	if head, err := s.reader.Show(s.local.Context(), txn.Stale); err == nil {
		status.Position, status.Checksum, status.Bytes = head.Position, uint64(head.Checksum), engine.UsedBytes(head)
		status.Overhaul = engine.ProgressOf(head)
		head.Release()
	}
	status.Warnings = append(s.warnings(status), s.roomWarnings()...)
	if status.Removed && s.local.Membership().Halted() { // it may be only a false history that has removed it
		status.Warnings = append(status.Warnings, s.Advice())
	}
	if status.Removed && s.local.Membership().GetAbandonedCopy() != "" {
		status.Warnings = append(status.Warnings, s.histories.copies.Warnings()...)
	}
	if seat.Occupied {
		status.Leader = seat.Leader
	}
	if !seat.Voting || s.seat.BelowFloor() {
		status.Storage = slices.DeleteFunc(status.Storage, func(d ids.Device) bool { return d == s.local.Device.Self })
	}
	self, known := s.local.Device.Self, s.local.KnownState().Roster
	stores := s.local.IsStorage(self) || known != nil && known.Devices.Get(self).Storage
	status.Abstains = stores && !status.Removed && !s.canVote()
	status.DiskRefuses = s.diskHangs() || s.local.Replica.DiskFull()
	return status
}

// FollowProgress has the replica keep up as for a reader. An idle device would take many minutes to notice that the
// voter which fed it has gone, and would show the same step of a migration all that while.
func (s *Strand) FollowProgress() { s.feed.Need(s.local.Courier.Furthest()) }

// Reach returns once a majority of the voters has named a leader, or says why it hasn't.
func (s *Strand) Reach(ctx context.Context) error {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	if s.seat.Occupied() { // only a fresh round shows whether a copy of this device has taken its place
		_, err = s.local.Courier.ReadIndex(ctx)
		return err
	}
	return s.local.Courier.Find(ctx)
}

// AwaitEndOfCopy returns once no copy is running, or ctx has ended.
func (s *Strand) AwaitEndOfCopy(ctx context.Context) {
	_ = s.local.Advanced().Until(ctx, func() bool { return s.copier.Progress() == nil })
}

// CheckSeat has a voter ask the others whether it still is one, now that a copy of its device has run. It wakes none of them.
func (s *Strand) CheckSeat() {
	if s.seat.Occupied() {
		s.local.ProbeSoon()
		s.seat.KeepPlace()
	}
}

// Idle reports whether this device is a sound voter in a strand that is asleep.
func (s *Strand) Idle() bool {
	seat := s.seat.Status()
	return seat.Voting && !seat.Awake && s.local.Verified()
}

// ReadsStale reports whether the device has a copy that it would show to a stale read.
func (s *Strand) ReadsStale() bool {
	state := s.local.Replica.State()
	return state.Usable() && state.Roster.Readable(s.local.Device.Level) == nil && !s.local.KeepsNoCopy() && !s.reader.MayHaveGoneBack()
}

// Behind reports whether a voter has lately said that it has commits that the replica lacks.
func (s *Strand) Behind() bool {
	for _, answer := range s.local.Courier.Vouched() {
		if answer.GetApplied() > s.local.Replica.State().Index {
			return true
		}
	}
	return false
}

// Poll returns once a majority of the voters has answered, or says why it hasn't. It wakes none of them.
func (s *Strand) Poll(ctx context.Context) error {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	err = s.local.Courier.Poll(ctx)
	if ctx.Err() == nil {
		s.seat.NoteSearch(err == nil)
	}
	return err
}

// SaidFull reports whether a voter's last answer was that it has no room for commits.
func (s *Strand) SaidFull(voter ids.Device) bool { return s.local.Courier.SaidFull(voter) }

// Absent polls until every voter has answered as one, and returns those that don't in time. It wakes none of them.
func (s *Strand) Absent(ctx context.Context, since time.Time) []ids.Device {
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	// Each poll asks the voters that are there too, so one that is away is asked less and less often.
	var pollAt time.Time
	for polls := 1; len(s.local.Courier.Absent(since)) > 0; {
		if !time.Now().Before(pollAt) {
			if s.local.Courier.Poll(ctx) != nil {
				break
			}
			pollAt, polls = time.Now().Add(task.Backoff(polls, timing.FirstRetry, timing.Answer/3)), polls+1
		}
		if !task.Sleep(ctx, timing.FirstRetry) {
			break
		}
	}
	return s.local.Courier.Absent(since)
}

// NoRoom says so if the voters that were just asked are too full to be a majority.
func (s *Strand) NoRoom() error { return s.local.Courier.NoRoom() }

// Unled is [courier.Courier.Unled].
func (s *Strand) Unled() (leader ids.Device, unled bool) { return s.local.Courier.Unled() }

// ClockError returns how far this device's clock is ahead of the strand's time, or 0 if no leader has been heard lately.
func (s *Strand) ClockError() time.Duration {
	leaders, known := s.local.Courier.LeaderTime()
	if !known {
		return 0
	}
	return s.local.Device.Now().Sub(leaders)
}

// Leaderless reports whether this device votes, and has heard from no leader since it last failed to find one.
func (s *Strand) Leaderless() bool { return s.seat.Leaderless() }

// IrreplaceableLeader is [member.Strand.IrreplaceableLeader].
func (s *Strand) IrreplaceableLeader() (advice string) { return s.local.IrreplaceableLeader() }
