package programs

import (
	"bytes"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Record is what a transaction has run and shown so far. It only grows, so a copy stands for the transaction
// as it was, and the engine's Pool.Resume can go on from there.
type Record struct {
	writable bool
	err      error

	header     Header
	record     StepWriter
	takings    []Taking
	asked      []int // see AskEffects
	unshown    []int // see Unshown
	statements int
	reach      Reach
	guards     uint64 // a bit for each of the first statements that answered yes or no
	sawValues  bool   // a query answered with more than that
}

// NewRecord starts the record of a transaction that runs in env. Only a writable one keeps its steps.
func NewRecord(env Env, writable bool) Record {
	return Record{writable: writable, header: Header{Now: env.Now, Seed: env.Seed, Position: env.Position, stale: env.Stale}}
}

// Writable reports whether the record keeps its steps.
func (t *Record) Writable() bool { return t.writable }

// EncodeArgs appends a statement's arguments to b, unless the statement would not fit in the record.
func (t *Record) EncodeArgs(b []byte, s Statement) ([]byte, error) {
	args, err := AppendArgs(b, s.Args, s.Named)
	if err != nil {
		return nil, err
	}
	return args, t.record.CheckRoom(s.SQL, args, len(t.takings)*maxTakingSize)
}

// AddStep records a statement with the digest of its rows or, if it failed, of its error.
func (t *Record) AddStep(sql string, args, digest []byte, failed bool) {
	t.record.Add(sql, args)
	t.record.addSeen(digest, failed)
}

// NoteRun notes how many statements have run.
func (t *Record) NoteRun(statements int) { t.statements = statements }

// NoteUse notes, as a header's flags, the parts of the Env that the statements have used.
func (t *Record) NoteUse(flags byte) { t.header.Flags = flags }

// Reach is the set of things that statements can write.
type Reach byte

// Its members.
const (
	WritesStrand Reach = 1 << iota
	WritesTemporary
)

// NoteReach notes what a statement that has run can write.
func (t *Record) NoteReach(r Reach) { t.reach |= r }

// Continue takes over all but the header of an earlier record, which stays as it is.
func (t *Record) Continue(earlier Record) {
	earlier.header = t.header
	earlier.record = StepWriter{Steps: slices.Clip(earlier.record.Steps), texts: slices.Clip(earlier.record.texts)}
	earlier.takings = slices.Clone(earlier.takings)
	*t = earlier
}

// ReplaceStart puts other's steps and takings in place of those of start, which is an earlier copy of t.
// Both must have run the same texts in the same order, since later steps refer back to them.
func (t *Record) ReplaceStart(start, other *Record) {
	t.record.Steps = slices.Concat(other.record.Steps, t.record.Steps[len(start.record.Steps):])
	t.takings = other.takings
}

// NoteRows notes what kind of answer a statement gave.
func (t *Record) NoteRows(statement int, columns []Column, rows [][]any) {
	guard := len(rows) == 1 && len(columns) == 1 && (rows[0][0] == int64(0) || rows[0][0] == int64(1))
	if guard {
		t.guards |= 1 << statement
	}
	// A column of a table is a value even while it happens to be 0 or 1.
	t.sawValues = t.sawValues || len(columns) > 0 && (!guard || columns[0].DeclType != "")
}

// Statements counts those that have run, failed ones included.
func (t *Record) Statements() int { return t.statements }

// End ends the transaction early because of err, which it returns.
func (t *Record) End(err error) error {
	t.err = err
	return err
}

// Unfit returns the error of a statement that could not be recorded. Passing a limit ends the transaction, as it does anywhere else.
func (t *Record) Unfit(err error) error {
	if errors.Is(err, failure.TooLarge) {
		t.err = err
	}
	return err
}

// SawTheSame reports whether two writable records have run the same statements, and got the same rows and errors.
func (t *Record) SawTheSame(other *Record) bool {
	return t.statements == other.statements && bytes.Equal(t.record.Steps, other.record.Steps)
}

// SawValues reports whether any query answered with more than a yes or a no.
func (t *Record) SawValues() bool { return t.sawValues }

// TookRowsAffected notes that the application saw r.RowsAffected, so that it is validated.
func (t *Record) TookRowsAffected(r *Result) { t.take(Taking{r.Statement, TookCount, r.RowsAffected}) }

// TookLastInsertID notes that the application saw r.LastInsertID, or that r has none, so that it is validated.
func (t *Record) TookLastInsertID(r *Result) {
	kind := TookNoRowID
	if r.HasLastInsertID {
		kind = TookRowID
	}
	t.take(Taking{r.Statement, kind, r.LastInsertID})
}

func (t *Record) take(taken Taking) {
	if t.writable && !slices.Contains(t.takings[max(0, len(t.takings)-2):], taken) {
		t.takings = append(t.takings, taken)
	}
}

// Wrote reports whether any statement that can write has been run, so that there is something to commit.
func (t *Record) Wrote() bool { return t.reach != 0 }

// WroteOnlyTemporary reports that it wrote, but nothing that would outlast it.
func (t *Record) WroteOnlyTemporary() bool { return t.reach == WritesTemporary }

// IsGuard reports whether a statement, counted from 1, gave only a 0 or a 1. It works after Close.
func (t *Record) IsGuard(statement int) bool { return t.guards>>uint(statement)&1 != 0 }

// Err is the failure that ended the transaction early, if one did: a ROLLBACK conflict clause, a limit, or cancellation.
func (t *Record) Err() error { return t.err }

// Program returns the record, also after Close. If commit is false, the leader validates what was seen and changes
// nothing. A transaction that ended early is rejected rather than committed, as is one that kept no record.
func (t *Record) Program(commit bool) []byte {
	h := t.header
	switch h.Taken = encodeTakings(t.takings); {
	case !t.writable || commit && t.err != nil:
		h.Mode = ModeAbandoned
	case commit:
		h.Mode = ModeCommit
	default:
		h.Mode = ModeValidate
	}
	program := append(h.Append(make([]byte, 0, maxHeader+len(h.Taken)+len(t.record.Steps))), t.record.Steps...)
	if commit {
		markAsked(program, t.asked)
	}
	markUnshown(program, t.unshown)
	return program
}
