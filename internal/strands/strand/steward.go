package strand

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/role"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// steward makes the device what package role says that it should be. Any change kicks it, and it makes one at a time.
type steward struct {
	*local.Strand
	roles     *roles
	seat      *voting.Seat
	copier    *follow.Copier
	reader    *localtxn.Reader
	submitter *txn.Submitter
	remote    *txn.RemoteClient
	admission *Admission
	circle    *circle
	histories *histories
	usher     *usher
	readmit   func()
	offerKey  func()

	// running says which tasks are being performed.
	running     [role.Tasks]atomic.Bool
	handingOver atomic.Bool
	removing    atomic.Bool
	// aliased says that this run has recorded the strand's name here, which the replica may not show yet.
	aliasing, aliased atomic.Bool

	copyReport    *copyReport
	reportingCopy atomic.Bool
}

// adjust brings everything in line with the replica and the membership.
func (s *steward) adjust() {
	if s.roles.lock.TryLock() { // whoever holds it kicks the steward afterwards
		if s.Context().Err() == nil {
			s.roles.change()
		}
		s.roles.lock.Unlock()
	}
	if s.Context().Err() != nil {
		return
	}
	s.circle.update()
	s.usher.review()
	s.submitter.Outbox.NoteRestores()
	s.histories.arbiter.Review()
	if _, again := s.JoinedAgain(); again && !s.Removed() {
		s.readmit()
	}
	if s.owesCopyReport() {
		s.Chore(&s.reportingCopy, s.reportCopy)
	}
	if s.mayFinishRemovals(s.Replica.State()) {
		s.Chore(&s.removing, s.finishRemovals)
	}
	s.MendArchiveSoon()
	s.EraseArchiveSoon()
	s.offerKey()
	if s.owesAlias() {
		s.Chore(&s.aliasing, s.recordAlias)
	}
	if _, todo := role.Next(s.Facts()); todo != role.None {
		s.Chore(&s.running[todo], func(ctx context.Context) error { return s.perform(ctx, todo) })
	} else if !s.Removed() && s.mayHandToHosts(s.Replica.State()) {
		s.Chore(&s.handingOver, s.handToHosts)
	}
}

func (s *steward) perform(ctx context.Context, todo role.Task) error {
	switch todo {
	case role.Redeem:
		return s.admission.joiner().Resume(ctx)
	case role.Copy:
		return s.copyPages(ctx)
	case role.Outline:
		return s.remote.RenewOutline(ctx)
	case role.Verify:
		return s.verify(ctx)
	case role.TakeSeat:
		return s.takeSeat(ctx)
	default:
		return nil
	}
}

// verify catches up with the quorum, which a restored or copied disk must do before it answers anything.
func (s *steward) verify(ctx context.Context) error {
	s.seat.Reclaim(ctx)
	_, err := s.reader.CatchUp(ctx)
	return err
}

// copyPages brings the replica up to a voter's, by pages or by the log. Meanwhile it stays readable,
// and the device neither votes nor follows.
func (s *steward) copyPages(ctx context.Context) error {
	s.roles.lock.Lock()
	defer s.roles.lock.Unlock()
	if next, _ := role.Next(s.Facts()); next != role.Copying {
		return nil
	}
	s.roles.drop()
	s.Device.Metrics.Copies.Inc()
	if err := s.histories.leave(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.roles.stopCopy.Store(&cancel)
	go func() {
		_ = s.Replica.Advanced().Until(ctx, func() bool { return s.Removed() || s.Replica.MustAbandon() }) // either way the copy is over
		cancel()
	}()
	floor, err := s.floorAfterNoCopy(ctx)
	if err != nil {
		return err
	}
	var needed atomic.Bool
	s.Go(func() {
		if s.awaitNeedOfVote(ctx) {
			needed.Store(true)
			cancel()
		}
	})
	if err = s.copier.FromVoters(ctx, floor); err != nil && needed.Load() {
		s.Copied() // the next leader says whether a copy is still needed
		return nil
	}
	return err
}

// awaitNeedOfVote reports whether a voter that is copying only because it lags must go back to its seat. That is when the
// others make no majority, and none has anything newer to give. One may have it in its log, and need this vote to apply it.
func (s *steward) awaitNeedOfVote(ctx context.Context) bool {
	for task.Sleep(ctx, timing.Search) {
		if facts := s.Facts(); !facts.Continuable() || !facts.Seated() {
			return false
		}
		if courier.Unreached(s.Courier.Poll(ctx)) && s.Courier.Furthest() <= s.Replica.State().Index {
			return true
		}
	}
	return false
}

// takeSeat has the device added to the Raft group.
func (s *steward) takeSeat(ctx context.Context) error {
	expendable, err := s.settleDoubt(ctx)
	if err != nil {
		return err
	}
	isNew := !s.Facts().Seated()
	if isNew {
		if err := s.InheritArchive(ctx); err != nil {
			return err
		}
	}
	op, err := s.seat.Announcement(ctx, expendable)
	if op == nil {
		return err
	}
	if isNew {
		seat := s.Facts().Seat()
		if err := s.Remember(func(m *wire.Membership) { m.HeirSeat = seat }); err != nil {
			return err
		}
	}
	receipt, err := s.submitter.SubmitOwn(ctx, &wire.Transaction{Op: op})
	if err != nil {
		return err
	}
	return s.reader.WaitApplied(ctx, receipt.Index)
}

// settleDoubt returns once the device has its old seat again, or has seen a majority work without it, which makes it expendable.
// It prefers the first, which wakes no idle strand and writes nothing to its log.
func (s *steward) settleDoubt(ctx context.Context) (expendable bool, err error) {
	if s.seat.WaitsQuietly() {
		return false, errUnconfirmed
	}
	s.seat.Reclaim(ctx)
	if !s.seat.InDoubt() {
		return false, nil
	}
	if s.seat.NeedsRollCall() && s.seat.AwaitsOnlyVoters() && s.seat.MayReclaimNow() {
		s.ProbeSoon() // one that has lost the strand then asks for its ticket
		return false, errUnconfirmed
	}
	if err := s.Courier.Poll(ctx); err != nil {
		return false, err
	}
	if s.seat.MayReclaimNow() {
		s.seat.Reclaim(ctx)
	}
	if !s.seat.InDoubt() {
		return false, nil
	}
	if _, err := s.reader.CatchUp(ctx); err != nil { // which also settles any change of voters that the roll call found pending
		return false, err
	}
	if s.seat.NeedsRollCall() {
		return false, errUnconfirmed
	}
	return true, nil
}

var errUnconfirmed = errors.New("not every storage device has answered the roll call")

// floorAfterNoCopy returns the least log index for the first copy of a device that has kept none, and otherwise 0.
// That is a read index, so the copy is no older than any that the device once showed, and can be read once it is whole.
func (s *steward) floorAfterNoCopy(ctx context.Context) (uint64, error) {
	if s.Replica.State().Roster != nil || s.Outline() == nil {
		return 0, nil
	}
	if err := s.reportCopy(ctx); err != nil {
		return 0, err
	}
	verify := s.reader.BeginVerifying()
	index, err := s.reader.ReadIndex(ctx)
	if err != nil {
		return 0, err
	}
	return index, s.Remember(verify)
}
