package strand

import (
	"context"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)

// DropCopy records that the device is to keep no copy. The caller must then close the strand and open it again,
// which deletes the replica. It needs a majority, so that it can't delete what has become the last copy.
func (s *Strand) DropCopy(ctx context.Context) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	r, encoded, err := s.remote.AskOutline(ctx, false)
	switch {
	case err != nil:
		return err
	case r.Devices[s.device.Self].Storage || council.Has(s.courier.Voters(), s.device.Self):
		return failure.New(failure.Invalid, "this device stores the strand, so it needs its copy; have an admin take its storage capability away first")
	case s.replica.MustAbandon():
		return failure.New(failure.CatchingUp, "this device holds commits that the strand lacks, and has yet to save them to a file")
	}
	return s.remember(func(m *wire.Membership) {
		m.NoCopy, m.EraseCopy, m.Outline, m.Link = true, true, encoded, ""
	})
}

// FetchCopy has a device that keeps no copy start on one.
func (s *Strand) FetchCopy() error {
	if s.Removed() {
		return errRemoved
	}
	return s.remember(func(m *wire.Membership) { m.NoCopy = false })
}

// floorAfterNoCopy returns the least log index for the first copy of a device that has kept none, and otherwise 0.
// That is a read index, so the copy is no older than any that the device once showed, and can be read once it is whole.
func (s *Strand) floorAfterNoCopy(ctx context.Context) (uint64, error) {
	if s.replica.State().Roster != nil || s.local.Outline() == nil {
		return 0, nil
	}
	disk := s.device.Witness.Disk()
	index, err := s.reader.ReadIndex(ctx)
	if err != nil {
		return 0, err
	}
	return index, s.remember(func(m *wire.Membership) { m.VerifiedDisk = disk })
}

// WholeRoster asks a voter for the present roster.
func (s *Strand) WholeRoster(ctx context.Context) (*roster.Roster, error) {
	r, _, err := s.remote.AskOutline(ctx, true)
	return r, err
}

// HasCopy reports whether the device has a replica that it can read.
func (s *Strand) HasCopy() bool { return !s.KeepsNoCopy() && s.ready() }

// RenewOutline is what catching up means for a device that keeps no copy.
func (s *Strand) RenewOutline(ctx context.Context) error { return s.remote.RenewOutline(ctx) }
