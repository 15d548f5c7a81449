package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// keyRow is a key's outcome, with the [keptDigest] of the transaction that had it.
type keyRow struct {
	*wire.KeyOutcome
	digest uint64
}

// keptDigest is what is kept of a key digest. Only a withdrawal's has a low half of 0.
func keptDigest(digest uint64) uint64 {
	switch {
	case digest == withdrawn:
		return 0
	case uint32(digest) == 0:
		return digest + 1
	}
	return digest
}

// isOf reports whether the outcome is that of the transaction with a key digest. Level 2 kept only the low half.
func (r keyRow) isOf(digest uint64) bool {
	kept := keptDigest(digest)
	return digest != withdrawn && (r.digest == kept || r.digest == uint64(uint32(kept)))
}

func (r keyRow) isWithdrawal() bool { return r.digest == 0 }

func (r keyRow) verdict() *wire.Verdict {
	return &wire.Verdict{
		Position: r.GetPosition(), Failure: r.GetFailure(), Results: r.GetResults(), ResultsLost: r.GetResultsLost(), OfKey: r.GetFailure() == nil,
		FailedPart: r.GetFailedPart(),
	}
}

// keySlot is the last key that was looked up, whose outcome is usually the next to be stored.
// Its Slot is nil once the table has changed.
type keySlot struct {
	member, key string
	*keytable.Slot
}

func (k *keySlot) find(s programs.System, member, key string) (err error) {
	if k.Slot == nil || k.member != member || k.key != key {
		k.member, k.key = member, key
		k.Slot, err = keytable.Find(s, member, key)
	}
	return err
}

// keyRows returns a key's outcomes, but for one that had expired by a time. There is at most one, unless they are those of oldkeys.go.
// isWhole says that there can be no more, under the numbers that an earlier release gave to the key.
func (m *memory) keyRows(member, key string, at time.Time) (found []keyRow, isWhole bool, _ error) {
	err := m.writer.System(func(s programs.System) (err error) {
		if !m.old.isAll {
			// A transaction took the key only after it had looked under all its own numbers.
			if found, err = m.readKeyRow(s, member, key, at); err != nil || (len(found) > 0 && !found[0].isWithdrawal()) {
				isWhole = true
				return err
			}
		}
		if remain, err := m.old.remain(s); !remain {
			isWhole = true
			return err
		}
		old, err := readOldRows(s, member, key)
		found = append(found, old...)
		return err
	})
	return found, isWhole, err
}

func (m *memory) readKeyRow(s programs.System, member, key string, at time.Time) ([]keyRow, error) {
	if err := m.slot.find(s, member, key); err != nil || !m.slot.Taken {
		return nil, err
	}
	entry, err := m.slot.Entry(s)
	if err != nil || entry.Expiry.Before(at) {
		return nil, err
	}
	outcome := new(wire.KeyOutcome)
	err = wire.Unmarshal(entry.Outcome, outcome)
	outcome.Position = entry.Position
	return []keyRow{{outcome, entry.Digest}}, err
}

// insertKeyRow stores the outcome of a key that has none which counts. Others are kept for as long after their expiry
// as a queued write may wait, since that may be a repeat which was made in time.
func (m *memory) insertKeyRow(member, key string, row keyRow, r *roster.Roster) error {
	entry := keytable.Entry{Digest: row.digest, Position: row.GetPosition(), RowID: programs.LastRowID(row.GetResults())}
	row.Position = 0
	entry.Outcome = wire.Marshal(row.KeyOutcome)
	defer func() { m.slot = keySlot{} }()
	return m.writer.System(func(s programs.System) error {
		if err := m.old.sweep(s, m.clock); err != nil {
			return err
		}
		if err := m.slot.find(s, member, key); err != nil {
			return err
		}
		// The strand's time may lag and then jump, so a key is dated by the latest time that it can be.
		return m.slot.Fill(s, entry, m.clock.Add(-r.KeyPatience(m.clock)), task.Later(m.clock, m.latest), r.KeyLifetime())
	})
}
