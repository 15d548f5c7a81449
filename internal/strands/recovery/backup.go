package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/backup"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A backup is one more replica within reach. While it is the furthest, the survey goes by its roster and its index.
// Its pages are installed only with the new history's first state, so a recovery that stops leaves none of them behind.

// Backup is a file to recover from, with the admin's word on it.
type Backup struct {
	*backup.File
	// Remove are those of its members and devices that are not to come back.
	Remove []roster.Target
	// Overrule has it adopted though the strand has gone on without its last commits, and has made others.
	Overrule bool

	// Member is the one that the device acts for, unless it has never joined. Known is its own roster or outline, or nil.
	Member string
	Known  *roster.Roster
	// Serving says that the device is the only voter, and is working.
	Serving bool

	// overruled is the first council of the history that the file has been preferred to, or nil.
	overruled *wire.Council
	// reports has what each device in reach says of removals.
	reports map[ids.Device]report
}

type report struct {
	roster.Removals
	// refusal says why the device won't tell: it knows the asker to be removed, or is of an earlier release.
	refusal error
}

func historyOf(c *wire.Council) *wire.Council { return council.Renumbered(c, 0) }

// state is that of the replica, or of the backup while that is further.
func (s Survivor) state() *replica.State {
	own := s.Replica.State()
	if b := s.Backup; b != nil && (own.Roster == nil || b.overrules(own.History()) ||
		cmp.Or(council.Compare(historyOf(b.State.Council()), historyOf(own.Council())), cmp.Compare(b.State.Index, own.Index)) > 0) {
		return b.State
	}
	return own
}

func (b *Backup) overrules(history uint64) bool {
	return b != nil && b.overruled != nil && council.History(b.overruled) == history
}

// turnToBackup has the device know the file's voters, if they are newer than its own. The admin's passing it is consent to its history.
func (s Survivor) turnToBackup(ctx context.Context) error {
	if s.Backup.Serving { // which must not stop for nothing
		if useful, _, err := s.prefersBackup(ctx); err != nil || !useful {
			return cmp.Or[error](err, failure.New(failure.Invalid, "the strand is working, and holds all that the backup does, so it needs no recovery. To go back, restore an export"))
		}
	}
	councils, known := s.Backup.State.Config.GetCouncils(), s.Backup.Known
	isGivenUp := func(c *wire.Council) bool {
		return council.IsRecovery(c) && known.ChoiceAgainst(council.History(c)) != nil
	}
	if known != nil && !s.Backup.Overrule && slices.ContainsFunc(councils, isGivenUp) { // which began later, and so would pass for further
		return failure.New(failure.Invalid, "the strand was not recovered, since the backup is from a history that an admin has given up for this device's. "+
			"Do without it, or use another. To go on from it all the same, and lose the commits of the chosen history, add --overrule")
	}
	if move, ok := s.MoveAlong(councils, func(ids.Device) bool { return true }); ok && council.Compare(move.To, move.From) > 0 {
		if !s.mayRecover(s.Backup.State.Roster) && !MayRecover(known, s.authority()) { // while nothing has changed
			return ErrNotAdmin
		}
		move.Relays = s.Backup.State.Roster.Relays
		if err := s.Leave(move); err != nil {
			return err
		}
		s.seek()
		return s.CheckNeed(ctx, s.Lost)
	}
	return nil
}

// seek has the network look for the newcomers and the backup's devices, of which this one may know none, until [Survivor.Recover] returns.
func (s Survivor) seek() {
	if newcomers := s.newcomers(); s.Backup != nil || len(newcomers) > 0 {
		s.Network.SetCircle(s.errand, link.Circle{Relays: s.relays(), Peers: s.holders(s.voters()), Stores: s.voters(), Unproven: newcomers})
	}
}

