package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A recovery gathers what is left of a strand in two steps. First it copies the replica that has applied most, all of
// which is known to be committed. Then it adds what a voter has only stored, since a leader acknowledges an entry before
// its followers hear of that. Of the logs that continue the first step's, it takes the one that would win an election.

const (
	// surveyTime lets the relays find out that a voter which crashed just now is gone.
	surveyTime = timing.ConnIdle + timing.Pursuit
	// absenceTime is how long the relays must have said that a voter is gone. One that has been cut off from them
	// rests between its tries, so it may be running, and about to return.
	absenceTime = timing.Keepalive*5/4 + 2*timing.Answer
	// memberTime is how long a device that doesn't vote gets to answer: one such rest, and a call.
	memberTime = absenceTime - timing.Answer
	// entriesTime and entriesBytes bound one request for stored entries. A single entry may be far larger.
	entriesTime, entriesBytes = 10 * time.Minute, 16 << 20
)

// progress is how far a device's replica has applied.
type progress struct {
	device ids.Device
	index  uint64
	// move is set if the device is on a later history than this one.
	move *arbiter.Move
	// unproven says that only the device's word shows that history to be an admin's.
	unproven bool
	// silent says that the device may have something to offer, but has not said so.
	silent bool
	// busy says that it is running all the same, and is overloaded or mending its pages.
	busy bool
	// refused says that it has a replica, which doesn't know the asker.
	refused bool
	// aside is set if the device has answered from a history that is neither this one nor a later one. The index is then 0.
	aside *aside
}

// voters returns the council of a later history that the device is on, or nil.
func (p progress) voters() *wire.Council {
	if p.move == nil {
		return nil
	}
	return council.Renumbered(p.move.To, 0)
}

// onWordOf names the device's member if only its word shows the later history to be an admin's.
func (p progress) onWordOf(r *roster.Roster) string {
	if !p.unproven {
		return ""
	}
	return r.Members.Get(r.Devices.Get(p.device).Member).Name
}

// progressOf answers a survey by a device on the given history.
func progressOf(state *replica.State, asker uint64) *wire.Reply {
	reply := &wire.Reply{Index: state.Index, Term: state.Term, History: state.History()}
	if state.History() != asker {
		reply.Councils = council.Page(council.Since(state.Config.GetCouncils(), asker, math.MaxUint64))
		reply.Body = wire.Marshal(&wire.Closure{Kept: state.Roster.Closure.GetKept()})
	}
	return reply
}

// voters lists the other voters, by the newest council that the device has heard of or copied.
func (s Survivor) voters() []ids.Device {
	newest := s.Voters.Voters()
	if copied := s.state().Council(); council.History(copied) == council.History(newest) && council.Compare(copied, newest) > 0 {
		newest = copied
	}
	return slices.DeleteFunc(council.Devices(newest), func(d ids.Device) bool { return d == s.Self })
}

// holders lists the other devices that are known to have a replica, the given voters first.
func (s Survivor) holders(voters []ids.Device) []ids.Device {
	list := slices.Clone(voters)
	for _, d := range s.state().Roster.Active(func(d roster.Device) bool { return d.ID != s.Self && !slices.Contains(voters, d.ID) }) {
		list = append(list, d.ID)
	}
	strangers := slices.Compact(slices.SortedFunc(slices.Values(append(s.latecomers(), s.newcomers()...)), ids.Device.Compare))
	return append(list, slices.DeleteFunc(strangers, func(d ids.Device) bool { return slices.Contains(voters, d) })...)
}

