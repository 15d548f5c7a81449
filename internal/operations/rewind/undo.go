package rewind

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/replication/changelog"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/undo"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Undo reverses the rows of the commit at a position, unless that would harm a later one.
func (s Strand) Undo(ctx context.Context, position uint64) (uint64, error) {
	m, err := s.mistakeAt(ctx, position)
	if err != nil {
		return 0, err
	}
	listed, err := s.Ask(ctx, programs.Statement{SQL: undo.ListReferences})
	if err != nil {
		return 0, err
	}
	m.references = undo.MovedReferences(listed[0].Rows, m.rows, m.own)
	for range undoAttempts {
		guards, err := s.guardReferences(ctx, m.references)
		if err != nil {
			return 0, err
		}
		if err := s.checkLaterCommits(ctx, m); err != nil {
			return 0, err
		}
		if changed, err := s.notStanding(ctx, m.rows); err != nil {
			return 0, cmp.Or(s.checkLaterCommits(ctx, m), err) // a table may have just been dropped
		} else if len(changed) > 0 {
			return 0, failure.New(failure.Conflict, "nothing was undone, because %d of the commit's %d rows have changed since: %s", len(changed), len(m.rows), nameRows(changed))
		}
		if at, err := s.submitUndo(ctx, m, guards); !engine.IsOvertaken(err) {
			return at, err
		}
	}
	return 0, failure.New(failure.Conflict, "nothing was undone, because other commits kept overtaking the check of it: try again")
}

// undoAttempts is how often an undo reads the log further, because the leader couldn't rule out harm to a commit since.
const undoAttempts = 8

// mistake is a commit that is to be undone.
type mistake struct {
	position uint64
	rows     []engine.RowChange
	// own is its footprint, and untouched holds the values that no later commit may have written. None has, up to checked.
	own, untouched programs.Footprint
	checked        Cursor
	references     []*undo.Reference
}

func (s Strand) submitUndo(ctx context.Context, m *mistake, guards []programs.Statement) (uint64, error) {
	undone := programs.Undo{Position: m.position, Checked: m.checked.Position, Untouched: m.untouched.Append(nil)}
	submit := func(way undo.Way) (uint64, error) {
		program, err := undo.Program(undone, m.rows, way, guards...) // which checks the values again, in its place
		if err != nil {
			return 0, err
		}
		receipt, err := s.Part().Submit(ctx, strand.Request{Program: program})
		return receipt.Position, err
	}
	at, first := submit(undo.RowByRow)
	err := first
	if undo.MetKeyAction(err) { // which may have reached only the commit's own rows
		at, err = submit(undo.WithKeysOff)
	}
	if undo.MetTakenValue(err) { // which another of the commit's rows may have been about to give up
		at, err = submit(undo.SettingAside)
	}
	if undo.MetKeyAction(first) && errors.Is(err, failure.Rejected) && !engine.IsOvertaken(err) {
		return at, first
	}
	return at, err
}

// notStanding returns those of some changes that are no longer in place.
func (s Strand) notStanding(ctx context.Context, rows []engine.RowChange) (changed []engine.RowChange, _ error) {
	if len(rows) == 0 {
		return nil, nil
	}
	standing, err := s.Ask(ctx, lists.Map(rows, undo.Stands)...)
	if err != nil {
		return nil, err
	}
	for i, result := range standing {
		if result.Rows[0][0] != int64(1) {
			changed = append(changed, rows[i])
		}
	}
	return changed, nil
}

// checkLaterCommits reads the log on from where it was last checked, and fails at a commit that the undo would harm.
func (s Strand) checkLaterCommits(ctx context.Context, m *mistake) error {
	r, err := s.Roster(ctx, txn.Fresh)
	if err != nil {
		return err
	}
	// A later commit and the restore or undo that took it back have together written nothing.
	cancels := func(at uint64) bool {
		by := r.Restores.Undoing(at)
		return slices.ContainsFunc(r.Restores, func(u roster.Restore) bool {
			return (u.Position == at || u.Position == by.By && !by.Unsure) && u.After >= m.position && !u.Unsure
		})
	}
	var meeting []byte // no footprint says to what a row refers, so for that every commit is read
	if len(m.references) == 0 {
		meeting = m.untouched.EncodeWithin(changelog.MaxMeeting)
	}
	unrecorded := s.Part().Differences()
	defer unrecorded.Close()
	return s.ReadSteps(ctx, &m.checked, meeting, func(at uint64, _ *changelogpb.Record, step *changelogpb.Step) error {
		switch met := changelog.ReachOf(step).Meeting(m.untouched); {
		case met == nil && len(m.references) == 0 || cancels(at):
			return nil
		case step.Footprint == nil && r.Restores.Undoing(m.position).By != at:
			return failure.New(failure.Conflict, "nothing was undone, because the later commit at position %d may have written to the same values: "+
				"an earlier release led it, and didn't record that. Correct the rows with SQL, or restore the position before", at)
		case met != nil:
			return m.conflictWith(at, *met, r.Restores.Undoing(m.position) == roster.Undoing{By: at})
		}
		d, err := s.DifferenceOf(ctx, unrecorded, at, step)
		return cmp.Or(err, m.checkReferences(at, d))
	})
}

