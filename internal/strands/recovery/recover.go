package recovery

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Result says where a recovered strand went on from.
type Result struct {
	// Adopted is the last position that was kept, and Position the first of the new history.
	Adopted, Position uint64
	// Unvouched names the other member whose replica was adopted, unless that was a storage device's.
	// Nothing is left to check its pages against, so the name is from the roster as it was before.
	Unvouched string
	// Unheard are the voters that gave no answer. Any commits that only they held are lost.
	Unheard []ids.Device
	// Missed describes the other devices that gave none, and of which the same is true.
	Missed []string
	// Unlisted are the lost storage devices whose lists of copies were not all to be had. A member that only they knew may not have been asked.
	Unlisted []ids.Device
	// PassedOver describes the devices that answered from another history, where they may hold commits that this one lacks.
	PassedOver []string
	// FromBackup says that no replica held more than the backup.
	FromBackup bool
	// Removed describes the devices that a recovery with a backup has removed on another device's word.
	Removed []string
	// Untold describes the devices that would not tell it of removals, since they don't know this one or its key.
	Untold []string
}

// Survivor is an admin's device, or one with an admin's recovery key, that has found no majority. Nothing else may change its replica while it recovers.
type Survivor struct {
	*arbiter.Arbiter
	Key ed25519.PrivateKey
	// RecoveryKey is nil unless the recovery is to rest on that.
	RecoveryKey ed25519.PrivateKey
	Replica     *replica.Replica
	Presence    *discovery.Presence
	// Backup is nil unless the admin has brought one.
	Backup *Backup
	// Lost are the devices that the admin says are gone for good.
	Lost []ids.Device
	// Forfeit are those of them that were named one by one, so that an untrusted copy on them is passed over even if they answer.
	Forfeit []ids.Device
	// Trusts reports whether the admin will take the copy of a device that the strand doesn't trust with its data.
	Trusts func(ids.Device) bool
	// CheckNeed fails if the strand has a working majority, or may have one among the devices that are not lost.
	CheckNeed func(ctx context.Context, lost []ids.Device) error
	// Disk is the present identity of the device's disk.
	Disk uint64
	// Level is the program's.
	Level level.Level
	// Copy brings the replica up to an index of another device's.
	Copy func(ctx context.Context, from ids.Device, index uint64) error
	// Abandon saves a copy of a replica that has diverged.
	Abandon func(ctx context.Context) error
	// Leave puts the device on another's history, and Enter on the one that it has just started, given the state before.
	Leave func(arbiter.Move) error
	Enter func(m arbiter.Move, before *replica.State) error

	began time.Time
	// errand names the circle in which the backup's devices and the newcomers are sought.
	errand ids.Strand
	lists  *lists
	// first are the voters that the device believed in when it began.
	first *wire.Council
	// givenUp are the lost devices that answer, but have failed to give what they hold.
	givenUp []ids.Device
}

// ErrNotAdmin refuses a recovery, or the uncommitted entries that one asks for.
var ErrNotAdmin = failure.New(failure.Forbidden, "only an admin can recover a strand, on their own device or with a recovery key that is still valid")

func (s Survivor) mayRecover(r *roster.Roster) bool {
	if s.Backup != nil {
		return r.MayRenew(s.Self, s.authority(), s.Backup.Member)
	}
	return r.Admits(s.Self) && r.MayRecover(s.authority())
}

// authority returns the device or recovery key that the recovery rests on.
func (s Survivor) authority() ids.Device { return council.Behind(s.Strand, s.Self, s.warrant()) }

func (s Survivor) warrant() *wire.Signature {
	if s.RecoveryKey == nil {
		return nil
	}
	return council.Warrant(s.RecoveryKey, s.Strand, s.Self)
}

