package sequencer

import (
	"encoding/binary"
	"fmt"
	"maps"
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
	// A restore's position, a device and a run follow. The row has the sequence number of the file's [queueEnd].
	queuePrefix = "restored queue"

	upsertRow = `INSERT INTO strand_private_sessions(name, state) VALUES(?, ?) ON CONFLICT DO UPDATE SET state = excluded.state`
	selectRow = `SELECT state FROM strand_private_sessions WHERE name = ?`
)

func fileRow(restore uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(filePrefix), restore)
}

func queueRow(restore uint64, device ids.Device, run uint64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64([]byte(queuePrefix), restore), device[:]...), run)
}

// queueEnd is a device's last queued write that has a verdict, in the last run that has committed one.
// An outbox sends no run before it has all the verdicts of the one before.
type queueEnd struct {
	Device        ids.Device
	Run, Sequence uint64
}

// QueueEnds returns [engine.Mark.Queues] for a state.
func QueueEnds(s programs.System, r *roster.Roster) (string, error) {
	var ends []queueEnd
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
		if _, known := h.roster.Devices[end.Device]; !known {
			continue
		}
		run := sessionName{device: end.Device, incarnation: end.Run}.unread()
		err := run.read(s)
		if err == nil && run.GetHighest() < end.Sequence {
			err = s.Exec(upsertRow, queueRow(h.position, end.Device, end.Run), binary.BigEndian.AppendUint64(nil, end.Sequence))
		}
		if err != nil {
			return err
		}
	}
	return s.Exec(upsertRow, fileRow(h.position), binary.BigEndian.AppendUint64(nil, claimed.Position))
}

// mayHold reports whether a restore's file may hold the commit of a transaction that has no verdict in this history.
func (h *head) mayHold(restore uint64, j *job) (bool, error) {
	if committed := j.tx.GetCommittedAt(); committed != 0 && restore > j.tx.GetAfterRestore() {
		row, err := h.memory.row(selectRow, fileRow(restore))
		if claimed := column[[]byte](row, 0); len(claimed) != 8 || binary.BigEndian.Uint64(claimed) >= committed {
			return err == nil, err
		}
	}
	if !j.submit.GetOrdered() {
		return false, nil
	}
	row, err := h.memory.row(selectRow, queueRow(restore, j.from, j.submit.GetIncarnation()))
	end := column[[]byte](row, 0)
	return len(end) == 8 && binary.BigEndian.Uint64(end) >= j.tx.GetSequence(), err
}

// broughtBack returns the position of a restore that still stands, and may have brought back a transaction's rows, or 0.
func (h *head) broughtBack(j *job) (uint64, error) {
	if j.tx.GetCommittedAt() == 0 && !j.submit.GetOrdered() {
		return 0, nil
	}
	for _, r := range slices.Backward(h.roster.Restores) {
		if r.Unsure && h.roster.Restores.Undoing(r.Position).By == 0 { // which replaced every table, so that no earlier one counts
			if held, err := h.mayHold(r.Position, j); !held {
				return 0, err
			}
			return r.Position, nil
		}
	}
	return 0, nil
}

// runUnlessCarried is [head.runOnce], but for a transaction from another history that must not run in this one.
func (h *head) runUnlessCarried(j *job, env programs.Env) (*wire.Verdict, error) {
	if by := j.tx.GetQueuedBy(); by != "" && by != env.Member { // whose keys are not its own either
		h.giveRoomBack(j)
		return rejection(failure.Rejected, "it was queued by a member whose admission the strand has lost, and this device is now another member's"), nil
	}
	restore, err := h.broughtBack(j)
	if err != nil {
		return nil, err
	}
	if restore == 0 {
		return h.runOnce(j, env)
	}
	h.giveRoomBack(j)
	verdict := rejection(failure.MaybeUndone, fmt.Sprintf("the strand had lost its commit, but the restore at position %d may have brought that back, "+
		"so it was not run again: look for its rows before making it anew", restore))
	if j.tx.GetKey() == "" {
		return verdict, nil
	}
	if first, err := h.memory.recallKey(env.Member, j.tx); first != nil || err != nil {
		return first, err
	}
	return verdict, h.memory.recordKey(env.Member, j, verdict, h.roster.KeyLifetime())
}
