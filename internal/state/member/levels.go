package member

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/trust/council"
)

// otherVersions names the voters that are running, but with which this device can't talk at all.
func (s *Strand) otherVersions(except []ids.Device) (problems []string) {
	for _, d := range council.Devices(s.Courier.Voters()) {
		if path := s.Device.Network.Path(d); path.OtherVersion != 0 && !slices.Contains(except, d) {
			problems = append(problems, fmt.Sprintf("storage device %s is there, but %s", s.describe(d), path.Problem))
		}
	}
	return problems
}

// mismatch fails with upgrade_required if the voters' programs explain why a search for a leader has just failed.
// To say only that too few answered would send an admin to recover a strand that has lost nothing.
func (s *Strand) mismatch() error { return s.MismatchWithout(nil) }

// MismatchWithout is mismatch for an admin who has given some voters up. Their owners may never upgrade them, and
// the news of another version is not authenticated, so neither may block a recovery for good.
func (s *Strand) MismatchWithout(lost []ids.Device) error {
	if problems := s.otherVersions(lost); len(problems) > 0 {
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
		if !slices.Contains(absent, d) && !slices.Contains(lost, d) {
			present = append(present, l)
			names = append(names, fmt.Sprintf("%s has level %d", s.describe(d), l))
		}
	}
	if len(present) <= len(census.Voters)/2 || slices.ContainsFunc(present, census.MayLead) {
		return nil
	}
	return failure.New(failure.UpgradeRequired, "the strand has level %d, and none of the storage devices that answer can lead it (%s): "+
		"upgrade them to one program", census.Strand, strings.Join(names, ", "))
}

// IrreplaceableLeader says what to do about a voter that is the only one old enough to lead, or is empty if there is none.
// Such a voter keeps its seat, whatever the roster says.
func (s *Strand) IrreplaceableLeader() (advice string) {
	voters, census := council.Devices(s.Courier.Voters()), level.Census{Strand: s.Level()}
	for _, d := range voters {
		census.Voters = append(census.Voters, s.Device.Network.Level(d))
	}
	leaders := slices.DeleteFunc(voters, func(d ids.Device) bool { return !census.MayLead(s.Device.Network.Level(d)) })
	if len(leaders) != 1 || slices.Contains(census.Voters, level.None) || slices.Max(census.Voters) <= census.Due() {
		return ""
	}
	return fmt.Sprintf("storage device %s has an older program, and only it may lead, so it can't give up its storage. "+
		"Upgrade it, or give storage to one more upgraded device", s.describe(leaders[0]))
}

// Level returns the strand's level, going by the replica and by what the voters have lately said.
func (s *Strand) Level() (l level.Level) {
	if r := s.KnownRoster(); r != nil {
		l = r.Level
	}
	for _, answer := range s.Courier.Vouched() {
		l = max(l, level.Level(answer.GetLevel()))
	}
	return l
}

func (s *Strand) describe(d ids.Device) string {
	if r := s.KnownRoster(); r != nil {
		return r.Describe(d)
	}
	return d.Short()
}
