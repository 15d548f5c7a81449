package strandline

import (
	"fmt"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/level"
)

// withUpgradeWarnings returns a status's warnings, and names the programs that an upgrade has left behind.
func (s *Strand) withUpgradeWarnings(status Status) []string {
	warnings := status.Warnings
	if own := s.owner.level(); own < status.Level {
		warnings = append(warnings, fmt.Sprintf("this device's program has level %d, and the strand has level %d. "+
			"Upgrade it: until then, only one-shot and queued writes are sure to work", own, status.Level))
	}
	for _, device := range status.Storage {
		switch path := status.Paths[device]; {
		case path.OtherVersion != 0:
			// That is why this device waits, so whatever would take the voter for lost is beside the point.
			warnings = slices.DeleteFunc(warnings, func(w string) bool { return strings.Contains(w, "`strandline recover`") })
			warnings = append(warnings, fmt.Sprintf("storage device %s is there, but %s", s.describeDevice(device), path.Problem))
		case path.Level != level.None && int(path.Level) < status.Level:
			warnings = append(warnings, fmt.Sprintf("storage device %s has a program of level %d, and the strand has level %d. "+
				"Upgrade it: until then it votes, but can't lead", s.describeDevice(device), path.Level, status.Level))
		}
	}
	if advice := s.strand().IrreplaceableLeader(); advice != "" {
		warnings = append(warnings, advice)
	}
	return warnings
}

func (n *Node) level() int { return int(n.node().Network().Level(n.node().Device())) }
