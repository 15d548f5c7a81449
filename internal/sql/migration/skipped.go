package migration

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Skipped spans the migrations, with versions in (After, Through], that a strand's tables have had and its roles have not,
// because the tables came from a file. Each is sent once more, in order and before any other, and then changes only roles.
type Skipped struct{ After, Through int64 }

// Next returns the version of the migration whose turn it is, given the strand's user_version.
func (s Skipped) Next(version int64) int64 {
	if s.After < min(s.Through, version) {
		return s.After + 1
	}
	return version + 1
}

// before puts the skipped migrations of a list ahead of those that are pending, unless none of them all would do anything.
func (s Skipped) before(pending, list []Migration, version int64) ([]Migration, error) {
	through, known := min(s.Through, version), int64(len(list))
	if s.After >= min(through, known) {
		return pending, nil
	}
	skipped := list[s.After:min(through, known)]
	i := slices.IndexFunc(skipped, Migration.changesRoles)
	switch {
	case i < 0 && len(pending) == 0:
		return nil, nil
	case known < through: // a file that it lacks may revoke what this one grants
		return nil, InFile(skipped[i].Name, failure.New(failure.Invalid, "the strand's tables came from a file that had had %d migrations, "+
			"and its roles lack this one's changes: an admin must migrate it with all of those", through))
	}
	return slices.Concat(skipped, pending), nil
}

func (m Migration) changesRoles() bool {
	grants, _ := grantsIn(m.SQL) // Parse has checked it
	return len(grants) > 0
}
