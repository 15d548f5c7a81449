package sequencer

import (
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Verdicts tells which of a device's queued writes a state has judged already, and so must not run on it again.
type Verdicts struct {
	memory memory
	roster *roster.Roster
	env    programs.Env
}

// VerdictsIn reads the state beneath w, which has a roster, for a device at a time. It writes nothing.
func VerdictsIn(w *engine.Writer, r *roster.Roster, env programs.Env) *Verdicts {
	return &Verdicts{memory{writer: w, sessions: map[sessionName]*session{}}, r, env}
}

// Cover reports whether the write has a verdict, or the ledger would not let it run.
func (v *Verdicts) Cover(w *wire.QueuedWrite) (bool, error) {
	tx := w.GetTransaction()
	s, err := v.memory.load(sessionName{device: v.env.Device, incarnation: w.GetIncarnation()})
	if err != nil {
		return false, err
	}
	if tx.GetSequence() <= s.GetHighest() { // queued writes are judged in order
		return true, nil
	}
	facts := ledger.Facts{Write: ledger.WriteOf(tx, true)}
	line := ledger.Line{History: tx.GetMadeAfter().GetHistory(), Position: ledger.Present, Forgettings: v.roster.Forgettings}
	facts.MadeAfter, _ = line.Place(tx, true)
	err = v.memory.writer.System(func(s programs.System) error {
		book, err := ledger.OpenBook(s) // the leader may have yet to raise this state's level
		if err != nil {
			return err
		}
		return (&records{&book, v.roster, v.env.Now}).complete(s, &facts, v.env.Device, v.env.Member, tx)
	})
	return err == nil && ledger.Decide(facts).Action != ledger.Run, err
}
