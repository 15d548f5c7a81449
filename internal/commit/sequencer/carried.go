package sequencer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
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
	// A run's name and a restore's position follow. The row has the sequence number of the file's [queueEnd].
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

// queueEnd is the last transaction that has a verdict in one run of a device. A file lists every run: a phone that is
// restored from a backup, or has an earlier release, sends an earlier run's writes again without saying that they committed.
type queueEnd struct {
	// Run is the name of its session.
	Run      [16]byte
	Sequence uint64
}

// maxQueueEnds take 12 MiB. Beyond them, a file leaves out the runs that began first.
const maxQueueEnds = 1 << 19

// restoredEnds returns those of the files that have been restored, whose rows an export passes on.
func restoredEnds(s programs.System) (ends []queueEnd, _ error) {
	first := queueRow(0, make([]byte, len(queueEnd{}.Run)))
	rows, err := s.Query(selectRows+` AND length(name) = ?`, first, append([]byte(queuePrefix), bytes.Repeat([]byte{0xff}, len(first))...), len(first))
	for _, row := range rows {
		var end queueEnd
		run := column[[]byte](row, 0)[len(queuePrefix) : len(first)-8]
		if _, err := binary.Decode(slices.Concat(run, column[[]byte](row, 1)), binary.BigEndian, &end); err != nil {
			return nil, err
		}
		ends = append(ends, end)
	}
	return slices.Compact(ends), err
}

// QueueEnds returns [engine.Mark.Queues] for a state.
func QueueEnds(s programs.System) (string, error) {
	var ends []queueEnd
	for after, more := int64(0), true; more; {
		highest, last, err := highestNumbersIn(s, after)
		if err != nil {
			return "", err
		}
		for _, run := range slices.Sorted(maps.Keys(highest)) {
			if highest[run] > 0 {
				ends = append(ends, queueEnd{[16]byte([]byte(run)), highest[run]})
			}
		}
		ends, after, more = ends[max(len(ends)-maxQueueEnds, 0):], last, len(highest) > 0
	}
	restored, err := restoredEnds(s)
	ends = append(ends, restored...)
	return encodeEnds(ends[max(len(ends)-maxQueueEnds, 0):]), err
}

func encodeEnds(ends []queueEnd) string {
	encoded, _ := binary.Append(nil, binary.BigEndian, ends) // they have a fixed size
	return string(encoded)
}

// endsBeyond returns those of a file's that a state has not reached, or has only by passing some writes over. The list may be any length, since a file can be edited.
func endsBeyond(s programs.System, queues string) (beyond []queueEnd, _ error) {
	ends := make([]queueEnd, len(queues)/binary.Size(queueEnd{}))
	if _, err := binary.Decode([]byte(queues), binary.BigEndian, ends); err != nil {
		return nil, err
	}
	rows, err := s.Query(`SELECT DISTINCT session FROM strand_private_outcomes WHERE instr(outcome, ?)`, []byte(reasonPassedOver))
	if err != nil {
		return nil, err
	}
	hasGap := map[int64]bool{}
	for _, row := range rows {
		hasGap[column[int64](row, 0)] = true
	}
	for _, end := range ends {
		run := session{name: end.Run[:]}
		if err := run.read(s); err != nil {
			return nil, err
		} else if run.GetHighest() < end.Sequence || hasGap[run.row] {
			beyond = append(beyond, end)
		}
	}
	return beyond, nil
}

// QueuesBeyond returns as much of a file's [engine.Mark.Queues] as its restore on a state, or a later one, must carry.
func QueuesBeyond(s programs.System, queues string) (string, error) {
	ends, err := endsBeyond(s, queues)
	return encodeEnds(ends), err
}

// noteForeignFile records what the file of the restore at a position claims to hold.
func (h *head) noteForeignFile(s programs.System, file engine.Restored) error {
	claimed := file.Claimed
	if claimed.Position == 0 {
		return nil
	}
	ends, err := endsBeyond(s, claimed.Queues)
	if err != nil {
		return err
	}
	slices.SortFunc(ends, func(a, b queueEnd) int { return cmp.Compare(a.Sequence, b.Sequence) }) // a run's highest stays
	for _, end := range ends {
		if err := s.Exec(upsertRow, queueRow(h.position, end.Run[:]), binary.BigEndian.AppendUint64(nil, end.Sequence)); err != nil {
			return err
		}
	}
	if err := h.adoptKeys(s, claimed); err != nil {
		return err
	}
	if err := noteLostOwners(s, file.LostOwners); err != nil {
		return err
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