// prefersBackup compares the file with the replica. parts says that it is to be adopted, though the replica holds commits that it lacks.
func (s Survivor) prefersBackup(ctx context.Context) (prefers, parts bool, _ error) {
	b, own := s.Backup, s.Replica.State()
	if own.Roster != nil && own.Damaged && !own.Diverged && !b.Overrule && own.Position > b.State.Position {
		return false, false, failure.New(failure.Invalid, "the strand was not recovered, since this device's copy has commits up to position %d that the backup lacks, and is damaged. "+
			"Bring another copy within reach. Or to go on from the backup, add --overrule: what can be read of this one is then saved to a file", own.Position)
	} else if own.Roster == nil || own.Damaged {
		return true, own.Roster != nil, nil
	}
	head, err := s.Replica.Draft()
	if err != nil {
		return false, false, err
	}
	defer head.Release()
	holdsAll := func(later pages.Source, at uint64, earlier pages.Source, from uint64) (bool, error) {
		return sequencer.Descends(ctx, s.Replica.Pool, sequencer.State{Pages: earlier, Position: from},
			sequencer.State{Pages: later, Position: at, Recovered: true})
	}
	holdsReplica, first := holdsAll(b, b.State.Position, head, head.Position)
	holdsBackup, second := holdsAll(head, head.Position, b, b.State.Position)
	isAhead := s.state() == b.State
	switch err := cmp.Or(first, second); {
	case err != nil:
		return false, false, err
	case holdsBackup:
		return holdsReplica && isAhead, false, nil
	case holdsReplica:
		return true, false, nil
	}
	// Only so many tenures are kept. A state from before them all can be placed only by its history and index.
	tenure, err := sequencer.State{Pages: head, Position: b.State.Position}.Tenure(s.Replica.Pool)
	if file := (aside{history: b.State.History(), point: b.State.Point()}); err != nil || tenure == 0 && b.State.Position < head.Position && file.isWithin(head) {
		return false, false, err
	}
	isLater := council.Compare(historyOf(b.State.Council()), historyOf(own.Council())) > 0 && !b.Serving
	recovery := council.SinceRecovery(own.Config.GetCouncils())
	isUnused := len(recovery) > 0 && own.Position == recovery[0].GetOrigin() &&
		council.IsChildOf(recovery[0], b.State.History()) && recovery[0].GetAdopted() <= b.State.Index
	if b.Overrule || isLater || isUnused || own.Diverged {
		return true, true, nil
	}
	return false, false, failure.New(failure.Invalid, "the strand was not recovered, since it has gone on without the backup's last commits, and has made others, up to position %d. "+
		"To go on from the backup, add --overrule: those others are then saved to a file, and queued writes among them are sent again. To keep them, do without the backup", own.Position)
}

// draft starts from the replica or the backup, whichever holds more. It returns nil if the survey must be made again, since
// the backup has been preferred to a later history. parts says that the replica must be saved before the draft replaces it.
func (s Survivor) draft(ctx context.Context) (_ *replica.Draft, parts bool, err error) {
	prefers := false
	if s.Backup != nil {
		if prefers, parts, err = s.prefersBackup(ctx); err != nil {
			return nil, false, err
		}
	}
	if !prefers {
		// If the history that the replica was to make way for is gone too, the replica is the best that is left.
		if s.Replica.State().Diverged {
			if err := s.Abandon(ctx); err != nil {
				return nil, false, err
			}
		}
		draft, err := s.Replica.Draft()
		return draft, false, err
	}
	if own := s.Replica.State(); s.state() == own && own.History() != s.Backup.State.History() {
		s.Backup.overruled = own.Council()
		return nil, false, nil
	}
	return s.Replica.DraftOn(s.Backup, s.Backup.State), parts || s.Replica.State().Diverged, nil
}

// hear adds to what the devices have said before.
func (b *Backup) hear(reports map[ids.Device]report) {
	for d, r := range reports {
		if _, hasSpoken := b.reports[d]; r.refusal == nil || !hasSpoken {
			b.reports[d] = r
		}
	}
}

// untold describes the devices that have refused to tell.
func (b *Backup) untold(r *roster.Roster) (names []string) {
	for _, d := range slices.SortedFunc(maps.Keys(b.reports), ids.Device.Compare) {
		if said := b.reports[d]; (said.refusal != nil || said.Withheld) && !b.dismisses(r.Devices.Get(d)) {
			names = append(names, r.Describe(d))
		}
	}
	return names
}

// checkTold fails if a device withholds a removal, until the admin has said to go on without its word.
func (s Survivor) checkTold(r *roster.Roster) error {
	withholders := slices.DeleteFunc(slices.SortedFunc(maps.Keys(s.Backup.reports), ids.Device.Compare), func(d ids.Device) bool {
		return !s.Backup.reports[d].Withheld || s.Backup.dismisses(r.Devices.Get(d)) || slices.Contains(s.Lost, d)
	})
	if len(withholders) == 0 {
		return nil
	}
	names, flags := Name(r, withholders)
	return failure.New(failure.Forbidden, "the strand was not recovered, since somebody has been removed since the backup, and the devices that know who don't take this one for an admin's: %s. "+
		"Use the newest recovery key and backup. Or ask their users, add --remove for each who no longer belongs, and go on with %s", names, flags)
}

