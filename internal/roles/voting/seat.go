// Package voting is a device's part as a storage member of one strand. It hosts the Raft group and, while that leads,
// the sequencer. It also answers probes and roll calls, and takes or reclaims the device's seat.
package voting

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Shared is what all the seats of one node share.
type Shared struct {
	Cores  *sequencer.Cores
	Frames *Frames
	Syncs  *Syncs
	Waits  *waits.Recorder
	// Memory and WakeUp are as in [sequencer.Options].
	Memory int64
	WakeUp func(ids.Strand, roster.PushAddress)
	intake sequencer.Intake
	// Liveness judges the other storage nodes, and elections paces this one's candidacies.
	Liveness  *consensus.Liveness
	elections consensus.Elections
	// Vitals compares their speed with its own.
	Vitals *vitals.Monitor
	// OldSeats are those that were on the disk when the node started. No other can have forgotten anything.
	OldSeats map[uint64]bool
	backlogs backlogs
	uploads  uploads
	scouts   scouts
}

// Options connect a [Seat] to the rest of its strand.
type Options struct {
	Shared *Shared
	// RoleLock is held by whoever replaces the pages or changes who applies entries.
	RoleLock task.LongLock
	// Applied is called when Raft has advanced the replica, and when it stops.
	Applied func()
	// Expected is called when the group sends to this device, which doesn't vote.
	Expected func()
	// Feeds reports whether any device subscribes to this one.
	Feeds func() bool
}

// Seat is a device's place among the voters, which may be empty. It is safe for concurrent use.
type Seat struct {
	*local.Strand
	shared            *Shared
	roleLock          task.LongLock
	applied, expected func()
	feeds             func() bool

	// voter is nil unless the Raft group runs, and sequencer unless that leads.
	voter        atomic.Pointer[voter]
	sequencer    atomic.Pointer[sequencer.Sequencer]
	setback      atomic.Pointer[setback]
	knownFellows atomic.Pointer[fellows]
	// resuming is nil except during Resume.
	resuming atomic.Pointer[Dormant]
	// leaderless says that the last search for a leader failed.
	leaderless atomic.Bool
	confirming atomic.Bool
	// standInLead is nil unless [Seat.StandIn] has been called.
	standInLead atomic.Pointer[time.Duration]
	// waking says that the askers wait for the node to look for a clone.
	waking atomic.Bool
	askers askers
	walks  walks
	// outlines is nil unless the roster is large, and a probe has asked after an outline.
	outlines atomic.Pointer[roster.OutlineIndex]
	doubt
	alone alone
	// askedAt is the replica's index when a subscriber last asked for news.
	askedAt atomic.Uint64
	arrears arrears
	// admitting is shared while a storage member's message is checked against the claims and delivered.
	admitting sync.RWMutex
	gossip    gossip
}

// NewSeat returns an empty Seat.
func NewSeat(strand *local.Strand, o Options) *Seat {
	return &Seat{
		Strand: strand, shared: o.Shared, roleLock: o.RoleLock, applied: o.Applied, expected: o.Expected, feeds: o.Feeds,
		doubt: doubt{proving: task.NewLongLock()},
	}
}

