package strand

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// copyReport is what this run last told the roster of keeping a copy, which the replica may not show yet.
type copyReport struct {
	// lock is held during a report, and from that of a drop until the drop is recorded.
	lock task.LongLock
	// noCopy is nil until there has been a report.
	noCopy atomic.Pointer[bool]
	// keptAt is the log index of the last report, if that committed and said that the copy stays, and otherwise 0.
	keptAt atomic.Uint64
	// confining says that the copy is being dropped for the loss of read.
	confining atomic.Bool
}

// DropCopy records that the device is to keep no copy. The caller must then close the strand and open it again,
// which deletes the replica. It needs a majority, so that it can't delete what has become the last copy.
func (s *Strand) DropCopy(ctx context.Context) error {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	if err := s.copyReport.lock.LockUnless(ctx); err != nil {
		return err
	}
	defer s.local.Changed() // if the copy stays after all, the steward tells the roster
	defer s.copyReport.lock.Unlock()
	if err := s.announceDrop(ctx); err != nil {
		return err
	}
	history := s.local.History()
	_, encoded, err := s.remote.AskOutline(ctx, false)
	if err != nil {
		return err
	}
	if s.local.Replica.MustAbandon() {
		return failure.New(failure.CatchingUp, "this device holds commits that the strand lacks, and has yet to save them to a file")
	}
	s.submitter.Outbox.Heard(s.local.Replica.State().Position) // the replica will no longer tell
	if err := s.MakeRoom(); err != nil {
		return err
	}
	return s.local.Remember(func(m *wire.Membership) {
		m.NoCopy, m.EraseCopy, m.Link = true, true, ""
		m.Outline, m.OutlineHistory = encoded, history
	})
}

// announceDrop commits that the device keeps no copy, while it still has one. From then on it can't be given storage.
func (s *Strand) announceDrop(ctx context.Context) error {
	err := s.pursue(ctx, timing.Patience, func(Receipt) []byte { return roster.DropCopy() })
	inDoubt := errors.Is(err, failure.UnknownOutcome)
	if err == nil || inDoubt {
		s.copyReport.noCopy.Store(new(true))
	}
	if inDoubt { // the copy certainly stays
		return cmp.Or(context.Cause(ctx), txn.ErrUnanswered)
	}
	return err
}

// FetchCopy has a device that keeps no copy start on one.
func (s *Strand) FetchCopy() error {
	if s.local.Removed() {
		return s.local.WhyRemoved()
	} else if s.IsConfined() {
		return roster.ErrConfined
	}
	return s.kept.EndBy(func(m *wire.Membership) { m.NoCopy = false })
}

// owesCopyReport reports whether the roster is wrong about whether this device keeps a copy.
func (s *steward) owesCopyReport() bool {
	fetching := !s.KeepsNoCopy() && s.Replica.State().Roster == nil // which reports first, so that a whole copy can be given storage
	if s.Removed() || !s.Joined() || fetching {
		return false
	}
	if reported := s.copyReport.noCopy.Load(); reported != nil {
		return *reported != s.KeepsNoCopy() || s.showsLateDrop()
	}
	r := s.KnownState().Roster
	return r != nil && r.Devices.Get(s.Device.Self).NoCopy != s.KeepsNoCopy()
}

// showsLateDrop reports whether a drop that was given up has committed after the report that the copy stays.
func (s *steward) showsLateDrop() bool {
	state, keptAt := s.Replica.State(), s.copyReport.keptAt.Load()
	showsReport := keptAt != 0 && state.Usable() && state.History() == s.History() && state.Index >= keptAt
	return showsReport && !s.KeepsNoCopy() && state.Roster.Devices.Get(s.Device.Self).NoCopy
}

func (s *steward) reportCopy(ctx context.Context) error {
	if err := s.copyReport.lock.LockUnless(ctx); err != nil {
		return err
	}
	defer s.copyReport.lock.Unlock()
	noCopy := s.KeepsNoCopy()
	if reported := s.copyReport.noCopy.Load(); reported != nil && *reported == noCopy && !s.showsLateDrop() {
		return nil
	}
	receipt, err := s.submitter.Submit(ctx, Request{Op: s.copyOp(noCopy), Harmless: true})
	// An earlier release gave storage to devices with no copy. Their report is refused, and their status warns.
	if err != nil && !errors.Is(err, failure.Invalid) {
		return err
	}
	s.copyReport.noCopy.Store(&noCopy)
	if noCopy || err != nil {
		s.copyReport.keptAt.Store(0)
	} else {
		s.copyReport.keptAt.Store(receipt.Index)
	}
	return nil
}

// copyOp names the drops that the device knows of. If it has missed one, its replica will show that, and it reports again.
func (s *steward) copyOp(noCopy bool) []byte {
	if noCopy {
		return roster.DropCopy()
	}
	var drops int64
	if r := s.KnownState().Roster; r != nil {
		drops = r.Devices.Get(s.Device.Self).Drops
	}
	return roster.KeepCopy(drops)
}

// AskRoster asks a voter for the present roster, or for this device's outline of it.
func (s *Strand) AskRoster(ctx context.Context, whole bool) (*roster.Roster, error) {
	r, _, err := s.remote.AskOutline(ctx, whole)
	if err != nil {
		return nil, err
	}
	return r, r.Closed()
}

// HasCopy reports whether the device has a replica that it can read.
func (s *Strand) HasCopy() bool { return !s.local.KeepsNoCopy() && s.local.Ready() }

// RenewOutline is what catching up means for a device that keeps no copy.
func (s *Strand) RenewOutline(ctx context.Context) error { return s.remote.RenewOutline(ctx) }

// KeepsNoCopy reports whether the device does without a replica.
func (s *Strand) KeepsNoCopy() bool { return s.local.KeepsNoCopy() }
