package sequencer

import (
	"encoding/binary"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// An admin may insist on restoring a file with commits that the strand lacks, which level 3 did unasked.
// That brings back rows without their verdicts, so no write runs that was made before the file's last commit.

// fileRow names the row of the table of sessions that has the [ledger.ForeignFile.Reach] of a restore.
func fileRow(restore uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("restored file"), restore)
}

// noteForeignFile records what the file of the restore at a position claims to hold.
func (h *head) noteForeignFile(s programs.System, file engine.Origin) (err error) {
	if file.Position == 0 {
		return nil
	}
	reach := file.Position
	if file.Shared() != 0 {
		if reach, err = h.reachOfFilesBefore(s, file.Position); err != nil {
			return err
		}
	}
	return s.Exec(upsertRow, fileRow(h.position), binary.BigEndian.AppendUint64(nil, reach))
}

// reachOfFilesBefore returns the highest position of another history that a state of this one may hold, by the restores before it.
func (h *head) reachOfFilesBefore(s programs.System, position uint64) (reach uint64, _ error) {
	for _, r := range h.roster.Restores {
		if !r.Unsure || r.Position > position {
			continue
		}
		file, err := foreignFile(s, r.Position)
		if err != nil {
			return 0, err
		}
		reach = max(reach, file.Reach)
	}
	return reach, nil
}

func foreignFile(s programs.System, restore uint64) (ledger.ForeignFile, error) {
	file := ledger.ForeignFile{Restore: restore, Reach: ledger.Present}
	rows, err := s.Query(selectRow, fileRow(restore))
	if len(rows) > 0 {
		file.Reach = binary.BigEndian.Uint64(column[[]byte](rows[0], 0))
	}
	return file, err
}

// broughtBackBy returns [ledger.Facts.BroughtBackBy].
func (r *records) broughtBackBy(s programs.System, tx *wire.Transaction, madeAfter uint64) (uint64, error) {
	if madeAfter == ledger.Present && tx.GetCommittedAt() == 0 {
		return 0, nil
	}
	for _, restore := range slices.Backward(r.roster.Restores) {
		if !restore.Unsure || !r.roster.Restores.MayStand(restore.Position) {
			continue
		}
		if file, err := foreignFile(s, restore.Position); err != nil || file.MayHold(tx, madeAfter) {
			return restore.Position, err
		}
	}
	return 0, nil
}

// formerRows returns what level 3 took over from a restored file for a device that has since come back as a new member.
func (r *records) formerRows(s programs.System, device ids.Device, tx *wire.Transaction) ([]ledger.Row, error) {
	owners, err := s.Query(selectRow, []byte("restored owner"+device.String()))
	if len(owners) == 0 {
		return nil, err
	}
	former, err := r.book.Find(s, string(column[[]byte](owners[0], 0)), tx, r.now)
	return slices.DeleteFunc(former.Rows, func(row ledger.Row) bool { return row.Fate != ledger.Doubtful }), err
}