// Recover continues the strand from the most advanced replica within reach, with this device as its only voter.
// Commits that no such replica holds are lost.
func (s Survivor) Recover(ctx context.Context) (Result, error) {
	s.errand, s.lists = ids.NewStrand(), newLists()
	defer s.Network.DropCircle(s.errand)
	if s.first = s.Voters.Voters(); s.Backup != nil {
		s.Backup.reports = map[ids.Device]report{s.Self: {Removals: s.Backup.Known.Removals()}}
		if err := s.turnToBackup(ctx); err != nil {
			return Result{}, err
		}
	} else if s.state().Roster == nil {
		if err := s.copyFirst(ctx); err != nil {
			return Result{}, err
		}
	}
	if err := s.checkLevel(s.state().Roster); err != nil {
		return Result{}, err
	}
	s.began, s.first = time.Now(), slices.MaxFunc([]*wire.Council{s.first, s.Voters.Voters()}, council.Compare)
	var result Result
	if err := s.checkAuthority(ctx); err != nil {
		return Result{}, err
	}
	for attempts := 1; ; attempts++ {
		news, err := s.attempt(ctx, &result)
		switch failed, ofDonor := errors.AsType[donorError](err); {
		case ofDonor && slices.Contains(s.Lost, failed.donor):
			s.givenUp = append(s.givenUp, failed.donor)
			attempts--
		case ofDonor:
			name, flag := s.name([]progress{{device: failed.donor}})
			return Result{}, failure.New(failure.NoQuorum, "the strand was not recovered, since %s holds commits that nobody else does, and can't give them: %v. "+
				"Try again, or to give them up, say that it is lost (%s)", name, failed.error, flag)
		case err != nil:
			return Result{}, err
		case len(news) == 0:
			result.Unvouched = cmp.Or(s.Membership().GetUnvouched(), result.Unvouched)
			_ = s.Remember(func(m *wire.Membership) { m.Unvouched = "" }) // or the next recovery warns once too often
			return result, nil
		case attempts == maxAttempts:
			names, flags := s.name(news)
			return Result{}, failure.New(failure.Overloaded, "the strand was not recovered, since more kept turning up, last on %s. "+
				"Its storage may be running out of this device's reach. Try again, or to go on in spite of that, add %s", names, flags)
		}
	}
}

