package local

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/level"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/timing"
)

// otherVersions names the voters that are running, but with which this device can't talk at all.
func (s *Strand) otherVersions() (problems []string) {
	for _, d := range council.Devices(s.Courier.Voters()) {
		if path := s.Device.Network.Path(d); path.OtherVersion != 0 {
			problems = append(problems, fmt.Sprintf("storage device %s is there, but %s", s.describe(d), path.Problem))
		}
	}
	return problems
}

// mismatch fails with upgrade_required if the voters' programs explain why a search for a leader has just failed.
// To say only that too few answered would send an admin to recover a strand that has lost nothing.
func (s *Strand) mismatch() error {
	if problems := s.otherVersions(); len(problems) > 0 {
		return failure.New(failure.UpgradeRequired, "%s", strings.Join(problems, "; "))
	}
	if leader, unled := s.Courier.Unled(); !unled || !leader.IsZero() {
		return nil
	}
	census, absent := level.Census{Strand: s.Level()}, s.Courier.Absent(time.Now().Add(-timing.Search))
	var present []level.Level
	var names []string
	for _, d := range council.Devices(s.Courier.Voters()) {
		l := s.Device.Network.Level(d)
		census.Voters = append(census.Voters, l)
		if !slices.Contains(absent, d) {
			present = append(present, l)
			names = append(names, fmt.Sprintf("%s has level %d", s.describe(d), l))
		}
	}
	if len(present) == 0 || slices.ContainsFunc(present, census.MayLead) {
		return nil
	}
	return failure.New(failure.UpgradeRequired, "the strand has level %d, and none of the storage devices that answer can lead it (%s): "+
		"upgrade them to one program", census.Strand, strings.Join(names, ", "))
}

// Level returns the strand's level, going by the replica and by what the voters have lately said.
func (s *Strand) Level() (l level.Level) {
	if r := s.KnownState().Roster; r != nil {
		l = r.Level
	}
	for _, answer := range s.Courier.Vouched() {
		l = max(l, level.Level(answer.GetLevel()))
	}
	return l
}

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
// form is the sender's [level.Level.Requests].
func (d *Device) Understands(form uint32) error {
	switch own := uint32(d.Level.Requests()); {
	case form < own:
		return failure.New(failure.UpgradeRequired, "this request needs a program of level %d or higher: upgrade this device. "+
			"One-shot and queued writes work meanwhile", own)
	case form > own:
		return failure.New(failure.UpgradeRequired, "this request needs storage devices of level %d or higher, and the strand's have level %d: upgrade them. "+
			"One-shot and queued writes work meanwhile", form, d.Level)
	}
	return nil
}

func (s *Strand) describe(d ids.Device) string {
	if r := s.KnownState().Roster; r != nil {
		return r.Describe(d)
	}
	return d.Short()
}
