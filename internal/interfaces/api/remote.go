package api

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Each statement of a transaction that runs on a storage member costs a round trip. But a batch's steps that
// each follow from the one before can share one, and can travel with the COMMIT if that follows them likewise.
// Under a key they travel with the COMMIT wherever the transaction runs, so that a repeat gets their first results.

// remoteRunAt returns such steps, from steps[first] on. The chain's commit is 0 unless they end in one.
// If there are none, it moves scanned past the steps for which there is no need to ask.
func (s *stream) remoteRunAt(steps []hrana.Step, first int, scanned *int) (c chain, ok bool) {
	if s.tx == nil || s.tx.Err() != nil || s.replyBytes > maxReplyBytes {
		return c, false
	}
	if stamp := s.tx.Stamp(); stamp.Remote || stamp.Behind {
		return s.runAt(steps, first)
	}
	if s.keyed && first >= *scanned {
		c, _ = s.runAt(steps, first)
		*scanned = first + len(c.steps)
	}
	return c, c.commit != 0
}

func (s *stream) runAt(steps []hrana.Step, first int) (c chain, ok bool) {
	c.begin = first
	for i := first; i < len(steps) && (i == first || steps[i].If.IsAfter(i-1)); i++ {
		statement, err := s.resolve(&steps[i].Stmt)
		kind := sqltext.Classify(statement.SQL)
		if err == nil && kind == sqltext.Commit && c.writes {
			c.commit = i
		}
		if err != nil || kind != sqltext.Other {
			break
		}
		statement.SQL = s.session.Answer(statement.SQL)
		c.statements, c.steps = append(c.statements, statement), append(c.steps, i)
		c.writes = c.writes || sqltext.Writes(statement.SQL)
	}
	return c, c.commit != 0 || len(c.steps) > 1
}

// runRemotely fills in the outcomes of c's steps, and returns the last that it dealt with.
func (s *stream) runRemotely(ctx context.Context, c chain, steps []hrana.Step, outcomes []hrana.Outcome) (last int) {
	if s.ran = true; c.commit != 0 {
		reply, err := s.commitWith(ctx, c.statements)
		s.concludeChain(c, reply, err, steps, outcomes)
		return c.commit
	}
	room := programs.Allowance{Bytes: int64(maxReplyBytes - s.replyBytes), Refusal: errReplyTooLarge}
	ctx = txn.WithoutRows(ctx, func(i int) bool { return steps[c.steps[i]].Stmt.NoRows })
	results, err := s.tx.RunAll(programs.WithAllowance(ctx, room), c.statements)
	for i, result := range results {
		if altered := s.checkText(c.statements[i], result, &steps[c.steps[i]].Stmt); altered != nil {
			if slices.ContainsFunc(c.statements[i:len(results)], writes) { // which the client will take to have been skipped
				s.abort()
			}
			results, err = results[:i], altered
			break
		}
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
