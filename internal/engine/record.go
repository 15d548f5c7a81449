package engine

import (
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/failure"
)

// Record is what a transaction has run and shown so far. It only grows, so a copy stands for the transaction
// as it was, and [Pool.Resume] can go on from there.
type Record struct {
	writable bool
	err      error

	header     header
	record     stepWriter
	takings    []taking
	asked      []int // see AskEffects
	unshown    []int // see Unshown
	statements int
	wrote      bool
	guards     uint64 // a bit for each of the first statements that answered yes or no
	sawValues  bool   // a query answered with more than that
}

func (t *Record) noteRows(statement int, columns []Column, rows [][]any) {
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

// SawValues reports whether any query answered with more than a yes or a no.
func (t *Record) SawValues() bool { return t.sawValues }

// TookRowsAffected notes that the application saw r.RowsAffected, so that it is validated.
func (t *Record) TookRowsAffected(r *Result) { t.take(taking{r.Statement, tookCount, r.RowsAffected}) }

// TookLastInsertID notes that the application saw r.LastInsertID, or that r has none, so that it is validated.
func (t *Record) TookLastInsertID(r *Result) {
	kind := tookNoRowID
	if r.HasLastInsertID {
		kind = tookRowID
	}
	t.take(taking{r.Statement, kind, r.LastInsertID})
}

func (t *Record) take(taken taking) {
	if t.writable && !slices.Contains(t.takings[max(0, len(t.takings)-2):], taken) {
		t.takings = append(t.takings, taken)
	}
}

// Wrote reports whether any statement that can write has been run, so that there is something to commit.
func (t *Record) Wrote() bool { return t.wrote }

// IsGuard reports whether a statement, counted from 1, gave only a 0 or a 1. It works after Close.
func (t *Record) IsGuard(statement int) bool { return t.guards>>uint(statement)&1 != 0 }

// Err is the failure that ended the transaction early, if one did: a ROLLBACK conflict clause, a limit, or cancellation.
func (t *Record) Err() error { return t.err }

// Program returns the record, also after Close. If commit is false, the leader validates what was seen and changes
// nothing. A transaction that ended early is rejected rather than committed, as is one that kept no record.
func (t *Record) Program(commit bool) []byte {
	h := t.header
	switch h.taken = encodeTakings(t.takings); {
	case !t.writable || commit && t.err != nil:
		h.mode = modeAbandoned
	case commit:
		h.mode = modeCommit
	default:
		h.mode = modeValidate
	}
	program := append(h.append(make([]byte, 0, maxHeader+len(h.taken)+len(t.record.steps))), t.record.steps...)
	if commit {
		markAsked(program, t.asked)
	}
	markUnshown(program, t.unshown)
	return program
}
