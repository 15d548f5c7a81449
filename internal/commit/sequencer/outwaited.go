package sequencer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
)

// A write whose commit a recovery has lost has shown that its key was free until then. But its member may have repeated it
// since. So its wait counts from the first key that has been used after that recovery.

// firstKeyRow names the row of the table of sessions that has the strand's time at a recovered history's first key.
func firstKeyRow(history uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("first key"), history)
}

// dateFirstKey does nothing if a history has its row.
func (m *memory) dateFirstKey(history uint64, now time.Time) error {
	return m.writer.System(func(s programs.System) error {
		const insert = `INSERT OR IGNORE INTO strand_private_sessions(name, state) VALUES(?, ?)`
		return s.Exec(insert, firstKeyRow(history), binary.BigEndian.AppendUint64(nil, uint64(now.UnixMilli())))
	})
}

// recordKey is [memory.recordKey], which also dates a recovered history's first.
func (h *head) recordKey(member string, j *job, v *wire.Verdict) error {
	if history := h.Replica.State().History(); history != h.datedHistory {
		if err := h.memory.dateFirstKey(history, h.open.now); err != nil {
			return err
		}
		h.datedHistory = history
	}
	return h.memory.recordKey(member, j, v, h.roster)
}

// hasOutwaitedKeys is [protocol.HasOutwaitedKeys] at the head.
func (h *head) hasOutwaitedKeys(tx *wire.Transaction) (bool, error) {
	now := h.open.now
	since, err := h.memory.freeUntil(tx, h.Replica.State().Config.GetCouncils())
	if !since.IsZero() && now.Sub(since) < protocol.Wait(tx, now) {
		tx = &wire.Transaction{Key: tx.GetKey(), QueuedMs: since.UnixMilli()}
	}
	return protocol.HasOutwaitedKeys(tx, now, h.roster.KeyPatienceSince(protocol.QueuedAt(tx, now), now)), err
}

// freeUntil returns a time until which the key of a write that is sent again is known to have been free here, or zero.
func (m *memory) freeUntil(tx *wire.Transaction, councils []*wire.Council) (time.Time, error) {
	if tx.CommittedIn == nil {
		return time.Time{}, nil
	}
	lost := slices.IndexFunc(councils, func(c *wire.Council) bool {
		return council.IsRecovery(c) && c.GetParent() == tx.GetCommittedIn() && c.GetAdoptedPosition() < tx.GetCommittedAt()
	})
	if lost < 0 {
		return time.Time{}, nil
	}
	// A recovery's first position is its time by one device's clock. It stands in for the rows that earlier levels didn't write.
	until := time.UnixMicro(int64(councils[lost].GetOrigin()))
	for _, c := range councils[lost:] {
		if !council.IsRecovery(c) {
			continue
		}
		row, err := m.row(selectRow, firstKeyRow(council.History(c)))
		if err != nil {
			return time.Time{}, err
		}
		if ms := column[[]byte](row, 0); len(ms) == 8 {
			until = task.Earlier(until, time.UnixMilli(int64(binary.BigEndian.Uint64(ms))))
		}
	}
	return until, nil
}
