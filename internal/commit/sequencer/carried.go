package sequencer

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// After a recovery, an admin may restore an export that has some of the lost commits. That brings back their rows, but not
// their verdicts, so a queued write among them would count twice. Two things show which those may be. A device that has
// heard of the commit gives its position. For one that hasn't, the export says how far each run had got.

// Such a restore leaves rows in the table of sessions, whose names have lengths that no others do.
const (
	// A restore's position follows. The row has the highest position of another history that its file may hold.
	filePrefix = "restored file"
	// A run's name and a restore's position follow. The row has the sequence number of the run's last write in the file.
	queuePrefix = "restored queue"
	// A device's id follows. The row has its member in the file, where the strand has lost the device's admission.
	ownerPrefix = "restored owner"

	upsertRow  = `INSERT INTO strand_private_sessions(name, state) VALUES(?, ?) ON CONFLICT DO UPDATE SET state = excluded.state`
	selectRow  = `SELECT state FROM strand_private_sessions WHERE name = ?`
	selectRows = `SELECT name, state FROM strand_private_sessions WHERE name BETWEEN ? AND ?`
)

func fileRow(restore uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(filePrefix), restore)
}

func queueRow(restore uint64, run []byte) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(queuePrefix), run...), restore)
}

// noteForeignFile records what the file of the restore at a position claims to hold.
func (h *head) noteForeignFile(s programs.System, file engine.Restored) (err error) {
	claimed := file.Claimed
	if claimed.Position == 0 {
		return nil
	}
	reach := claimed.Position
	if file.IsAncestor {
		if reach, err = h.reachOfFilesBefore(s, claimed.Position); err != nil {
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
		rows, err := s.Query(selectRow, fileRow(r.Position))
		if err != nil || len(rows) == 0 { // that file claimed nothing, and so may hold anything
			return math.MaxUint64, err
		}
		reach = max(reach, binary.BigEndian.Uint64(column[[]byte](rows[0], 0)))
	}
	return reach, nil
}

// restoreOfCommit returns a restore whose file may hold the position at which a transaction says that it committed, or 0.
func (h *head) restoreOfCommit(tx *wire.Transaction) (uint64, error) {
	for _, r := range slices.Backward(h.roster.Restores) {
		if tx.GetCommittedAt() == 0 || r.Position <= tx.GetAfterRestore() {
			break
		}
		if !r.Unsure || !h.roster.Restores.MayStand(r.Position) {
			continue
		}
		row, err := h.memory.row(selectRow, fileRow(r.Position))
		if claimed := column[[]byte](row, 0); len(claimed) != 8 || binary.BigEndian.Uint64(claimed) >= tx.GetCommittedAt() {
			return r.Position, err
		}
	}
	return 0, nil
}

// restoreOfQueue returns a restore whose file says that a queued write's run had got past it, or 0.
func (h *head) restoreOfQueue(j *job) (uint64, error) {
	run := sessionName{device: j.from, incarnation: j.submit.GetIncarnation()}.unread().name
	rows, err := h.writer.Query(selectRows, queueRow(0, run), queueRow(math.MaxUint64, run))
	for _, row := range rows {
		name, end := column[[]byte](row, 0), column[[]byte](row, 1)
		if restore := binary.BigEndian.Uint64(name[len(name)-8:]); binary.BigEndian.Uint64(end) >= j.tx.GetSequence() && h.roster.Restores.MayStand(restore) {
			return restore, nil
		}
	}
	return 0, err
}

// broughtBack returns the verdict of a transaction that has none here, if a restore may have brought back its rows, or nil.
func (h *head) broughtBack(j *job) (verdict *wire.Verdict, _ error) {
	restore, err := h.restoreOfCommit(j.tx)
	if restore == 0 && j.submit.GetOrdered() && len(h.roster.Restores) > 0 {
		restore, err = h.restoreOfQueue(j)
	}
	if restore != 0 && err == nil {
		verdict = mayBeBack(restore)
	}
	return verdict, err
}

// outcomeElsewhere returns what its key or a restore has made of a write that was passed over, or nil.
func (h *head) outcomeElsewhere(j *job, member string, denial error) (*wire.Verdict, error) {
	if j.tx.GetKey() != "" && denial == nil {
		if outcome, err := h.memory.recallKeyFor(member, j); outcome != nil || err != nil {
			return outcome, err
		}
	}
	return h.broughtBack(j)
}

func mayBeBack(restore uint64) *wire.Verdict {
	return &wire.Verdict{Failure: wire.FailureOf(failure.MayBeBack(restore))}
}

// runUnlessCarried is [head.runOnce], but for a transaction from another history that must not run in this one.
func (h *head) runUnlessCarried(j *job, env programs.Env) (*wire.Verdict, error) {
	verdict, err := h.broughtBack(j)
	if err != nil {
		return nil, err
	}
	isAnothers := j.tx.GetQueuedBy() != "" && j.tx.GetQueuedBy() != env.Member
	if verdict == nil && !isAnothers {
		return h.runOnce(j, env)
	}
	h.giveRoomBack(j)
	if isAnothers { // and so is its key
		return cmp.Or(verdict, rejection(failure.Rejected, "it was queued by a member whose admission the strand has lost, and this device is now another member's")), nil
	}
	if j.tx.GetKey() == "" {
		return verdict, nil
	}
	if first, err := h.memory.recallKeyFor(env.Member, j); first != nil || err != nil {
		return first, err
	}
	return verdict, h.recordKey(env.Member, j, verdict)
}
