// Package changelog keeps, for a strand that asks, who changed which rows, and the way back to each earlier state.
//
// The leader adds a record to each entry, in the part that only voters get. A record has each commit's author and rows,
// and a page delta that takes the commit back. So an earlier state is exact whatever has happened to the schema, and needs
// no second copy of the database. Records are the same on every voter, which moves them to its [Archive] before it trims its log.
//
// A record names the checksums before and after it. Only those that lead, unbroken, to a state which the replica has
// reached are ever given out. So nothing is shown of a history that a recovery or a rollback has abandoned.
package changelog

import (
	"errors"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
)

// ErrOff answers any question to a strand that keeps no records.
var ErrOff = failure.New(failure.HistoryGone, "the strand keeps no history: an admin can start one with `strandline history NAME --keep 30d`")

// ErrSilent takes the place of an answer that only a voter who can't be reached might better.
var ErrSilent = failure.New(failure.Overloaded, "a storage device that may have that part of the history doesn't answer")

var errBroken = failure.New(failure.HistoryGone, "a part of the strand's history is missing, or has just expired")

func errBefore(first uint64) error {
	return failure.New(failure.HistoryGone, "the history that this member can see starts at position %d. "+
		"What came before has expired, or is from before it was kept, the member joined or the strand was recovered", first)
}

const unreached = "the strand has not reached position"

func errUnreached(position, latest uint64) error {
	return failure.New(failure.Invalid, "%s %d, and is at %d", unreached, position, latest)
}

// IsUnreached reports whether a voter refused a query because it named a position beyond the strand's.
func IsUnreached(err error) bool {
	return errors.Is(err, failure.Invalid) && strings.Contains(err.Error(), unreached)
}

// IsCommit reports whether a step took a position.
func IsCommit(s *pb.Step) bool { return len(s.GetDevice()) > 0 }

// HasLeap reports whether an answer has the record of one. Only an answer that goes backwards can.
func HasLeap(a *pb.Answer) bool {
	return slices.ContainsFunc(a.GetRecords(), func(r *pb.Record) bool { return r.GetLeap() != 0 })
}

// advances reports whether a record is the first at its position.
func advances(r *pb.Record) bool { return startOf(r).GetPosition() != r.GetPosition() }

func startOf(r *pb.Record) *pb.Point {
	start := &pb.Point{Position: r.GetPosition() - r.GetLeap(), Checksum: r.GetBefore()}
	for _, s := range r.GetSteps() {
		if IsCommit(s) {
			start.Position--
		}
	}
	return start
}

func endOf(r *pb.Record) *pb.Point {
	return &pb.Point{Position: r.GetPosition(), Checksum: r.GetAfter()}
}

func same(a, b *pb.Point) bool {
	return a.GetPosition() == b.GetPosition() && a.GetChecksum() == b.GetChecksum()
}

// dropThrough takes from a record its steps up to the commit at a position.
func dropThrough(r *pb.Record, position uint64) {
	for at := startOf(r).GetPosition(); at < position && len(r.GetSteps()) > 0; r.Steps = r.GetSteps()[1:] {
		if r.Before = 0; IsCommit(r.GetSteps()[0]) {
			at++
		}
	}
}
