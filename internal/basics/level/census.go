package level

import "slices"

// Census is what one voter knows of a strand's levels.
type Census struct {
	Strand Level
	// Voters has each voter's level, or None for one that has not been heard.
	Voters []Level
}

// Due returns the level that the strand should have: its own, or a higher one that a majority of its voters has reached.
func (c Census) Due() Level {
	if len(c.Voters) == 0 {
		return c.Strand
	}
	return max(c.Strand, slices.Sorted(slices.Values(c.Voters))[(len(c.Voters)-1)/2])
}

// MayLead reports whether a program of level l may lead. If the strand is lower, it raises it first.
//
// No lower program may, which is all that safety needs. The upper bound is for liveness. Any two majorities share a
// voter, so once a majority has a level, every majority has a voter that can lead at it. While the voters have only two
// levels between them, a majority without the higher therefore has the lower, and one without the lower may raise the strand.
func (c Census) MayLead(l Level) bool {
	return l != None && c.Strand <= l && l <= c.Due()
}
