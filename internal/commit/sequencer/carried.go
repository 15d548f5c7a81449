package sequencer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// After a recovery, an admin may restore an export that has some of the lost commits. That brings back their rows, but not
// their verdicts, so a queued write among them would count twice. Two things show which those may be. A device that has
// heard of the commit gives its position. For one that hasn't, the export says how far that device's queue had got.

// Such a restore leaves rows in the table of sessions, whose names have lengths that no others do.
const (
	// A restore's position follows. The row has the position that its file claimed.
	filePrefix = "restored file"
	// A device, a run and a restore's position follow. The row has the sequence number of the file's [queueEnd].
	queuePrefix = "restored queue"

	upsertRow  = `INSERT INTO strand_private_sessions(name, state) VALUES(?, ?) ON CONFLICT DO UPDATE SET state = excluded.state`
	selectRow  = `SELECT state FROM strand_private_sessions WHERE name = ?`
	selectRows = `SELECT name, state FROM strand_private_sessions WHERE name BETWEEN ? AND ?`
)

func fileRow(restore uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(filePrefix), restore)
}

func queueRow(restore uint64, device ids.Device, run uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append([]byte(queuePrefix), device[:]...), run), restore)
}

// queueEnd is a device's last queued write that has a verdict, in the last run that has committed one.
// An outbox sends no run before it has all the verdicts of the one before.
type queueEnd struct {
	Device        ids.Device
	Run, Sequence uint64
}

// restoredEnds returns those of the files that have been restored, whose rows an export passes on.
func restoredEnds(s programs.System) (ends []queueEnd, _ error) {
	first := queueRow(0, ids.Device{}, 0)
	rows, err := s.Query(selectRows+` AND length(name) = ?`, first, append([]byte(queuePrefix), bytes.Repeat([]byte{0xff}, len(first))...), len(first))
	for _, row := range rows {
		var end queueEnd
		deviceAndRun := column[[]byte](row, 0)[len(queuePrefix) : len(first)-8]
		if _, err := binary.Decode(slices.Concat(deviceAndRun, column[[]byte](row, 1)), binary.BigEndian, &end); err != nil {
			return nil, err
		}
		ends = append(ends, end)
	}
	return slices.Compact(ends), err
}

// queueEnds returns [engine.Mark.Queues] for a state.
func queueEnds(s programs.System, r *roster.Roster) (string, error) {
	ends, err := restoredEnds(s)
	if err != nil {
		return "", err
	}
	for _, d := range slices.SortedFunc(maps.Keys(r.Devices), ids.Device.Compare) {
		queue := queueName(d).unread()
		if err := queue.read(s); err != nil {
			return "", err
		}
		if queue.GetLatestRun() == 0 {
			continue
		}
		run := sessionName{device: d, incarnation: queue.GetLatestRun()}.unread()
		if err := run.read(s); err != nil {
			return "", err
		}
		ends = append(ends, queueEnd{d, queue.GetLatestRun(), run.GetHighest()})
	}
	encoded, err := binary.Append(nil, binary.BigEndian, ends)
	return string(encoded), err
}

// noteForeignFile records what the file of the restore at a position claims to hold. It may be any length, since it can be edited.
func (h *head) noteForeignFile(s programs.System, claimed engine.Mark) error {
	if claimed.Position == 0 {
		return nil
	}
	ends := make([]queueEnd, len(claimed.Queues)/binary.Size(queueEnd{}))
	if _, err := binary.Decode([]byte(claimed.Queues), binary.BigEndian, ends); err != nil {
		return err
	}
	for _, end := range ends {
		run := sessionName{device: end.Device, incarnation: end.Run}.unread()
		err := run.read(s)
		if err == nil && run.GetHighest() < end.Sequence {
			err = s.Exec(upsertRow, queueRow(h.position, end.Device, end.Run), binary.BigEndian.AppendUint64(nil, end.Sequence))
		}
		if err != nil {
			return err
		}
	}
	if err := h.adoptKeys(s, claimed); err != nil {
		return err
	}
	return s.Exec(upsertRow, fileRow(h.position), binary.BigEndian.AppendUint64(nil, claimed.Position))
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
	run := j.submit.GetIncarnation()
	rows, err := h.writer.Query(selectRows, queueRow(0, j.from, run), queueRow(math.MaxUint64, j.from, run))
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
	return verdict, h.memory.recordKey(env.Member, j, verdict, h.roster)
}
