package strand

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/feed"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// Package role says what the device should be doing. The steward, a worker that any change kicks, makes it so.

// chores say which background jobs are running. One of each kind runs at a time.
type chores struct {
	tasks                                               [role.Tasks]atomic.Bool
	lookUp, probe, recheck, report, recall, handToHosts atomic.Bool
}

const (
	firstRetry, lastRetry = 100 * time.Millisecond, 10 * time.Second
	// rivalPause keeps two copies of one device from taking the seat from each other in a tight loop.
	rivalPause = 30 * time.Second
)

// once runs a job in the background, unless running says that one of its kind is.
func (s *Strand) once(running *atomic.Bool, job func(context.Context)) {
	if running.CompareAndSwap(false, true) {
		s.spawn(func() {
			defer running.Store(false)
			job(s.ctx)
		})
	}
}

// chore repeats fn until it succeeds, and then has the steward look again.
func (s *Strand) chore(running *atomic.Bool, fn func(context.Context) error) {
	if !running.CompareAndSwap(false, true) {
		return
	}
	s.spawn(func() {
		defer s.steward.Kick()
		defer running.Store(false)
		for failures := 1; !s.Removed(); failures++ {
			err := s.device.Awake(s.ctx)
			if err == nil {
				err = fn(s.ctx)
			}
			if err == nil || !task.Sleep(s.ctx, task.Backoff(failures, firstRetry, lastRetry)) {
				return
			}
			s.log.Debug("trying again", "after", err)
		}
	})
}

// adjust brings everything in line with the replica and the membership.
func (s *Strand) adjust() {
	if s.exclusive.TryLock() { // whoever holds it kicks the steward afterwards
		if s.ctx.Err() == nil {
			s.takeRole()
		}
		s.exclusive.Unlock()
	}
	if s.ctx.Err() != nil {
		return
	}
	s.noteRoster()
	if _, todo := role.Next(s.facts()); todo != role.None {
		s.chore(&s.chores.tasks[todo], func(ctx context.Context) error { return s.perform(ctx, todo) })
	} else if !s.Removed() && s.mayHandToHosts(s.replica.State()) {
		s.chore(&s.chores.handToHosts, s.handToHosts)
	}
}

func (s *Strand) perform(ctx context.Context, todo role.Task) error {
	switch todo {
	case role.Redeem:
		return s.joiner.Resume(ctx)
	case role.Copy:
		return s.copyPages(ctx)
	case role.Outline:
		return s.RenewOutline(ctx)
	case role.Verify:
		return s.verify(ctx)
	case role.TakeSeat:
		return s.takeSeat(ctx)
	default:
		return nil
	}
}

func (s *Strand) facts() role.Facts {
	return role.Facts{
		Self: s.device.Self, Disk: s.device.Witness.Disk(), Membership: s.membership.Load(),
		Replica: s.replica.State(), Voters: s.courier.Voters(), TooFarBehind: s.mustReach.Load() != 0,
		Outlined: s.outline.roster.Load() != nil,
	}
}

// verified is [role.Facts.Verified], without the locks that the other facts need.
func (s *Strand) verified() bool {
	return role.Facts{Disk: s.device.Witness.Disk(), Membership: s.membership.Load()}.Verified()
}

// seize takes s.exclusive, and ends a copy that holds it, which may be waiting for voters that are gone.
func (s *Strand) seize(ctx context.Context) (release func(), err error) {
	for locked := s.exclusive.TryLock(); !locked; locked = s.exclusive.LockWithin(firstRetry) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if stop := s.stopCopy.Load(); stop != nil {
			(*stop)()
		}
	}
	return func() { s.exclusive.Unlock(); s.steward.Kick() }, nil
}

// takeRole starts or stops voting or following. The caller holds s.exclusive.
func (s *Strand) takeRole() {
	s.inherit()
	v := s.voter.Load()
	if v != nil && v.halted.Load() != nil {
		s.dropRole()
		s.recoverFrom(v)
		v = nil
	}
	if state := s.replica.State(); !state.Diverged {
		s.courier.Adopt(state.Council())
	}
	facts := s.facts()
	switch next, _ := role.Next(facts); {
	case next == role.Following:
		if s.follower.Load() == nil {
			s.dropRole()
			s.follow()
		}
	case next != role.Voting:
		s.dropRole()
	case v == nil || v.seat != facts.Seat():
		s.dropRole()
		s.vote(facts.Seat())
	default:
		v.group.SetStorage(storageSeats(facts.Replica.Roster))
	}
}

// inherit finishes a change from two voters to this one alone, when others have proof that it committed. The other
// voter has then left, and would never give this one the vote that it needs to find that out through Raft.
// Nothing commits among two without both, so the entry is in this log.
func (s *Strand) inherit() {
	state, proved := s.replica.State(), s.courier.Voters()
	pair := state.Council()
	if len(pair.GetDevices()) != 2 || len(proved.GetDevices()) != 1 || !council.Has(proved, s.device.Self) ||
		!state.Usable() || !state.Seat(s.facts().Seat()).GetVoting() || !council.HandsOver(s.id, pair, proved) {
		return
	}
	s.dropRole()
	if s.replica.State().Council() == pair {
		_ = s.replica.ApplyLog(s.replica.NextHandOver()) // a failure damages the replica, which says so
	}
}

func storageSeats(r *roster.Roster) map[ids.Device]uint64 {
	seats := map[ids.Device]uint64{}
	for _, d := range r.Active(func(d roster.Device) bool { return d.Storage }) {
		seats[d.ID] = d.Seat
	}
	return seats
}

// dropRole returns once nothing applies entries to the replica.
func (s *Strand) dropRole() {
	if v := s.voter.Swap(nil); v != nil {
		v.group.Close()
		s.source.Applied()
	}
	if f := s.follower.Swap(nil); f != nil {
		f.Close()
	}
}

