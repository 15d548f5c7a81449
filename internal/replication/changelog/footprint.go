package changelog

import (
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// MaxMeeting bounds the footprint in a query, which a voter compares with that of each commit.
const MaxMeeting = 4 << 10

// FootprintOf returns what a commit overwrote. A step from before level 3 doesn't say, so its rows must do.
func FootprintOf(s *pb.Step) programs.Footprint {
	if s.Footprint != nil {
		return programs.DecodeFootprint(s.GetFootprint())
	}
	rows, err := engine.DecodeChanges(s.GetRows())
	if err != nil || s.GetUnrecorded() {
		return programs.EveryValue()
	}
	return engine.WrittenBy(rows, programs.DecodeVacated(s.GetVacated()))
}

// ReachOf returns all that a commit may have overwritten. An old step's rows don't show a value that was written with an equal one.
func ReachOf(s *pb.Step) programs.Footprint {
	if s.Footprint == nil {
		return programs.EveryValue()
	}
	return FootprintOf(s)
}