func (m *mistake) checkReferences(later uint64, d engine.Difference) error {
	referring := slices.DeleteFunc(d.Rows, func(r engine.RowChange) bool {
		return !slices.ContainsFunc(m.references, func(ref *undo.Reference) bool { return ref.IsMadeBy(r) })
	})
	what := "made " + nameRows(referring)
	if slices.ContainsFunc(m.references, (*undo.Reference).IsGenerated) {
		what = "may have " + what
	}
	if d.Truncated {
		what = "may have made a row"
	} else if len(referring) == 0 {
		return nil
	}
	return failure.New(failure.Conflict, "nothing was undone, because the later commit at position %d %s refer to a key that would pass to another row", later, what)
}

// guardReferences precedes a check of the log, and returns statements by which the leader notices references that are made after it.
func (s Strand) guardReferences(ctx context.Context, references []*undo.Reference) (guards []programs.Statement, _ error) {
	queries := slices.Concat(lists.Map(references, (*undo.Reference).Counts)...)
	if len(queries) == 0 {
		return nil, nil
	}
	counted, err := s.Ask(ctx, queries...)
	if err != nil {
		return nil, err
	}
	for i, result := range counted {
		guards = append(guards, undo.StillGives(queries[i], result.Rows[0][0]))
	}
	return guards, nil
}

func (m *mistake) conflictWith(later uint64, met programs.Patch, undidIt bool) error {
	rows := slices.DeleteFunc(slices.Clone(m.rows), func(r engine.RowChange) bool { return !met.Meets(r.Written(m.own)) })
	what := "has written to " + nameRows(rows)
	switch {
	case undidIt:
		what = "has undone it already, in " + nameRows(rows)
	case met.Kind == programs.Written:
	case met.Kind == programs.Redefined:
		what = "has redefined " + met.Table + ", or given it a trigger or a search index"
	default:
		what = "may have written to " + nameRows(rows)
	}
	return failure.New(failure.Conflict, "nothing was undone, because the later commit at position %d %s", later, what)
}

func nameRows(rows []engine.RowChange) string {
	return failure.Shorten(strings.Join(slices.Sorted(slices.Values(lists.Map(rows, engine.RowChange.String))), ", "), failure.MaxMessage)
}

func (s Strand) mistakeAt(ctx context.Context, position uint64) (*mistake, error) {
	answer, err := s.Part().AskChangelog()(ctx, &changelogpb.Query{After: max(position, 1) - 1})
	switch {
	case err != nil:
		return nil, err
	case answer.GetPosition() >= max(position, 1):
		return nil, failure.New(failure.Invalid, "no commit has position %d: the strand has leapt over it", position)
	case len(answer.GetRecords()) == 0:
		return nil, failure.New(failure.Invalid, "the strand has not reached position %d", position)
	}
	record := answer.GetRecords()[0]
	step := record.GetSteps()[0]
	own := changelog.FootprintOf(step)
	isOld := step.Footprint == nil // so its rows may be wrong, and are found from the pages instead
	step.Unrecorded = step.GetUnrecorded() || isOld
	unrecorded := s.Part().Differences()
	defer unrecorded.Close()
	d, err := s.DifferenceOf(ctx, unrecorded, position, step)
	var why string
	switch {
	case err != nil:
		return nil, err
	case len(d.Objects) > 0 || d.Migrates:
		why = "it changed the schema or the user_version: restore the position before it"
	case d.Truncated && s.Part().KeepsNoCopy():
		why = "only a device with a copy can find its rows"
	case d.Truncated:
		why = "it changed too many rows: restore the position before it"
	case len(d.Rows) == 0:
		why = "it changed no row"
	case slices.ContainsFunc(d.Rows, func(r engine.RowChange) bool { return strings.HasPrefix(r.Table.Name, "strand_") }):
		why = "it changed the strand's members: use grant, invite or revoke"
	default:
		return &mistake{position: position, rows: d.Rows, own: own, untouched: engine.WrittenBy(d.Rows, own), checked: Cursor{position, record.GetTenure()}}, nil
	}
	return nil, failure.New(failure.Invalid, "the commit at position %d can't be undone, because %s", position, why)
}
