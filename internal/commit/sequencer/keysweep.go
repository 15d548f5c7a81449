package sequencer

import (
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/sql/programs"
)

// After an admin has forgotten keys, the leader gives their room back, a step in each batch.

// keySweepRow names the row of the table of sessions that says how far it has got. It is empty once that is done.
const keySweepRow = "key sweep"

// keySweep is that progress, and the last batch that took a step.
type keySweep struct {
	at    ledger.Sweep
	batch *batch
}

func (k *keySweep) resting() bool { return len(k.at) == 0 }

func storedKeySweep(s programs.System) (k keySweep, _ error) {
	rows, err := s.Query(selectRow, []byte(keySweepRow))
	if len(rows) > 0 {
		k.at = column[[]byte](rows[0], 0)
	}
	return k, err
}

// moveKeySweep takes a step and stores its result, or does neither.
func (h *head) moveKeySweep(step func(programs.System) (ledger.Sweep, error)) error {
	var next ledger.Sweep
	err := h.writer.System(func(s programs.System) (err error) {
		if next, err = step(s); err != nil {
			return err
		}
		return s.Exec(upsertRow, []byte(keySweepRow), append([]byte{}, next...))
	})
	if err != nil {
		return err
	}
	if h.memory.keySweep = (keySweep{at: next}); len(next) > 0 {
		h.memory.keySweep.batch = h.open
	}
	return nil
}

func (h *head) beginKeySweep() error {
	return h.moveKeySweep(func(programs.System) (ledger.Sweep, error) { return ledger.BeginSweep(), nil })
}

func (h *head) sweepKeys() error {
	k := h.memory.keySweep
	if k.resting() || k.batch == h.open {
		return nil
	}
	return h.moveKeySweep(func(s programs.System) (ledger.Sweep, error) { return h.memory.book.Sweep(s, k.at, h.terms()) })
}