// Start starts the Raft group, unless the disk is still being checked or the last group has only just failed.
// Either way [local.Strand.Changed] is called when that is over. The caller holds the role lock.
func (s *Seat) Start(seat uint64) (started bool) {
	if !s.Device.Witness.Settled() || !s.diskChecked() {
		s.seekWitnesses()
		return false
	}
	if b := s.setback.Load(); b != nil && time.Since(b.at) < b.pause() {
		return false
	}
	state, m := s.Replica.State(), s.Membership()
	v := &voter{Seat: s, shortages: rate.Sometimes{Interval: timing.Complaint}}
	as, dormant := holder{seat, m.GetSeatDisk(), m.GetClaimedAs()}, s.resuming.Load()
	if dormant == nil || dormant.holder != as {
		dormant = &Dormant{spell: &spell{holder: as, began: state.Index, beganAt: state.Position}}
	}
	v.spell = dormant.spell
	var err error
	v.group, err = consensus.Open(consensus.Options{
		Strand: s.ID, Key: s.Device.Key, Seat: seat, Applied: state.Index, Config: state.Config,
		Floor: floorOf(m), Unsynced: uint64(s.Replica.Log().Unsynced()),
		Log: groupLog{s.Replica.Log(), v}, Host: v, Barred: v.barred, HandedOver: v.handedOver, Forged: council.Forged, Logger: s.Log,
		Liveness: s.shared.Liveness, Vitals: s.shared.Vitals, Elections: &s.shared.elections, NewTask: s.NewTask,
	})
	if err != nil {
		s.pauseVoting(err)
		return false
	}
	v.group.SetStorage(storageSeats(state.Roster))
	v.group.Resume(dormant.group)
	s.arrears.clear() // the history may be another
	s.voter.Store(v)
	v.group.Greet()
	s.reachFloor()
	if state.Seat(seat).GetVoting() && s.Courier.Furthest() > state.Index { // as [Seat.Heard] would have, had the seat been occupied
		v.group.Wake()
	}
	if s.isOnlyVoter() && s.askers.anyLive() { // its tenure waits for a relay, which the next probe may leave no time for
		v.group.Wake()
	}
	return true
}

// Continue passes the roster on to a group that runs under the given Raft id, and reports whether one does.
// The caller holds the role lock.
func (s *Seat) Continue(seat uint64, r *roster.Roster) bool {
	v := s.voter.Load()
	if v == nil || v.seat != seat || v.disk != s.Membership().GetSeatDisk() {
		return false
	}
	v.group.SetStorage(storageSeats(r))
	return true
}

// Stop returns once Raft applies no more entries. The caller holds the role lock.
func (s *Seat) Stop() {
	if v := s.voter.Swap(nil); v != nil {
		v.group.Close()
		s.applied()
	}
}

// StopIfHalted ends a group that can't go on, and deals with the reason. The caller holds the role lock.
func (s *Seat) StopIfHalted() {
	if v := s.voter.Load(); v != nil && v.halted.Load() != nil {
		s.Stop()
		s.recoverFrom(v)
	}
}

// Occupied reports whether this device runs Raft, as a learner or a voter.
func (s *Seat) Occupied() bool { return s.voter.Load() != nil }

// Current reports whether Raft keeps the replica up with the strand.
func (s *Seat) Current() bool {
	v := s.voter.Load()
	return v != nil && !v.refusing.Load() && !s.arrears.overdue(s.Replica.State().Index)
}

// Status is the Raft group as an occupied seat sees it.
type Status struct {
	Leader ids.Device
	// Voting says that this device is no learner, and Awake that the group has work.
	Occupied, Voting, Awake bool
	// Hung is as in [consensus.Status].
	Hung bool
}

// Status is zero for an empty seat.
func (s *Seat) Status() Status {
	v := s.voter.Load()
	if v == nil {
		return Status{}
	}
	group := v.group.Status()
	voting := s.Replica.State().Seat(v.seat).GetVoting() && v.halted.Load() == nil && v.disk == s.Device.Witness.Disk()
	return Status{Occupied: true, Leader: group.Leader, Voting: voting, Awake: group.Awake, Hung: group.Hung && !v.unmarked.Load()}
}

// NoteSearch records whether a search for a majority of the voters has found one.
func (s *Seat) NoteSearch(found bool) { s.leaderless.Store(!found) }

// Leaderless reports whether this device votes, and has heard from no leader since it last failed to find one.
func (s *Seat) Leaderless() bool { return s.leaderless.Load() && s.voter.Load() != nil }

// Resign passes on the leadership of a busy strand, and reports whether it has begun to.
func (s *Seat) Resign() bool {
	v := s.voter.Load()
	return v != nil && v.group.Resign()
}
