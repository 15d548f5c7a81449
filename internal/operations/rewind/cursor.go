// Package rewind reads a strand's changelog, and takes the strand back: to a file, to an earlier position, or past one commit.
package rewind

import (
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/replication/changelog"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
)

// Strand has the calls.
type Strand struct{ *handle.Strand }

// Cursor is the last commit that was read. Its tenure is 0 until a voter has named that.
type Cursor struct {
	Position uint64
	tenure   uint64
}

// ReadSteps moves a cursor past each commit that visit accepts. Unless meeting is nil, it may pass over those that
// don't meet the footprint which that encodes.
func (s Strand) ReadSteps(ctx context.Context, cursor *Cursor, meeting []byte, visit func(uint64, *changelogpb.Record, *changelogpb.Step) error) error {
	for goal := uint64(0); goal == 0 || cursor.Position < goal; {
		answer, err := s.recordsAfter(ctx, *cursor, meeting)
		if err != nil {
			return err
		}
		if *cursor = (Cursor{answer.GetPosition(), answer.GetTenure()}); goal == 0 {
			goal = answer.GetLatest()
		}
		for _, record := range answer.GetRecords() {
			for _, step := range record.GetSteps() {
				if err := visit(cursor.Position+1, record, step); err != nil {
					return err
				}
				*cursor = Cursor{cursor.Position + 1, record.GetTenure()}
			}
		}
	}
	return nil
}

// recordsAfter fails if the strand may have gone on without the commit that a cursor stands for.
func (s Strand) recordsAfter(ctx context.Context, cursor Cursor, meeting []byte) (*changelogpb.Answer, error) {
	answer, err := s.Part().AskChangelog()(ctx, &changelogpb.Query{After: cursor.Position, FromStart: cursor.Position == 0, Meeting: meeting})
	tenure := answer.GetTenure()
	if answer.GetPosition() != cursor.Position {
		tenure = answer.GetTenureBeforeLeap()
	}
	switch {
	case changelog.IsUnreached(err): // the answer is fresh, so no commit of this history has been given that position
		err = failure.New(failure.HistoryGone, "%s: if it once had, it has since been rolled back, or another history has been chosen", failure.From(err).Message)
	case err != nil || tenure == 0:
	case cursor.tenure == 0:
		err = s.Part().Cursors().Check(cursor.Position, tenure)
	case tenure != cursor.tenure:
		err = changelog.ErrAbandoned(cursor.Position)
	}
	if err != nil {
		return nil, err
	}
	return answer, s.Part().Cursors().Note(ctx, changelog.SpansOf(answer)...)
}

// DifferenceOf compares the states before and after a commit, unless its rows are on record.
func (s Strand) DifferenceOf(ctx context.Context, unrecorded *changelog.Differences, position uint64, step *changelogpb.Step) (d engine.Difference, err error) {
	if !step.GetUnrecorded() {
		d.Rows, err = engine.DecodeChanges(step.GetRows())
		return d, err
	} else if s.Part().KeepsNoCopy() {
		return engine.Difference{Truncated: true}, nil
	}
	return unrecorded.At(ctx, position)
}
