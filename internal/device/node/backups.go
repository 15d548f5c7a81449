package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/replication/backup"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// backedUpKey holds the Unix time at which all guests were last backed up.
const backedUpKey = 'g'

// GuestsToBackUp brings each guest that this host stores up to date, if it has a majority, and returns its state.
func (h *Host) GuestsToBackUp(ctx context.Context) ([]backup.Guest, error) {
	if h.config.Host == nil {
		return nil, failure.New(failure.Invalid, "this node is not a host: back up its own strands with `strandline backup`")
	}
	held := h.heldStrands()
	guests := make([]backup.Guest, len(held))
	var readings errgroup.Group
	readings.SetLimit(64) // one with no majority takes seconds
	for i, s := range held {
		readings.Go(func() error { guests[i] = h.stateToBackUp(ctx, s); return nil })
	}
	_ = readings.Wait() // each has its own error
	return slices.DeleteFunc(guests, func(g backup.Guest) bool { return g.ID == "" }), context.Cause(ctx)
}

// stateToBackUp returns the zero value for a strand that is no guest, is deleted, or is moving in or out and so is another host's to save.
func (h *Host) stateToBackUp(ctx context.Context, held heldStrand) backup.Guest {
	g := backup.Guest{Strand: held.membership.GetName(), ID: held.id.String()}
	var s *strand.Strand
	err := h.awaitOpen(ctx, held.slot)
	if err == nil {
		s, err = h.open(held.slot)
	}
	if err != nil {
		if g.Error = err.Error(); h.hasLeft(held.id) {
			return backup.Guest{}
		}
		return g
	}
	r, _ := s.Roster() // one that has none is still being copied
	if r == nil || s.Removed() || !s.Hosted() || !r.Devices.Get(h.device.Self).Storage {
		return backup.Guest{}
	}
	reading, err := s.ReadForBackup(ctx, strand.Fresh)
	if g.Stale = err != nil; g.Stale { // which is when a backup matters most
		reading, err = s.ReadForBackup(ctx, strand.Stale)
	}
	if err != nil && (s.Deleted() || err == roster.ErrDeleted) { //nolint:errorlint // any failure with its code would match
		return backup.Guest{}
	} else if err != nil {
		g.Error = err.Error()
		return g
	}
	defer reading.Release()
	g.Mark = backup.MarkOf(reading.Snapshot.State)
	return g
}

// NoteBackup records that every guest has just been backed up, for the alert that says when that is long ago.
func (h *Host) NoteBackup(ctx context.Context) error {
	err := h.device.Disk.Attend(ctx, func(begin func() error) error {
		if err := begin(); err != nil {
			return err
		}
		return h.record([]byte{backedUpKey}, binary.BigEndian.AppendUint64(nil, uint64(h.device.Now().Unix())))
	})
	if err != nil {
		return fmt.Errorf("every guest has been backed up, but the host can't record that: %w", err)
	}
	return nil
}

func (h *Host) lastBackup() int64 {
	if at, _ := h.device.Disk.Get([]byte{backedUpKey}); len(at) == 8 { // unreadable counts as never
		return int64(binary.BigEndian.Uint64(at))
	}
	return 0
}
