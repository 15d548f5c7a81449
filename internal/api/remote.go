package api

import (
	"context"

	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
)

// Each statement of a transaction that runs on a storage member costs a round trip. But a batch's steps that
// each follow from the one before can share one, and can travel with the COMMIT if that follows them likewise.

// remoteRunAt returns such steps, from steps[first] on. The chain's commit is 0 unless they end in one.
func (s *stream) remoteRunAt(steps []hrana.Step, first int) (c chain, ok bool) {
	if s.tx == nil || !s.tx.Stamp().Remote || s.tx.Err() != nil || s.replyBytes > maxReplyBytes {
		return c, false
	}
	c.begin = first
	for i := first; i < len(steps) && (i == first || steps[i].If.IsAfter(i-1)); i++ {
		statement, err := s.resolve(&steps[i].Stmt)
		kind := engine.Classify(statement.SQL)
		if err == nil && kind == engine.Commit && c.writes {
			c.commit = i
		}
		if err != nil || kind != engine.Other {
			break
		}
		statement.SQL = s.session.Answer(statement.SQL)
		c.statements, c.steps = append(c.statements, statement), append(c.steps, i)
		c.writes = c.writes || engine.Writes(statement.SQL)
	}
	return c, c.commit != 0 || len(c.steps) > 1
}

// runRemotely fills in the outcomes of c's steps, and returns the last that it dealt with.
func (s *stream) runRemotely(ctx context.Context, c chain, steps []hrana.Step, outcomes []hrana.Outcome) (last int) {
	s.reach(&steps[c.begin].Stmt, &steps[max(c.commit, c.steps[len(c.steps)-1])].Stmt)
	if s.ran = true; c.commit != 0 {
		reply, err := s.commitWith(ctx, c.statements)
		s.concludeChain(c, reply, err, steps, outcomes)
		return c.commit
	}
	room := engine.Allowance{Bytes: int64(maxReplyBytes - s.replyBytes), Refusal: errReplyTooLarge}
	results, err := s.tx.RunAll(engine.WithAllowance(ctx, room), c.statements)
	for i, result := range results {
		s.session.Observe(c.statements[i].SQL)
		outcomes[c.steps[i]].Result = s.present(result, &steps[c.steps[i]].Stmt)
	}
	if err != nil {
		outcomes[c.steps[min(len(results), len(c.steps)-1)]] = hrana.Outcome{Err: hrana.ErrorFrom(err)}
	}
	return c.steps[len(c.steps)-1]
}
