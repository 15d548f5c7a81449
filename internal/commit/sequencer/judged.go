package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Verdicts tells which of a device's queued writes a state has judged already, and so must not run on it again.
type Verdicts struct {
	memory memory
	device ids.Device
	member string
}

// VerdictsIn reads the state beneath w, and writes nothing.
func VerdictsIn(w *engine.Writer, device ids.Device, member string) *Verdicts {
	return &Verdicts{memory{writer: w, sessions: map[sessionName]*session{}}, device, member}
}

// Cover reports whether the write, or another with its idempotency key, has a verdict.
func (v *Verdicts) Cover(w *wire.QueuedWrite) (bool, error) {
	tx := w.GetTransaction()
	s, err := v.memory.load(sessionName{device: v.device, incarnation: w.GetIncarnation()})
	if err != nil {
		return false, err
	}
	if judged := tx.GetSequence() <= s.GetHighest(); judged || tx.GetKey() == "" { // queued writes are judged in order
		return judged, nil
	}
	err = v.memory.writer.System(func(s programs.System) error {
		exists, err := keytable.Exists(s)
		v.memory.old.isAll = !exists // the leader has yet to raise this state's level
		return err
	})
	if err != nil {
		return false, err
	}
	made := time.UnixMilli(tx.GetQueuedMs()).Add(-inTransit)
	first, err := v.memory.recallKeyAt(v.member, tx, made)
	if first == nil && err == nil {
		first, err = v.memory.recallFormerKey(v.device, tx, made)
	}
	return first != nil, err
}
