package programs

import (
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A request is a program that holds what a client would send down a SQLite connection, one action after another.
// An action can fail or be skipped while the others take effect. All that does is one commit.

// Action is a statement, which may begin or end a transaction, or else a script.
type Action struct {
	If Condition
	Statement
	// NoRows leaves the statement's rows out of its outcome.
	NoRows bool
	// Script, unless it is empty, replaces the statement. It stops at its first failure, and gives no rows.
	Script []ScriptStatement
}

// ScriptStatement is a statement of a flattened script.
type ScriptStatement struct {
	SQL string
	// Role may have [RoleKeepsEarlier] or [RoleInside].
	Role Role
}

// Role holds the flags of a request's step.
type Role byte

// The flags.
const (
	RoleNoRows Role = 1 << iota
	// RoleScript marks every step of a script, and RoleGoesOn all but its last.
	RoleScript
	RoleGoesOn
	// RoleKeepsEarlier says that the script's earlier steps may be kept without this one and the rest.
	RoleKeepsEarlier
	// RoleInside says that a failure here leaves one of the script's own transactions open.
	RoleInside
)

// Request encodes actions. The leader's time and seed apply to them.
func Request(actions []Action) ([]byte, error) {
	h := Header{Mode: ModeRequest}
	w := requestWriter{StepWriter: StepWriter{Steps: h.Append(nil)}}
	for i := range actions {
		if err := w.addAction(&actions[i]); err != nil {
			return nil, failure.AtStatement(err, 0)
		}
	}
	return w.Steps, nil
}

type requestWriter struct {
	StepWriter
	args []byte
}

func (w *requestWriter) addAction(a *Action) error {
	if len(a.Script) > 0 {
		return w.addScript(a.Script, a.If)
	}
	var role Role
	if a.NoRows {
		role = RoleNoRows
	}
	return w.addStep(a.Statement, role, a.If)
}

func (w *requestWriter) addScript(script []ScriptStatement, condition Condition) error {
	statements := make([]Statement, len(script))
	for i, s := range script {
		statements[i].SQL = s.SQL
		role := s.Role | RoleScript
		if i < len(script)-1 {
			role |= RoleGoesOn
		}
		if err := w.addStep(statements[i], role, condition); err != nil {
			return err
		}
		condition = nil
	}
	return checkPurpose(statements)
}

func (w *requestWriter) addStep(s Statement, role Role, condition Condition) (err error) {
	if w.args, err = AppendArgs(w.args[:0], s.Args, s.Named); err != nil {
		return err
	}
	if err := w.CheckRoom(s.SQL, w.args, len(condition)); err != nil {
		return err
	}
	w.Add(s.SQL, w.args)
	w.Steps = AppendBytes(append(w.Steps, byte(role)), []byte(condition))
	return nil
}

// LastQueries counts the actions at the end of a request that only read, and that don't bear on what it commits.
// It returns 0 for any other program.
func LastQueries(program []byte) int {
	_, queries := countSteps(program)
	return queries
}

// SparesKey reports whether a request has passed a limit in one of its [LastQueries]. That is no outcome for its
// idempotency key, so that it can be sent again without them.
func SparesKey(program []byte, err error) bool {
	if !errors.Is(err, failure.TooLarge) {
		return false
	}
	steps, queries := countSteps(program)
	return queries > 0 && failure.From(err).Statement > steps-queries
}

func countSteps(program []byte) (steps, lastQueries int) {
	var r Reader
	if r.Open(program) != nil || r.Mode != ModeRequest {
		return 0, 0
	}
	for s, ok := r.Next(); ok; s, ok = r.Next() {
		sql := string(s.SQL)
		if steps, lastQueries = steps+1, lastQueries+1; s.Role&RoleScript != 0 || sqltext.Classify(sql) != sqltext.Other || sqltext.Writes(sql) {
			lastQueries = 0
		}
	}
	return steps, lastQueries
}