// survey lists the holders that have something to offer, the furthest first, and of equals the voters. A voter may hold
// commits that nobody else does, so the survey fails if one stays silent, unless its relays or the admin say that it is gone.
func (s Survivor) survey(ctx context.Context, voters []ids.Device) ([]progress, error) {
	if s.readLists(ctx, voters); s.Backup != nil {
		s.Backup.hear(s.askRemovals(ctx)) // which bear on whom to ask, and on whose copy is trusted
	}
	s.seek()
	devices := s.holders(voters)
	answers := make([]progress, len(devices))
	var asking, lingering task.Group
	waiting, stop := context.WithCancel(ctx)
	for i, d := range devices {
		switch {
		case slices.Contains(s.Lost, d):
			lingering.Go(func() { answers[i] = s.askLost(ctx, waiting, d) })
		case slices.Contains(voters, d):
			asking.Go(func() { answers[i] = s.awaitProgress(ctx, d) })
		default:
			asking.Go(func() { answers[i] = s.awaitMember(ctx, d) })
		}
	}
	asking.Wait()
	stop()
	lingering.Wait()
	s.refresh(ctx, answers)
	// A stranger's data is believed on nothing but an admin's signature.
	if answer := s.askStranger(ctx, devices); answer.move != nil && !answer.unproven {
		answers = slices.Concat(answers, []progress{answer})
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if silent := slices.DeleteFunc(slices.Clone(answers), func(a progress) bool { return !a.silent }); len(silent) > 0 {
		names, flags := s.name(silent)
		return nil, failure.New(failure.NoQuorum, "the strand was not recovered, since a device that may still be running has not answered, or is damaged, and may hold "+
			"commits that nobody else does, or know of members who do: %s. Try again, or if it is gone for good, say that it is lost (%s)", names, flags)
	}
	// A backup may be so old that those with later copies know neither this device nor its key.
	if unaware := slices.DeleteFunc(slices.Clone(answers), func(a progress) bool { return !a.refused || slices.Contains(s.Lost, a.device) }); s.Backup != nil && len(unaware) > 0 {
		names, flags := s.name(unaware)
		return nil, failure.New(failure.Forbidden, "the strand was not recovered, since some devices may hold more than the backup, and don't take this one for an admin's: %s. "+
			"It or its recovery key may have been removed, or their copies or releases may be too old. Recover on one of them, or to go on without what they hold, add %s", names, flags)
	}
	slices.SortStableFunc(answers, func(a, b progress) int {
		return cmp.Or(council.Compare(b.voters(), a.voters()), cmp.Compare(b.index, a.index))
	})
	return slices.DeleteFunc(answers, func(a progress) bool { return a.index == 0 }), nil
}

// refresh asks again those that have answered. While others were waited for, they may have gained commits, or another recovery.
// One that is silent now keeps its answer, since going on without it would lose what it holds.
func (s Survivor) refresh(ctx context.Context, answers []progress) {
	var asking task.Group
	for i, old := range answers {
		if old.index == 0 {
			continue
		}
		asking.Go(func() {
			if answer := s.askProgress(ctx, old.device); answer.index != 0 {
				answers[i] = answer
			}
		})
	}
	asking.Wait()
}

// askStranger asks the device that last showed a recovery, unless it is among the known. A later history may be held only by such devices.
func (s Survivor) askStranger(ctx context.Context, known []ids.Device) progress {
	bearer := s.Bearer()
	if bearer.IsZero() || slices.Contains(known, bearer) || s.state().Removed(bearer) {
		return progress{}
	}
	return s.askProgress(ctx, bearer)
}

// isSaidToBeGone takes no word of a relay that may have turned the voter away, or that the voter may never have heard of.
func (s Survivor) isSaidToBeGone(d ids.Device) bool {
	path := s.Network.Path(d)
	return path.Offline && !path.MayBeTurnedAway && slices.ContainsFunc(s.Network.Relays(s.Strand), func(r link.RelayState) bool { return r.Problem == "" })
}

// awaitProgress asks a voter until it answers, its relays have said for long enough that it is gone, or the time is up.
func (s Survivor) awaitProgress(ctx context.Context, d ids.Device) progress {
	began := time.Now()
	for mayHaveBeenThere := began; ; {
		answer, absent := s.askProgress(ctx, d), s.isSaidToBeGone(d)
		if !absent {
			mayHaveBeenThere = time.Now()
		} else if time.Since(mayHaveBeenThere) >= absenceTime {
			// A program from before there were levels may be running, and unable to connect to a relay that has been upgraded.
			answer.silent = answer.silent && s.state().Roster.Level == 0
			return answer
		}
		if !answer.silent || !absent && time.Since(began) >= surveyTime || !task.Sleep(ctx, timing.FirstRetry) {
			return answer
		}
	}
}

// askLost asks a device that is said to be lost once, and again while others are waited for. It may return meanwhile, and commit.
func (s Survivor) askLost(ctx, waiting context.Context, d ids.Device) progress {
	answer := s.askProgress(ctx, d)
	for answer.index == 0 && task.Sleep(waiting, timing.MaxResendGap) {
		answer = s.askProgress(waiting, d)
	}
	answer.silent = false
	return answer
}

// awaitMember asks a device that doesn't vote until it answers, or the recovery may go on without it. What its relays say
// doesn't count, since it may be resting, or be at one that has yet to be asked. A later survey doesn't wait out the rest again.
// One that has said that it is busy stays silent, since only a person may give up what is within reach.
func (s Survivor) awaitMember(ctx context.Context, d ids.Device) progress {
	ctx, cancel := context.WithTimeout(ctx, max(memberTime-time.Since(s.began), 2*timing.Answer))
	defer cancel()
	for tries, isRunning := 1, false; ; tries++ {
		answer := s.askProgress(ctx, d)
		if !answer.silent {
			return answer
		}
		if isRunning = isRunning || answer.busy; !task.Retry(ctx, tries, timing.FirstRetry, timing.MaxResendGap) {
			return progress{device: d, silent: isRunning}
		}
	}
}

// Name describes some devices, and gives the flags that say that they are lost.
func Name(r *roster.Roster, devices []ids.Device) (names, flags string) {
	var described, lost []string
	for _, d := range devices {
		described, lost = append(described, r.Describe(d)), append(lost, "--lost "+d.String())
	}
	return strings.Join(described, ", "), strings.Join(lost, " ")
}

func (s Survivor) name(answers []progress) (names, flags string) {
	var devices []ids.Device
	for _, a := range answers {
		devices = append(devices, a.device)
	}
	return Name(s.state().Roster, devices)
}

// askProgress gives the index 0 for a device that has nothing to offer, or is silent.
func (s Survivor) askProgress(ctx context.Context, d ids.Device) progress {
	if slices.Contains(s.givenUp, d) {
		return progress{device: d, silent: true}
	} else if s.Backup != nil && s.Backup.dismisses(s.state().Roster.Devices.Get(d)) {
		return progress{device: d}
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	call := &wire.Call{Request: &wire.Call_Progress{Progress: true}, History: council.History(s.Voters.Voters()), Warrant: s.warrant()}
	reply, err := s.Call(ctx, d, link.Urgent, call)
	if err != nil {
		// One that is too busy to answer, or is about to restart, has refused nothing.
		refused := errors.Is(err, failure.CatchingUp) || errors.Is(err, failure.Forbidden) || errors.Is(err, failure.Removed)
		answer := progress{device: d, silent: !refused, busy: errors.Is(err, failure.Overloaded), refused: refused && !errors.Is(err, failure.CatchingUp)}
		if answer.refused && call.GetHistory() != 0 { // its history may be one that lacks this device
			answer.aside = new(aside)
		}
		return answer
	}
	if s.Backup.overrules(reply.GetHistory()) {
		return progress{device: d, aside: &aside{history: reply.GetHistory(), point: council.Point{Index: reply.GetIndex(), Term: reply.GetTerm()}}}
	}
	if reply.GetHistory() == call.GetHistory() {
		if slices.Contains(s.Forfeit, d) && !s.isTrusted(progress{device: d}) {
			return progress{device: d, silent: true}
		}
		return progress{device: d, index: reply.GetIndex()}
	}
	state := s.state()
	if state.Roster == nil { // nothing shows who may have recovered it
		return progress{device: d}
	}
	lacksRight := func(recovery *wire.Council) bool { return !state.Roster.Accepts(s.Strand, recovery) }
	// A replica from before a recovery may have missed its founder's appointment. A later one can judge only the first founder.
	move, ok := s.MoveAlong(reply.GetCouncils(), func(authority ids.Device) bool { return !state.Removed(authority) })
	if !ok || !council.Continues(move.Recoveries()[0], state.History(), state.Point()) && lacksRight(move.Recoveries()[0]) {
		move, ok = s.MoveAlong(reply.GetCouncils(), state.Roster.MayRecover)
		ok = ok && !slices.ContainsFunc(move.Recoveries(), lacksRight)
	}
	if !ok {
		return progress{device: d, aside: s.asideOf(d, reply, s.MoveBack(reply.GetHistory(), reply.GetCouncils()))}
	}
	if council.Compare(move.To, move.From) < 0 || slices.Contains(s.Lost, d) {
		return progress{device: d, aside: s.asideOf(d, reply, &move)}
	}
	return progress{device: d, index: reply.GetIndex(), move: &move, unproven: slices.ContainsFunc(move.Recoveries(), lacksRight)}
}

// unheard lists the voters that have offered nothing.
func unheard(voters []ids.Device, answers []progress) []ids.Device {
	return slices.DeleteFunc(slices.Clone(voters), func(d ids.Device) bool {
		return slices.ContainsFunc(answers, func(a progress) bool { return a.device == d })
	})
}

// adoptCommitted brings the replica up to the furthest within reach, and returns the last survey.
// It names any member whose word it took for an earlier recovery.
func (s Survivor) adoptCommitted(ctx context.Context) (answers []progress, unvouched string, err error) {
	var consulted []ids.Device // the holders whose best replica was copied before a move
	for {
		voters := s.voters()
		asked := s.holders(voters)
		if answers, err = s.survey(ctx, voters); err != nil {
			return nil, "", err
		}
		state := s.state()
		donors, moving := answers, len(answers) > 0 && answers[0].move != nil
		if moving {
			if err := s.checkDead(ctx, *answers[0].move); err != nil {
				return nil, "", err
			}
			// A replica that stayed behind may show that the founder had lost its right, so the move is judged again by that.
			donors = s.stayedWithMore(answers)
			if len(donors) == 0 || slices.Equal(asked, consulted) {
				if _, err := s.furthestTrusted(answers); err != nil { // while nothing has changed
					return nil, "", err
				}
				if err := s.Leave(*answers[0].move); err != nil {
					return nil, "", err
				}
				consulted, unvouched = nil, cmp.Or(answers[0].onWordOf(state.Roster), unvouched)
				continue
			}
			consulted = asked
		}
		if len(donors) == 0 || !s.lacks(donors[0]) {
			return answers, unvouched, nil
		}
		if err := s.copyBest(ctx, donors); err != nil {
			return nil, "", err
		}
		// The copy may name voters and devices that this one had not heard of, and they may hold more.
		if !moving && slices.Equal(s.voters(), voters) && !slices.ContainsFunc(s.holders(voters), func(d ids.Device) bool { return !slices.Contains(asked, d) }) {
			return answers, unvouched, nil
		}
	}
}

// stayedWithMore returns the answers from this history that the replica could gain by.
func (s Survivor) stayedWithMore(answers []progress) []progress {
	return slices.DeleteFunc(slices.Clone(answers), func(a progress) bool { return a.move != nil || !s.lacks(a) || slices.Contains(s.Lost, a.device) })
}

// noteDonor saves the name of a donor's member, if that is another member and the donor doesn't store the strand.
// Its copy stays if the recovery fails, so the next one must name it too.
func (s Survivor) noteDonor(donor ids.Device) error {
	r := s.state().Roster
	d := r.Devices.Get(donor)
	if d.Storage || slices.Contains(s.voters(), donor) || d.Member == r.Devices.Get(s.Self).Member {
		return nil
	}
	return s.Remember(func(m *wire.Membership) { m.Unvouched = cmp.Or(r.Members.Get(d.Member).Name, m.GetUnvouched()) })
}

// lacks reports whether a device on this history has applied more than the replica can show.
func (s Survivor) lacks(a progress) bool {
	state := s.state()
	return !state.Usable() || state.History() != council.History(s.Voters.Voters()) || a.index > state.Index
}

// copyBest copies the first replica of a survey, or failing that one that is as far. Taking less would lose commits.
func (s Survivor) copyBest(ctx context.Context, answers []progress) error {
	donors, err := s.furthestTrusted(answers)
	for _, donor := range donors {
		if err := s.noteDonor(donor.device); err != nil {
			return err
		}
		if err = s.Copy(ctx, donor.device, donor.index); !errors.Is(err, failure.NoQuorum) {
			break
		}
		err = donorError{donor.device, err}
	}
	return err
}

// donorError says that a device has not given what only it has offered, as when its disk has died.
type donorError struct {
	donor ids.Device
	error
}

func (e donorError) Unwrap() error { return e.error }

// checkDead fails unless a later history's majority is gone too. One that works is for the admin to follow, or not:
// its founder may have been removed, and would be sent this device's queued writes.
func (s Survivor) checkDead(ctx context.Context, m arbiter.Move) error {
	answers, err := s.survey(ctx, slices.DeleteFunc(council.Devices(m.To), func(d ids.Device) bool { return d == s.Self }))
	if err != nil {
		return err
	}
	running := slices.DeleteFunc(answers, func(a progress) bool { return a.move == nil || !council.Has(m.To, a.device) })
	if len(running) < council.Majority(m.To) {
		return nil
	}
	names, flags := s.name(running)
	return failure.New(failure.Invalid, "the strand has been recovered already, and is stored by %s. If that was an admin's doing, open a link "+
		"from the recovered strand with `strandline join`. To recover in spite of it, say that its storage is lost (%s)", names, flags)
}

// adoptStored continues the draft with the best log within reach.
func (s Survivor) adoptStored(ctx context.Context, draft *replica.Draft, answers []progress) error {
	own := s.Replica.Log().State()
	best, end := []ids.Device{s.Self}, &wire.Reply{Index: own.GetLastIndex(), Term: own.GetLastTerm()}
	if state := s.Replica.State(); draft.Index != state.Index || draft.Checksum != state.Checksum { // a backup's, which the log may not continue
		if end, _ = serveLogEnd(s.Replica, s.endOf(draft)); end.GetIndex() == 0 || state.Diverged {
			best, end = []ids.Device{{}}, &wire.Reply{Index: draft.Index, Term: draft.Term}
		}
	}
	for _, a := range answers {
		if !slices.ContainsFunc(draft.Config.GetSeats(), func(seat *wire.Seat) bool { return bytes.Equal(seat.GetDevice(), a.device[:]) }) {
			continue
		}
		reply, err := s.askHolder(ctx, a.device, timing.Answer, &wire.Call{Request: &wire.Call_LogEnd{LogEnd: s.endOf(draft)}})
		if err != nil {
			return err
		}
		switch order := cmp.Or(cmp.Compare(reply.GetTerm(), end.GetTerm()), cmp.Compare(reply.GetIndex(), end.GetIndex())); {
		case order > 0:
			best, end = []ids.Device{a.device}, reply
		case order == 0:
			best = append(best, a.device)
		}
	}
	if best[0] == s.Self {
		return draft.AddStored()
	}
	for draft.Index < end.GetIndex() {
		reply, err := s.askHolder(ctx, best[0], entriesTime, &wire.Call{Request: &wire.Call_LogEntries{LogEntries: s.endOf(draft)}})
		// A device whose disk has failed still knows where its log ends, and logs that end alike are alike.
		switch unreadable := errors.Is(err, failure.Internal); {
		case unreadable && len(best) > 1:
			best = best[1:]
			continue
		case unreadable:
			return donorError{best[0], err}
		case err != nil:
			return err
		}
		if len(reply.GetEntries()) == 0 {
			return errLogChanged
		}
		for _, data := range reply.GetEntries() {
			e := new(raftpb.Entry)
			if err := wire.Unmarshal(data, e); err != nil {
				return err
			}
			if err := draft.Add(e); err != nil {
				return err
			}
		}
	}
	return nil
}

var errLogChanged = failure.New(failure.Overloaded, "a storage device's log changed during the recovery; try again")

func (s Survivor) endOf(d *replica.Draft) *wire.LogAfter {
	return &wire.LogAfter{Index: d.Index, Term: d.Term, Warrant: s.warrant()}
}

// askHolder calls a device that has answered the survey. Going on without it would lose what it holds, so its silence is an error.
func (s Survivor) askHolder(ctx context.Context, d ids.Device, patience time.Duration, call *wire.Call) (*wire.Reply, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, failure.New(failure.NoQuorum, "a storage device stopped answering during the recovery; try again"))
	defer cancel()
	call.Warrant = s.warrant()
	return s.Call(ctx, d, link.Urgent, call)
}

// Answer serves a member's survey.
func Answer(strand ids.Strand, r *replica.Replica, from ids.Device, call *wire.Call) (*wire.Reply, error) {
	switch {
	case call.GetLogEnd() != nil:
		return serveLogEnd(r, call.GetLogEnd())
	case call.GetLogEntries() != nil:
		return serveLogEntries(strand, r, from, call.GetLogEntries())
	default:
		return progressOf(r.State(), call.GetHistory()), nil
	}
}

// serveLogEnd gives the log's last entry, or nothing if the log lacks the asker's.
func serveLogEnd(r *replica.Replica, after *wire.LogAfter) (*wire.Reply, error) {
	log := r.Log()
	switch term, err := log.Term(after.GetIndex()); {
	case errors.Is(err, raft.ErrUnavailable), err == nil && term != after.GetTerm():
		return new(wire.Reply), nil
	case err != nil:
		return nil, errLogChanged
	}
	end := log.State()
	return &wire.Reply{Index: end.GetLastIndex(), Term: end.GetLastTerm()}, nil
}

// serveLogEntries gives stored entries, committed or not, to a device that may recover the strand.
func serveLogEntries(strand ids.Strand, r *replica.Replica, to ids.Device, after *wire.LogAfter) (*wire.Reply, error) {
	end, err := serveLogEnd(r, after)
	if err != nil || end.GetIndex() <= after.GetIndex() {
		return new(wire.Reply), err
	}
	entries, err := r.Log().Entries(after.GetIndex()+1, end.GetIndex()+1, entriesBytes)
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return nil, errLogChanged
	} else if err != nil {
		return nil, err
	}
	draft, err := r.Draft()
	if err != nil {
		return nil, err
	}
	defer draft.Release()
	if err := draft.AddStored(); err != nil {
		return nil, err
	}
	members, err := draft.Roster()
	if err != nil {
		return nil, err
	} else if members.HasRemoved(to) || !members.MayRecover(council.Behind(strand, to, after.GetWarrant())) { // a removal that is only stored may have been acknowledged
		return nil, ErrNotAdmin
	}
	reply := new(wire.Reply)
	for _, e := range entries {
		reply.Entries = append(reply.Entries, wire.Marshal(e))
	}
	return reply, nil
}
