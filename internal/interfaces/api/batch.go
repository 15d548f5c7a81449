package api

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// batch runs steps one by one, but for each chain among them, which it sends to the leader whole.
func (s *stream) batch(ctx context.Context, steps []hrana.Step) []hrana.Outcome {
	return s.batchFrom(ctx, steps, nil)
}

// batchFrom is batch for steps of which the first have their outcomes.
func (s *stream) batchFrom(ctx context.Context, steps []hrana.Step, done []hrana.Outcome) []hrana.Outcome {
	outcomes := make([]hrana.Outcome, len(steps))
	copy(outcomes, done)
	scanned := 0 // no run that starts before this step can share a round trip
	for i := len(done); i < len(steps); i++ {
		first, wasOpen := i, !s.autocommit()
		if !steps[i].If.Holds(outcomes[:i], s.autocommit()) {
			continue
		}
		if s.upcoming = (hrana.Stmt{}); i+1 < len(steps) {
			s.upcoming = steps[i+1].Stmt
		}
		if asksAutocommit(&steps[i]) && steps[i].Stmt.NoRows {
			outcomes[i].Result = noResult // as a read it could wait for the replica, and hold back a write's answer
		} else if c, ok := s.chainAt(steps, i); ok {
			s.runChain(ctx, c, steps, outcomes)
			i = c.commit
		} else if c, ok := s.remoteRunAt(steps, i, &scanned); ok {
			i = s.runRemotely(ctx, c, steps, outcomes)
		} else if result, err := s.execute(ctx, &steps[i].Stmt); err != nil {
			outcomes[i].Err = hrana.ErrorFrom(explainEnd(ctx, err))
		} else {
			outcomes[i].Result = result
		}
		s.settle(wasOpen, steps[first:], outcomes[first:i+1], firstError(outcomes[first:i+1]))
	}
	return outcomes
}

func firstError(outcomes []hrana.Outcome) *hrana.Error {
	if i := slices.IndexFunc(outcomes, hasFailed); i >= 0 {
		return outcomes[i].Err
	}
	return nil
}

// A chain is a whole transaction within a batch: BEGIN, statements and COMMIT, each of which runs exactly when the one
// before succeeded. It is all or nothing, and the client sees none of it early, so it can be one-shot.
type chain struct {
	begin, commit int // steps
	statements    []strandline.Statement
	steps         []int // of each statement
	writes        bool
}

// chainAt recognizes a chain that starts at steps[begin] and is worth running as one.
func (s *stream) chainAt(steps []hrana.Step, begin int) (c chain, ok bool) {
	const shortest = 3 // BEGIN, a statement and COMMIT
	if len(steps)-begin < shortest || !s.autocommit() || s.replyBytes > maxReplyBytes {
		return c, false
	}
	first, err := s.resolve(&steps[begin].Stmt)
	mode := sqltext.Classify(first.SQL)
	if err != nil || !mode.IsBegin() {
		return c, false
	}
	c = chain{begin: begin, statements: make([]strandline.Statement, 0, 4), steps: make([]int, 0, 4)}
	for i := begin + 1; i < len(steps) && steps[i].If.IsAfter(i-1); i++ {
		statement, err := s.resolve(&steps[i].Stmt)
		switch kind := sqltext.Classify(statement.SQL); {
		case err != nil || kind.IsBegin() || kind == sqltext.Rollback:
			return c, false
		case kind == sqltext.Commit && c.writes:
			c.commit = i
			return c, mode != sqltext.BeginReadOnly
		case kind == sqltext.Commit: // remote reads take one round trip together, and one each apart
			c.commit = i
			return c, s.level == jsonapi.Remote && mode != sqltext.BeginImmediate && len(c.statements) > 0
		case runsInside(kind):
			c.statements, c.steps = append(c.statements, statement), append(c.steps, i)
			c.writes = c.writes || sqltext.Writes(statement.SQL)
		}
	}
	return c, false
}

// runChain fills in the outcomes of c's steps. A statement's failure undoes the results before it, but a client would take a
// missing result for a skipped step and never look at the error, so those steps get results with no columns.
// If it is not known that the statements ran and were undone, as after unknown_outcome, the first has the error.
// No second step may have one: @libsql/client leaves its promise unhandled, which ends a Node.js process.
func (s *stream) runChain(ctx context.Context, c chain, steps []hrana.Step, outcomes []hrana.Outcome) {
	reply, err := s.runAlone(ctx, c.statements, c.writes)
	for i := 0; err == nil && !c.writes && i < len(c.steps); i++ {
		err = failure.AtStatement(s.checkText(c.statements[i], reply.Results[i], &steps[c.steps[i]].Stmt), i+1)
	}
	s.concludeChain(c, reply, err, steps, outcomes)
}

func (s *stream) concludeChain(c chain, reply strandline.Reply, err error, steps []hrana.Step, outcomes []hrana.Outcome) {
	last := c.commit
	if f := failure.From(err); f != nil && f.Statement > 0 && f.Statement <= len(c.steps) {
		last = c.steps[f.Statement-1]
	} else if err != nil && !errors.Is(err, failure.Rejected) {
		last = c.steps[0]
	}
	for i := c.begin; i <= last; i++ {
		outcomes[i].Result = noResult
	}
	if err != nil {
		outcomes[last] = hrana.Outcome{Err: hrana.ErrorFrom(err)}
		return
	}
	for i, step := range c.steps {
		s.session.Observe(c.statements[i].SQL)
		outcomes[step].Result = s.present(reply.Results[i], &steps[step].Stmt)
	}
}
