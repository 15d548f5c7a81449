package local

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Outgrown fails with upgrade_required if the voters say that the strand now has pages which this device won't be sent.
func (s *Strand) Outgrown() error {
	for _, answer := range s.Courier.Vouched() {
		if needed := level.Level(answer.GetReadLevel()); needed > s.Device.Level && !s.IsStorage(s.Device.Self) {
			return (&roster.Roster{ReadLevel: needed}).Readable(s.Device.Level)
		}
	}
	return nil
}

// Understands fails with upgrade_required unless a request outside the frozen core has this program's form.
// form is the sender's [level.Level.Form].
func (d *Device) Understands(kind level.Change, form uint32) error {
	switch own := uint32(d.Level.Form(kind)); {
	case form < own:
		return failure.New(failure.UpgradeRequired, "this request needs a program of level %d or higher: upgrade this device. "+
			"One-shot and queued writes work meanwhile", own)
	case form > own:
		return failure.New(failure.UpgradeRequired, "this request needs storage devices of level %d or higher, and the strand's have level %d: upgrade them. "+
			"One-shot and queued writes work meanwhile", form, d.Level)
	}
	return nil
}