// copyFirst gives a device whose disk was emptied a replica to start from. It knows only of the voters, and of the
// members that it named in its own ticket as the only one.
func (s Survivor) copyFirst(ctx context.Context) error {
	var err error = failure.New(failure.NoQuorum, "the strand was not recovered, since this device has no copy of it, and none of its storage devices offers one. "+
		"Bring one of those back, or run `strandline recover` on a device that has a copy, with a recovery key unless it is an admin's")
	donors := s.voters()
	for _, id := range s.Membership().GetCopyHolders() {
		if d, ok := ids.DeviceFrom(id); ok {
			donors = append(donors, d)
		}
	}
	var untrusted []progress
	for _, donor := range donors {
		answer := s.askProgress(ctx, donor)
		if answer.index == 0 {
			continue
		}
		if !s.isTrusted(answer) {
			untrusted = append(untrusted, answer)
			continue
		}
		if !slices.Contains(s.voters(), donor) { // only its own copy says whose it is, so the warning can't rest on that
			if err := s.Remember(func(m *wire.Membership) { m.Unvouched = donor.Short() }); err != nil {
				return err
			}
		}
		if err = s.Copy(ctx, donor, answer.index); err == nil {
			return s.noteDonor(donor)
		} else if !errors.Is(err, failure.NoQuorum) {
			return err
		}
	}
	if len(untrusted) > 0 {
		slices.SortStableFunc(untrusted, func(a, b progress) int { return cmp.Compare(b.index, a.index) })
		err = s.errUntrusted(untrusted)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// checkAuthority comes before any move to another history. For a key or an appointment that the replica doesn't know, it first catches up on its own.
func (s Survivor) checkAuthority(ctx context.Context) error {
	mayRecover := func() bool {
		r := s.state().Roster
		return MayRecover(r, s.authority()) || s.Backup != nil && s.mayRecover(r)
	}
	if mayRecover() {
		return nil
	}
	answers, err := s.survey(ctx, nil) // which waits for no voter
	if donors := s.stayedWithMore(answers); len(donors) > 0 {
		err = s.copyBest(ctx, donors)
	}
	if err == nil && !mayRecover() {
		return ErrNotAdmin
	}
	return err
}

// attempt gathers what is within reach, and starts the new history unless it returns news of more.
// What it has copied stays, and so does the result's note of whose that was.
func (s Survivor) attempt(ctx context.Context, result *Result) (news []progress, err error) {
	answers, unvouched, err := s.adoptCommitted(ctx)
	if err != nil {
		return nil, err
	}
	result.Unvouched = cmp.Or(unvouched, result.Unvouched)
	// A stranger's word is too little to go on from, but its founder may be a true admin, and a later recovery would undo its work.
	shown := s.askStranger(ctx, s.holders(s.voters()))
	if shown.move != nil {
		if err := s.checkDead(ctx, *shown.move); err != nil {
			return nil, err
		}
	}
	draft, parts, err := s.draft(ctx)
	if err != nil {
		return nil, err
	} else if draft == nil {
		return s.attempt(ctx, result)
	}
	defer draft.Release()
	if err := s.adoptStored(ctx, draft, answers); err != nil {
		return nil, err
	}
	voters := s.voters()
	result.Unheard = unheard(voters, answers)
	// Voters that have come back meanwhile would go on acknowledging commits that the recovery lacks.
	if len(voters)-len(result.Unheard) >= council.Majority(s.Voters.Voters()) {
		if err := s.CheckNeed(ctx, s.Lost); err != nil {
			return nil, err
		}
	}
	if news, err = s.lookAgain(ctx, draft, answers, shown, result); err != nil || len(news) > 0 {
		return news, err
	}
	s.fileOwnList(ctx)
	if err := s.startHistory(ctx, draft, parts, result); err != nil {
		return nil, err
	}
	result.Adopted, result.Position = draft.Position, s.Replica.State().Position
	result.FromBackup = s.Backup != nil && draft.Position == s.Backup.State.Position
	return nil, nil
}

// checkLevel refuses to leave a strand with an only voter that could never lead it.
func (s Survivor) checkLevel(r *roster.Roster) error {
	if r.Level <= s.Level {
		return nil
	}
	return failure.New(failure.UpgradeRequired, "the strand was not recovered, since it has level %d and this program %d: upgrade this device", r.Level, s.Level)
}

// startHistory first saves the replica if that parts from the draft.
func (s Survivor) startHistory(ctx context.Context, head *replica.Draft, parts bool, result *Result) error {
	r, err := head.Roster()
	if err != nil {
		return err
	}
	if !s.mayRecover(r) { // a removal that is only stored may have been acknowledged
		return ErrNotAdmin
	}
	if err := s.checkLevel(r); err != nil {
		return err
	}
	tenure, err := sequencer.State{Pages: head, Position: head.Position}.Tenure(s.Replica.Pool)
	if err != nil {
		return err
	}
	seat, known, councils := ids.Nonce(), s.Voters.Voters(), head.Config.GetCouncils()
	from := council.Point{Index: head.Index, Term: head.Term, Position: head.Position, Tenure: tenure}
	newest := slices.MaxFunc([]*wire.Council{known, s.first}, council.Compare) // the survey may have led back to an earlier history
	next := council.NewRecovery(s.Key, s.Strand, councils[len(councils)-1], newest, from, s.Now())
	if s.RecoveryKey != nil {
		council.Authorize(s.RecoveryKey, s.Strand, next)
	}
	renew := func(sys programs.System) error { return roster.Recover(sys, s.Self, s.authority(), seat) }
	if s.Backup != nil {
		if err := s.checkTold(r); err != nil {
			return err
		}
		var n roster.Renewal
		if n, result.Removed, err = s.renewal(r); err != nil {
			return err
		}
		result.Untold = s.Backup.untold(r)
		n.Position, n.Applied = next.GetOrigin(), head.Index
		renew = func(sys programs.System) error { return n.Recover(sys, seat) }
	}
	if parts {
		if err := head.Try(renew); err != nil { // which may yet refuse
			return err
		}
		// An abandoned log is not replayed, and a recovery that is repeated after a crash must still find the removals in it.
		if s.Replica.State().Usable() {
			if _, err := s.Replica.Pages().Checkpoint(); err != nil {
				return err
			}
		}
		s.Replica.Diverge(errors.New("the strand goes on from a backup"))
		if err := s.Abandon(ctx); err != nil {
			return err
		}
	}
	before := s.Replica.State()
	// The seat is noted first and taken on entering, so after a crash or an error the recovery has either changed nothing or is whole.
	if err := s.Remember(func(m *wire.Membership) { m.RecoverySeat, m.RecoveryDisk = seat, s.Disk }); err != nil {
		return err
	}
	first := replica.Beginning{
		From: head, Councils: append(slices.Clone(councils), next), Seat: seat,
		Change: func(sys programs.System) error {
			return cmp.Or(renew(sys), sequencer.SignRecovery(sys, from.Position))
		},
	}
	if err := first.Install(ctx, s.Replica.Pool, s.Replica.Pages()); err != nil {
		return err
	}
	if err := s.Replica.Replaced(); err != nil {
		return err
	}
	// The admin may have been removed without knowing it, so it keeps a notice of its own recovery as others do.
	return s.Enter(arbiter.Move{From: known, To: next, Steps: []*wire.Council{next}}, before)
}
