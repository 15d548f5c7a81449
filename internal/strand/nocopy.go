package strand

import (
	"context"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)

// DropCopy records that the device is to keep no copy. The caller must then close the strand and open it again,
// which deletes the replica. It needs a majority, so that it can't delete what has become the last copy.
func (s *Strand) DropCopy(ctx context.Context) error {
	ctx, done, err := s.local.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	r, encoded, err := s.remote.AskOutline(ctx, false)
	switch {
	case err != nil:
		return err
	case r.Devices[s.local.Device.Self].Storage || council.Has(s.local.Courier.Voters(), s.local.Device.Self):
		return failure.New(failure.Invalid, "this device stores the strand, so it needs its copy; have an admin take its storage capability away first")
	case s.local.Replica.MustAbandon():
		return failure.New(failure.CatchingUp, "this device holds commits that the strand lacks, and has yet to save them to a file")
	}
	s.submitter.Outbox.Heard(s.local.Replica.State().Position) // the replica will no longer tell
	if err := s.MakeRoom(); err != nil {
		return err
	}
	return s.local.Remember(func(m *wire.Membership) {
		m.NoCopy, m.EraseCopy, m.Outline, m.Link = true, true, encoded, ""
	})
}

// FetchCopy has a device that keeps no copy start on one.
func (s *Strand) FetchCopy() error {
	if s.local.Removed() {
		return local.ErrRemoved
	}
	return s.local.Remember(func(m *wire.Membership) { m.NoCopy = false })
}

// owesCopyReport reports whether the roster is wrong about whether this device keeps a copy.
func (s *steward) owesCopyReport() bool {
	fetching := !s.KeepsNoCopy() && s.Replica.State().Roster == nil // which reports first, so that a whole copy can be given storage
	if s.Removed() || !s.Joined() || fetching {
		return false
	}
	if reported := s.reportedNoCopy.Load(); reported != nil {
		return *reported != s.KeepsNoCopy()
	}
	r := s.KnownState().Roster
	return r != nil && r.Devices[s.Device.Self].NoCopy != s.KeepsNoCopy()
}

func (s *steward) reportCopy(ctx context.Context) error {
	noCopy := s.KeepsNoCopy()
	if reported := s.reportedNoCopy.Load(); reported != nil && *reported == noCopy {
		return nil
	}
	_, err := s.submitter.Submit(ctx, Request{Op: roster.KeepCopy(!noCopy), Harmless: true})
	if err == nil {
		s.reportedNoCopy.Store(&noCopy)
	}
	return err
}

// WholeRoster asks a voter for the present roster.
func (s *Strand) WholeRoster(ctx context.Context) (*roster.Roster, error) {
	r, _, err := s.remote.AskOutline(ctx, true)
	return r, err
}

// HasCopy reports whether the device has a replica that it can read.
func (s *Strand) HasCopy() bool { return !s.local.KeepsNoCopy() && s.local.Ready() }

// RenewOutline is what catching up means for a device that keeps no copy.
func (s *Strand) RenewOutline(ctx context.Context) error { return s.remote.RenewOutline(ctx) }

// KeepsNoCopy reports whether the device does without a replica.
func (s *Strand) KeepsNoCopy() bool { return s.local.KeepsNoCopy() }
