package strand

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// A device that keeps no copy has an empty replica, and runs its SQL on voters. In place of the roster it keeps
// an outline of that, which it renews when it is in touch with the voters anyway.

// outlineLasts is how long a device goes on using the strand before it renews its outline.
const outlineLasts = 10 * time.Minute

// outline is the part of the roster that such a device knows. The zero value has none.
type outline struct {
	renewed  atomic.Int64 // in Unix seconds
	renewing atomic.Bool
}

func (s *Strand) errNoCopy() error {
	if s.membership.Load().GetEraseCopy() { // the call began while there was a copy, and the strand is about to be reopened
		return ErrClosed
	}
	return failure.New(failure.Invalid, "this device keeps no copy of the strand, so it can make only fresh and remote reads; "+
		"get one with `strandline copy %s fetch`", s.Name())
}

// DropCopy records that the device is to keep no copy. The caller must then close the strand and open it again,
// which deletes the replica. It needs a majority, so that it can't delete what has become the last copy.
func (s *Strand) DropCopy(ctx context.Context) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	r, encoded, err := s.askOutline(ctx, false)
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
	index, err := s.readIndex(ctx)
	if err != nil {
		return 0, err
	}
	return index, s.remember(func(m *wire.Membership) { m.VerifiedDisk = disk })
}

// WholeRoster asks a voter for the present roster.
func (s *Strand) WholeRoster(ctx context.Context) (*roster.Roster, error) {
	r, _, err := s.askOutline(ctx, true)
	return r, err
}

func (s *Strand) askOutline(ctx context.Context, whole bool) (_ *roster.Roster, encoded []byte, _ error) {
	reply, _, err := remoteCaller{s, func(ids.Device) *wire.Call {
		return &wire.Call{Request: &wire.Call_Outline{Outline: &wire.Outline{Whole: whole}}, History: s.history()}
	}}.askAny(ctx)
	if err != nil {
		return nil, nil, err
	}
	r, err := roster.FromOutline(reply.GetBody())
	return r, reply.GetBody(), err
}

func (s *Strand) serveOutline(ctx context.Context, from ids.Device, call *wire.Call, promise Promise) (*wire.Reply, error) {
	if call.GetHistory() != s.history() {
		return nil, replica.ErrCopying
	}
	r, err := s.readFor(ctx, from, 0)
	if err != nil {
		return nil, err
	}
	defer r.Release()
	return s.inTurn(ctx, from, promise, func() (*wire.Reply, error) {
		body, err := r.Snapshot.Roster.Outline(from, call.GetOutline().GetWhole())
		return &wire.Reply{Body: body}, err
	})
}

// RenewOutline is what catching up means for a device that keeps no copy.
func (s *Strand) RenewOutline(ctx context.Context) error {
	r, encoded, err := s.askOutline(ctx, false)
	if err != nil {
		return err
	}
	err = s.remember(func(m *wire.Membership) { m.Outline, m.Relays, m.Link = encoded, r.Relays, "" })
	s.outline.renewed.Store(time.Now().Unix())
	s.local.SetOutline(r)
	return err
}

// renewOutlineIfOld is called when a leader has just answered.
func (s *Strand) renewOutlineIfOld() {
	if !s.KeepsNoCopy() || s.local.Outline() == nil || time.Since(time.Unix(s.outline.renewed.Load(), 0)) < outlineLasts {
		return
	}
	s.once(&s.outline.renewing, func(ctx context.Context) {
		if s.RenewOutline(ctx) != nil {
			task.Sleep(ctx, lastRetry)
		}
	})
}

// HasCopy reports whether the device has a replica that it can read.
func (s *Strand) HasCopy() bool { return !s.KeepsNoCopy() && s.ready() }
