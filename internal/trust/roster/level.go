package roster

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Raise records the strand's next level. Only its leader does that, and no Op can.
func (r *Roster) Raise(s programs.System, to level.Level) (Outcome, error) {
	next := r.clone()
	next.Level, next.ReadLevel = to, max(r.ReadLevel, to.Form(level.SQLite))
	return Outcome{Roster: next}, next.saveSettings(s)
}

// Readable fails with upgrade_required if a program of the given level has an older SQLite than the one that wrote
// these pages. Its answers could be wrong, since an index holds what that SQLite computed. r may be nil.
func (r *Roster) Readable(by level.Level) error {
	if r == nil || by >= r.ReadLevel {
		return nil
	}
	return failure.New(failure.UpgradeRequired, "the strand's data needs a program of level %d or higher, and this device's has level %d: upgrade it",
		r.ReadLevel, by)
}

// IsTakeSeat reports whether op is a [TakeSeat].
func IsTakeSeat(op []byte) bool {
	m, err := decode(op)
	return err == nil && m.GetTakeSeat() != 0
}

// MayGetPages is [Roster.Readable] for another device. One that is sent nothing keeps a copy that it can still read.
// Storage gets the pages whatever its level, since the strand needs its vote. It applies them, and shows them to nobody.
// But one that knows nothing of confined members gets none, and a confined member never does.
func (r *Roster) MayGetPages(d ids.Device, levelOf func(ids.Device) level.Level) error {
	if r.IsConfined(d) {
		return ErrConfined
	}
	if r == nil || r.ReadLevel == level.None || r.Devices.Get(d).Storage && (!r.Confines || levelOf(d) >= level.Ledger) {
		return nil
	}
	return r.Readable(levelOf(d))
}
