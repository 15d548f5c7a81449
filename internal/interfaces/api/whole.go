package api

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/strands/strand"
)

// whole is a script, or the statements of a keyed pipeline, as one [programs.Request].
type whole struct {
	key     string
	actions []programs.Action
	// pieces has one for each of the pipeline's requests that has statements and has yet to be answered.
	pieces []piece
	// Once it has been sent or refused, either outcomes has one for each action, or err is the answer to every piece.
	outcomes []programs.Outcome
	err      error
}

// piece is the actions of one request.
type piece struct {
	from, to int
	// steps are those that the actions stand for, unless it is a flattened script.
	steps []hrana.Step
	// after is set for a flattened script, and is the session that its success leaves.
	after *sqltext.Session
}

// newWhole starts with the actions that put the stream's settings into force.
func (s *stream) newWhole(key string) *whole {
	w := &whole{key: key}
	for _, sql := range s.session.Prelude() {
		w.actions = append(w.actions, programs.Action{Statement: programs.Statement{SQL: sql}})
	}
	return w
}

var errScriptAfterSetting = failure.New(failure.Invalid, "in a request with an Idempotency-Key, a script that writes can't follow a setting: "+
	"put the PRAGMA in the script")

// gather makes a pipeline whole. Its stored texts must have been spelt out. A fault in any statement refuses them all.
func (s *stream) gather(requests []hrana.Request, key string) *whole {
	w := s.newWhole(key)
	var earlier survey
	afterSetting := false
	for i := 0; i < len(requests) && requests[i].Op != hrana.Close && w.err == nil; i++ {
		q := &requests[i]
		if statementsOf(q) == nil {
			continue
		}
		texts, err := s.textsOf(q)
		switch {
		case err != nil:
			w.err = err
		case q.Op != hrana.Sequence:
			w.addSteps(statementsOf(q))
		case earlier.open:
			w.addSteps(stopAtStrayRollback(scriptSteps(texts)))
		case !w.addScript(s.session, texts):
			_, w.err = s.strayRollback(texts)
			w.addSteps(scriptSteps(texts))
		case afterSetting: // it was flattened for a session that may no longer hold
			w.err = errScriptAfterSetting
		}
		earlier.followSuccess(stepsOf(q))
		afterSetting = afterSetting || slices.ContainsFunc(texts, isSetting)
	}
	return w
}

var errStrayRollback = failure.New(failure.SQL, "cannot rollback - no transaction is active")

// stopAtStrayRollback is [stream.strayRollback] where only the leader will know whether a transaction is open.
func stopAtStrayRollback(script []hrana.Step) []hrana.Step {
	inTransaction := hrana.Cond{Kind: hrana.Not, Of: []hrana.Cond{{Kind: hrana.IsAutocommit}}}
	for i, step := range script {
		if len(script) > 1 && sqltext.Classify(step.Stmt.SQL) == sqltext.Rollback {
			script[i].If = inTransaction
			if i > 0 {
				script[i].If = hrana.Cond{Kind: hrana.And, Of: []hrana.Cond{step.If, inTransaction}}
			}
		}
	}
	return script
}

// textsOf lists the statements of a request that has been spelt out.
func (s *stream) textsOf(q *hrana.Request) (texts []string, _ error) {
	blank := stream{turn: turn{forgetful: s.forgetful}} // it knows no id, and any that is left is unknown
	for _, step := range statementsOf(q) {
		if _, err := blank.resolve(&step.Stmt); err != nil {
			return nil, err
		}
		texts = append(texts, step.Stmt.SQL)
	}
	if q.Op == hrana.Sequence {
		return sqltext.Split(q.Stmt.SQL)
	}
	return texts, nil
}

func (w *whole) addSteps(steps []hrana.Step) {
	from := len(w.actions)
	for i, step := range steps {
		statement := programs.Statement{SQL: step.Stmt.SQL, Args: step.Stmt.Args, Named: step.Stmt.Named}
		w.actions = append(w.actions, programs.Action{If: conditionOf(step.If, from, i), Statement: statement, NoRows: step.Stmt.NoRows})
	}
	w.pieces = append(w.pieces, piece{from: from, to: len(w.actions), steps: steps})
}

// conditionOf converts that of a batch's step, where the batch starts at the action first.
func conditionOf(c hrana.Cond, first, step int) programs.Condition {
	parts := each(c.Of, func(part hrana.Cond) programs.Condition { return conditionOf(part, first, step) })
	action := first + min(c.Step, step) // like any later step, this one has yet to succeed or fail
	switch c.Kind {
	case hrana.StepOK:
		return programs.IfSucceeded(action)
	case hrana.StepFailed:
		return programs.IfFailed(action)
	case hrana.Not:
		return programs.IfNot(parts[0])
	case hrana.And:
		return programs.IfAll(parts...)
	case hrana.Or:
		return programs.IfAny(parts...)
	case hrana.IsAutocommit:
		return programs.IfAutocommit()
	default:
		return nil
	}
}

// addScript adds a script as one action. It reports false unless that has several statements, writes, and ends each of its transactions.
func (w *whole) addScript(session sqltext.Session, texts []string) bool {
	after := session
	flat, inside, unpaired := after.FlattenedInFull(texts)
	if unpaired != nil || len(texts) < 2 || !slices.ContainsFunc(texts, changesData) {
		return false
	}
	// Half of a script that needs a temporary table, or foreign keys off, could not be finished later. So it keeps all or nothing.
	divisible := session == sqltext.Session{} && !slices.ContainsFunc(texts, sqltext.LeavesState)
	script := make([]programs.ScriptStatement, len(flat))
	for i, sql := range flat {
		script[i].SQL = sql
		if inside[i] {
			script[i].Role = programs.RoleInside
		} else if divisible {
			script[i].Role = programs.RoleKeepsEarlier
		}
	}
	w.pieces = append(w.pieces, piece{from: len(w.actions), to: len(w.actions) + 1, after: &after})
	w.actions = append(w.actions, programs.Action{Script: script})
	return true
}

