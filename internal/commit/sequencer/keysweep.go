package sequencer

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/sql/programs"
)

// The leader passes over all keys, a step in each batch, to erase the results of spent ones and give back the room of forgotten ones.
// A pass begins at an admin's forgetting, and at any write once the last is old. So an idle strand needs no timer.

// keySweepRow names the row of the table of sessions that has a [keySweep]: its time in 8 bytes, and then its place.
const keySweepRow = "key sweep"

// restPerStep puts off the next pass, so that a large table with a short life is not read all the time.
const restPerStep = 10 * time.Second

type keySweep struct {
	at ledger.Sweep
	// counted is when the last pass began, with the rest for its steps. It is zero if there has been none.
	counted time.Time
	// batch is the last that took a step.
	batch *batch
}

func (k *keySweep) resting() bool { return len(k.at) == 0 }

func storedKeySweep(s programs.System) (k keySweep, _ error) {
	rows, err := s.Query(selectRow, []byte(keySweepRow))
	if len(rows) > 0 {
		if state := column[[]byte](rows[0], 0); len(state) >= 8 {
			k.counted, k.at = time.Unix(int64(binary.BigEndian.Uint64(state)), 0), state[8:]
		}
	}
	return k, err
}

// moveKeySweep takes a step and stores its result, or does neither.
func (h *head) moveKeySweep(counted time.Time, step func(programs.System) (ledger.Sweep, error)) error {
	var next ledger.Sweep
	err := h.writer.System(func(s programs.System) (err error) {
		if next, err = step(s); err != nil {
			return err
		}
		return s.Exec(upsertRow, []byte(keySweepRow), append(binary.BigEndian.AppendUint64(nil, uint64(counted.Unix())), next...))
	})
	if err != nil {
		return err
	}
	if h.memory.keySweep = (keySweep{at: next, counted: counted}); len(next) > 0 {
		h.memory.keySweep.batch = h.open
	}
	return nil
}

func (h *head) beginKeySweep() error {
	return h.moveKeySweep(h.open.now, func(programs.System) (ledger.Sweep, error) { return ledger.BeginSweep(), nil })
}

func (h *head) sweepKeys() error {
	k := &h.memory.keySweep
	if k.counted.IsZero() {
		k.counted = h.roster.Founded()
	}
	from, counted := k.at, k.counted.Add(restPerStep)
	switch {
	case k.batch == h.open:
		return nil
	case !k.resting():
	case h.roster.Level < level.Ledger || h.open.now.Sub(k.counted) < ledger.Grace(h.roster.KeyLifetime()):
		return nil
	default:
		from, counted = ledger.BeginSweep(), h.open.now
	}
	return h.moveKeySweep(counted, func(s programs.System) (ledger.Sweep, error) { return h.memory.book.Sweep(s, from, h.terms()) })
}
