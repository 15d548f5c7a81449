package programs

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
)

// NoteDiffersByRelease notes a statement that an earlier release answers otherwise.
func (t *Record) NoteDiffersByRelease(statement int) {
	t.byRelease = append(slices.Clip(t.byRelease), statement)
}

// DiffersByRelease reports whether a statement was so noted. It works after Close.
func (t *Record) DiffersByRelease(statement int) bool { return slices.Contains(t.byRelease, statement) }

// ErrMixedReleases takes the place of a conflict at such a statement, which every further try would meet too.
func ErrMixedReleases(statement int) error {
	return failure.AtStatement(failure.New(failure.UpgradeRequired, "this device and the strand's leader run releases that list the schema differently, "+
		"so nothing was committed: upgrade the older, or read the schema in a transaction of its own"), statement)
}