// send gets w's verdict. A request that committed nothing is rejected, and has its outcomes all the same.
//
// If its last queries pass a commit's limits, it is sent again with those skipped, and has outcomes only for the rest.
// A repeat then finds that the key is another program's, and so tries that form too.
func (s *stream) send(ctx context.Context, w *whole) ([]programs.Outcome, error) {
	program, err := programs.Request(w.actions)
	if err != nil {
		return nil, err
	}
	outcomes, firstErr := s.sendProgram(ctx, w, program)
	if !programs.SparesKey(program, firstErr) && (!errors.Is(firstErr, failure.Invalid) || programs.LastQueries(program) == 0) {
		return outcomes, firstErr
	}
	actions, kept := slices.Clone(w.actions), len(w.actions)-programs.LastQueries(program)
	for i := kept; i < len(actions); i++ {
		actions[i].If = programs.IfAny() // which never holds
	}
	if program, err = programs.Request(actions); err != nil {
		return nil, firstErr
	}
	if outcomes, err = s.sendProgram(ctx, w, program); errors.Is(err, failure.Invalid) {
		return nil, firstErr
	} else if err != nil {
		return nil, err
	}
	return outcomes[:kept], nil
}

func (s *stream) sendProgram(ctx context.Context, w *whole, program []byte) ([]programs.Outcome, error) {
	held, err := node.Unwrap(s.node).Strand(s.strand.ID())
	if err != nil {
		return nil, err
	}
	s.ran = true
	receipt, err := held.Submit(ctx, strand.Request{Program: program, Key: w.key})
	receipt = held.Transactions().PlaceFailure(ctx, receipt, err)
	if position := max(receipt.Position, receipt.FailedAt); position != 0 {
		s.note(strandline.Stamp{Position: position})
	}
	if err != nil && len(receipt.Results) == 0 {
		s.mirror(w.isInsideScript(failure.From(err).Statement))
		return nil, err
	}
	return programs.DecodeOutcomes(receipt.Results, len(w.actions))
}

// isInsideScript reports whether a step, counted from 1, is within one of a script's own transactions.
func (w *whole) isInsideScript(step int) bool {
	for _, a := range w.actions {
		if step >= 1 && step <= len(a.Script) {
			return a.Script[step-1].Role == programs.RoleInside
		}
		step -= max(len(a.Script), 1)
	}
	return false
}

// answerFrom answers the next of w's requests, and leaves the stream as that did. The first sends them all.
func (s *stream) answerFrom(ctx context.Context, w *whole, op hrana.Op) (hrana.Response, error) {
	if w.outcomes == nil && w.err == nil {
		w.outcomes, w.err = s.send(ctx, w)
	}
	if w.err != nil {
		return hrana.Response{}, w.err
	}
	p := w.pieces[0]
	w.pieces = w.pieces[1:]
	var steps []hrana.Outcome
	wasOpen := !s.autocommit()
	for i := p.from; i < min(p.to, len(w.outcomes)); i++ {
		steps = append(steps, s.follow(&w.actions[i], &w.outcomes[i]))
	}
	if len(steps) < p.to-p.from {
		steps = s.batchFrom(ctx, p.steps, steps)
	}
	if op == hrana.Batch {
		return hrana.Response{Op: op, Steps: steps}, nil
	}
	if i := slices.IndexFunc(steps, hasFailed); i >= 0 {
		if len(w.pieces) == 0 && p.steps != nil { // the leader has run any later piece already
			s.settleScript(wasOpen, p.steps, steps, i)
		}
		return hrana.Response{Err: steps[i].Err}, nil
	}
	if op == hrana.Sequence && len(steps) > 1 && steps[len(steps)-1].Result == nil { // nothing else stops one that hasn't failed
		return hrana.Response{Err: hrana.ErrorFrom(errStrayRollback)}, nil
	}
	if p.after != nil {
		s.session = *p.after
	}
	if op == hrana.Execute {
		return hrana.Response{Op: op, Result: steps[0].Result}, nil
	}
	return hrana.Response{Op: op}, nil
}

// follow brings the stream up to date with an action that the leader has run, and converts its outcome.
func (s *stream) follow(a *programs.Action, o *programs.Outcome) hrana.Outcome {
	s.mirror(o.InTransaction) // the leader undoes one that the request leaves open
	switch o.Fate {
	case programs.Skipped:
		return hrana.Outcome{}
	case programs.Failed:
		return hrana.Outcome{Err: hrana.ErrorFrom(o.Err)}
	case programs.Succeeded:
	}
	if !s.set(a.SQL) {
		s.session.Observe(a.SQL)
		s.ran = true
	}
	r := &o.Result
	result := &hrana.Result{Rows: r.Rows, RowsAffected: r.RowsAffected, LastInsertID: r.LastInsertID, HasLastInsertID: r.HasLastInsertID}
	result.Columns = each(r.Columns, func(c programs.Column) strandline.Column { return strandline.Column{Name: c.Name, Type: c.DeclType} })
	return hrana.Outcome{Result: result}
}