// maxKeepers bounds the devices that one report can have a survey ask.
const maxKeepers = 256

// latecomers lists the storage and admins' devices that some report has, and the roster lacks. They may hold all that came after it.
func (s Survivor) latecomers() []ids.Device {
	if s.Backup == nil {
		return nil
	}
	r, found := s.state().Roster, map[ids.Device]bool{}
	for witness, report := range s.Backup.reports {
		for _, id := range report.Keepers[:min(len(report.Keepers), maxKeepers)] {
			d, err := ids.ParseDevice(id)
			if _, isKnown := r.Devices.Find(d); err == nil && !isKnown && d != s.Self && !s.Backup.dismisses(r.Devices.Get(witness)) {
				found[d] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), ids.Device.Compare)
}

// askRemovals returns what every device in reach knows of removals, if there is a backup.
func (s Survivor) askRemovals(ctx context.Context) map[ids.Device]report {
	if s.Backup == nil {
		return nil
	}
	reports, knownTo := map[ids.Device]report{}, max(s.state().Position, 1)
	if own := s.Backup.Known; own != nil {
		knownTo = max(knownTo, own.LastRemoval())
	}
	s.seek()
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	var mu sync.Mutex
	var asking task.Group
	for _, d := range s.holders(nil) {
		asking.Go(func() {
			reply, err := s.Call(ctx, d, link.Urgent, &wire.Call{Request: &wire.Call_Removals{Removals: knownTo}, Warrant: s.warrant()})
			said := report{refusal: err}
			if err == nil && json.Unmarshal(reply.GetBody(), &said.Removals) == nil || errors.Is(err, failure.Forbidden) || errors.Is(err, failure.Removed) {
				task.Locked(&mu, func() { reports[d] = said })
			}
		})
	}
	asking.Wait()
	return reports
}

// dismisses reports whether the admin has said that a device is not to come back. Its copy and its word then count for nothing.
func (b *Backup) dismisses(d roster.Device) bool {
	return b != nil && slices.ContainsFunc(b.Remove, func(t roster.Target) bool { return t.Member == d.Member && (t.Device.IsZero() || t.Device == d.ID) })
}

// witnessAgainst returns a device that knows of another's removal, since the admission that a roster has of that.
func (s Survivor) witnessAgainst(r *roster.Roster, d ids.Device) (witness ids.Device, found bool) {
	if s.Backup == nil {
		return witness, false
	}
	for _, witness := range slices.SortedFunc(maps.Keys(s.Backup.reports), ids.Device.Compare) {
		said := s.Backup.reports[witness]
		if (said.Took(r.Devices.Get(d)) || d == s.Self && errors.Is(said.refusal, failure.Removed)) && !s.Backup.dismisses(r.Devices.Get(witness)) {
			return witness, true
		}
	}
	return witness, false
}

// renewal returns the change of a draft's roster, and describes the devices that go on another's word.
// Anybody's word removes a device, which can be invited back. A member can't be, so that takes a word that the strand trusts.
func (s Survivor) renewal(r *roster.Roster) (n roster.Renewal, removed []string, _ error) {
	b := s.Backup
	n = roster.Renewal{Authority: s.authority(), Member: b.Member, Consent: roster.SignConsent(s.Key, s.Strand), Remove: slices.Clone(b.Remove)}
	n.Strand, n.Actor, n.Now = s.Strand, s.Self, s.Now()
	for _, d := range r.Active(func(d roster.Device) bool { return !b.dismisses(d) }) {
		witness, found := s.witnessAgainst(r, d.ID)
		if found && d.ID == s.Self {
			return n, nil, failure.New(failure.Forbidden, "the strand was not recovered, since %s says that this device has been removed. "+
				"If that is the one which was removed, add --remove %s", r.Describe(witness), witness)
		} else if found {
			n.Remove, removed = append(n.Remove, roster.Target{Member: d.Member, Device: d.ID}), append(removed, r.Describe(d.ID)+", says "+r.Describe(witness))
		}
	}
	for witness, report := range b.reports {
		if witness == s.Self || !b.dismisses(r.Devices.Get(witness)) && s.isTrusted(progress{device: witness}) {
			for _, member := range report.Members {
				n.Remove = append(n.Remove, roster.Target{Member: member})
			}
		}
	}
	return n, removed, nil
}
