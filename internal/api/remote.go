package api

import (
	"context"

	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/txn"
)

// Each statement of a transaction that runs on a storage member costs a round trip. But a batch's steps that
// each follow from the one before can share one, and can travel with the COMMIT if that follows them likewise.

// remoteRunAt returns such steps, from steps[first] on. The chain's commit is 0 unless they end in one.
func (s *stream) remoteRunAt(steps []hrana.Step, first int) (c chain, ok bool) {
	if s.tx == nil || !s.tx.Stamp().Remote || s.tx.Err() != nil || s.replyBytes > maxReplyBytes {
		return c, false
	}
	return s.runAt(steps, first)
}

func (s *stream) runAt(steps []hrana.Step, first int) (c chain, ok bool) {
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
	ctx = txn.WithoutRows(ctx, func(i int) bool { return steps[c.steps[i]].Stmt.NoRows })
	results, err := s.tx.RunAll(engine.WithAllowance(ctx, room), c.statements)
	for i, result := range results {
		s.session.Observe(c.statements[i].SQL)
		presented, untold := s.presentOpen(result, &steps[c.steps[i]].Stmt)
		if untold != nil { // which has ended the transaction
			results, err = results[:i], untold
			break
		}
		outcomes[c.steps[i]].Result = presented
	}
	if err != nil {
		outcomes[c.steps[min(len(results), len(c.steps)-1)]] = hrana.Outcome{Err: hrana.ErrorFrom(err)}
	}
	return c.steps[len(c.steps)-1]
}

// endingAt returns the steps from steps[first] on that would travel with a keyed transaction's COMMIT, if it ran on a storage member.
// The chain's commit is 0 if there are none. end is the step before which there is no need to ask again.
func (s *stream) endingAt(steps []hrana.Step, first int) (c chain, end int) {
	if s.tx == nil || !s.keyed {
		return c, first
	}
	c, _ = s.runAt(steps, first)
	return c, max(c.commit+1, first+len(c.steps))
}

// commitEnding runs the COMMIT of steps that have run on the replica. Its first attempt may have run on a storage member,
// and then has other results for them.
func (s *stream) commitEnding(ctx context.Context, c chain, steps []hrana.Step, outcomes []hrana.Outcome) {
	reply, err := s.commitWith(txn.WithUnshown(ctx, len(c.steps)), nil)
	if err != nil {
		outcomes[c.commit].Err = hrana.ErrorFrom(explainEnd(ctx, err))
		return
	}
	outcomes[c.commit].Result = noResult
	for i, result := range reply.Results {
		outcomes[c.steps[i]].Result = s.present(result, &steps[c.steps[i]].Stmt)
	}
}