func (s *Strand) follow() {
	f := feed.NewFollower(feed.FollowerOptions{
		Replica: s.replica, Send: s.send, Sources: s.sources, Lag: s.courier.Lag, Applied: s.source.Applied, TooFarBehind: s.fellBehind,
	})
	s.follower.Store(f)
	f.Pause(s.device.Suspended.Load())
}

// fellBehind starts a copy that must gain something, or a voter that lags too could answer it again and again.
func (s *Strand) fellBehind(committed uint64) {
	s.mustReach.Store(max(min(committed, s.replica.State().Index+1), 1))
	s.steward.Kick()
}

// rank orders voters differently on each device, so that feeds and copies are shared among them. Package maphash
// won't do: it hashes the two halves apart, and then one voter of three comes first for half of all devices.
func (s *Strand) rank(voter ids.Device) uint64 {
	return xxh3.Hash(slices.Concat(s.device.Self[:], voter[:]))
}

// sources lists the voters that can give this device data.
func (s *Strand) sources(failed bool) []ids.Device {
	answers := s.courier.Vouched()
	delete(answers, s.device.Self)
	// A voter that is copying, or has yet to hear of this device, gives no progress. After a join, none has given any.
	if slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(a *wire.Standing) bool { return a.GetApplied() > 0 }) {
		maps.DeleteFunc(answers, func(_ ids.Device, a *wire.Standing) bool { return a.GetApplied() == 0 })
	}
	if failed || len(answers) == 0 {
		s.probeSoon()
	}
	return slices.SortedFunc(maps.Keys(answers), func(a, b ids.Device) int { return cmp.Compare(s.rank(a), s.rank(b)) })
}

// probeSoon asks the voters how things stand without waking them, and at most a few times a second.
func (s *Strand) probeSoon() {
	s.once(&s.chores.probe, func(ctx context.Context) {
		s.courier.Probe(wire.Probe_CURIOUS)
		task.Sleep(ctx, 2*max(firstRetry, s.courier.Lag()))
	})
}

// need tells the feed that the strand is being read, and that index is committed.
func (s *Strand) need(index uint64) {
	if f := s.follower.Load(); f != nil {
		f.Need(index)
	}
}

// verify catches up with the quorum, which a restored or copied disk must do before it answers anything.
func (s *Strand) verify(ctx context.Context) error {
	s.reclaimSeat(ctx)
	_, err := s.catchUp(ctx)
	return err
}

// takeSeat announces a Raft id. The leader then adds it as a learner, and later lets it vote.
func (s *Strand) takeSeat(ctx context.Context) error {
	if f := s.facts(); f.Replica.Roster.Devices[f.Self].Seat != 0 && f.Seated() && f.LacksSeat() {
		s.log.Warn("another copy of this device has asked for its vote; stop one of them")
		task.Sleep(ctx, rivalPause)
	}
	seat, err := s.chooseSeat()
	if seat == 0 {
		return err
	}
	endorsement := council.Endorse(s.device.Key, s.id, s.replica.State().Config.GetCouncils())
	receipt, err := s.submit(ctx, &wire.Transaction{Op: roster.TakeSeat(seat, endorsement)}, false)
	if err != nil {
		return err
	}
	return s.WaitApplied(ctx, receipt.Index)
}

// chooseSeat returns the id to announce, or 0 if there is no need.
func (s *Strand) chooseSeat() (uint64, error) {
	s.exclusive.Lock()
	defer s.steward.Kick()
	defer s.exclusive.Unlock()
	facts := s.facts()
	if !facts.Replica.Usable() || !facts.LacksSeat() {
		return 0, nil
	}
	// An id that has left the group never returns, so nothing said under it can count again.
	if !facts.Seated() {
		if err := s.remember(func(m *wire.Membership) { m.Seat, m.SeatDisk = ids.Nonce(), s.device.Witness.Disk() }); err != nil {
			return 0, err
		}
	}
	return s.facts().Seat(), nil
}

// learned records voters that the replica doesn't know of yet.
func (s *Strand) learned(newest *wire.Council) {
	s.spawn(func() {
		_ = s.remember(func(m *wire.Membership) { // if this fails, they are learned again after a restart
			if council.History(newest) == council.History(m.GetCouncil()) && council.Compare(newest, m.GetCouncil()) > 0 {
				m.Council = newest
			}
		})
	})
	s.steward.Kick()
}

// heard acts on what a voter says of this device.
func (s *Strand) heard(_ ids.Device, standing *wire.Standing) {
	if m := s.membership.Load(); !m.GetRemoved() && m.GetJoinedAt() != 0 {
		for _, answer := range s.courier.Vouched() {
			if answer.GetRemovedAt() > m.GetJoinedAt() {
				s.spawn(s.NoteRemoval)
				break
			}
		}
	}
	if f := s.follower.Load(); f != nil {
		f.Poke()
	}
	if standing.GetLeading() {
		if state := s.replica.State(); state.Usable() && standing.GetApplied() > 0 {
			s.presence.Reached(standing.GetApplied(), state.Index)
		}
		s.outbox.Retry()
		s.renewOutlineIfOld()
	}
	v := s.voter.Load()
	switch {
	case v == nil || standing.GetApplied() <= s.replica.State().Index:
	case slices.Contains(standing.GetSeats(), v.seat):
		v.group.Wake()
	default:
		// The group has let this seat go, and so has stopped sending it the entry that says so.
		v.stop(halt{unseated: true})
	}
}

// NoteRemoval records that the device's removal has committed.
func (s *Strand) NoteRemoval() {
	_ = s.remember(func(m *wire.Membership) { m.Removed, m.Link = true, "" }) // the voters will say it again
}
