package api

import (
	"context"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// This file gives a stream what a SQLite connection has and a strand lacks: settings that outlast a transaction.

var errInVain = failure.New(failure.SQL, "this BEGIN or PRAGMA would have no effect, because the client closes its stream straight after it: "+
	"send it with the statements that need it, as transaction(), migrate() and executeMultiple() do; for drizzle-kit, use the dialect turso")

// handleAll answers a pipeline. Some clients open a stream for each statement and close it in the same request. If that
// statement only prepared for others, those would quietly run without it, so it is answered with an error.
// So is any BEGIN that a forgetful client closes, since its application takes the transaction to go on.
func (s *stream) handleAll(ctx context.Context, requests []hrana.Request, responses []hrana.Response) {
	prepared := -1 // the request that did
	for i := range requests {
		session, tx := s.session, s.tx
		if requests[i].Op == hrana.Close && prepared >= 0 && (!s.ran && (tx != nil || session != sqltext.Session{}) || s.forgetful && tx != nil) {
			s.refuseInVain(&requests[prepared], &responses[prepared])
		}
		if responses[i] = s.handle(ctx, &requests[i]); len(s.session.Prelude()) > len(session.Prelude()) || s.tx != nil && s.tx != tx {
			prepared = i
		}
	}
}

// refuseInVain fails a request that only prepared for others. In a batch it fails the last step that did, unless one has failed already.
// That step's own error won't do if a forgetful client meant to leave its transaction open: after it, SQLite's would go on.
func (s *stream) refuseInVain(q *hrana.Request, response *hrana.Response) {
	if response.Op != hrana.Batch {
		*response = hrana.Response{Err: hrana.ErrorFrom(errInVain)}
		return
	}
	for i, outcome := range slices.Backward(response.Steps) {
		if outcome.Err != nil {
			if s.forgetful && s.tx != nil && !slices.ContainsFunc(q.Steps[i:], s.endsTransaction) {
				response.Steps[i].Err = hrana.ErrorFrom(errInVain)
			}
			return
		}
		statement, _ := s.resolve(&q.Steps[i].Stmt) // if its text has been closed since, an earlier step takes the blame
		if outcome.Result != nil && (i == 0 || sqltext.LeavesState(statement.SQL) || sqltext.Classify(statement.SQL).IsBegin()) {
			response.Steps[i] = hrana.Outcome{Err: hrana.ErrorFrom(errInVain)}
			return
		}
	}
}

// applySettings starts tx with the stream's settings, and discards it if that fails.
func (s *stream) applySettings(ctx context.Context, tx *strandline.Tx) error {
	for _, sql := range s.session.Prelude() {
		if _, err := tx.Run(ctx, strandline.SQL(sql)); err != nil {
			tx.Discard()
			return err
		}
	}
	return nil
}

// commitAlone commits a one-shot transaction with the stream's settings. Its results and errors leave those out.
func (s *stream) commitAlone(ctx context.Context, statements []strandline.Statement) (strandline.Reply, error) {
	if err := s.spendKey(); err != nil {
		return strandline.Reply{}, err
	}
	prelude := s.session.Prelude()
	if prelude != nil {
		statements = append(each(prelude, bare), statements...)
	}
	reply, err := s.strand.Batch(ctx, statements, strandline.Key(s.key))
	if f := failure.From(err); f != nil && f.Statement > 0 {
		renumbered := *f
		renumbered.Statement = max(f.Statement-len(prelude), 0)
		return reply, &renumbered
	}
	reply.Results = reply.Results[min(len(prelude), len(reply.Results)):]
	return reply, err
}

func bare(sql string) strandline.Statement { return strandline.SQL(sql) }

// sequence runs a script until a statement fails.
func (s *stream) sequence(ctx context.Context, q *hrana.Stmt) error {
	script, err := s.resolve(q)
	if err != nil {
		return err
	}
	texts, err := sqltext.Split(script.SQL)
	if err != nil {
		return err
	}
	if s.autocommit() && s.unbegun == nil {
		if s.session.Absorb(texts) {
			return nil
		}
		// As one program it is one commit in place of many. That is also the only way in which a temporary table, or a
		// table that is rebuilt with foreign keys off, can last from one statement to the next.
		if w := s.newWhole(s.key); w.addScript(s.session, texts) {
			return s.runWhole(ctx, w)
		}
	}
	s.scripted = true
	defer func() { s.scripted = false }()
	end, stray := s.strayRollback(texts)
	steps, continues := scriptSteps(texts[:end]), !s.autocommit()
	outcomes := s.batch(ctx, steps)
	if i := slices.IndexFunc(outcomes, hasFailed); i >= 0 {
		s.settleScript(continues, steps, outcomes, i)
		return outcomes[i].Err.Failure()
	}
	return stray
}

// strayRollback finds a script's ROLLBACK that ends no transaction. A stream takes one that is sent alone, as clients do after
// any error. In a script it is an error, as in SQLite: its writer believes that what came before is undone.
func (s *stream) strayRollback(texts []string) (at int, err error) {
	session := s.session
	var begun []string
	if !s.autocommit() {
		begun = []string{"BEGIN"}
	}
	if _, err := session.Flattened(slices.Concat(begun, texts)); err != nil && len(texts) > 1 {
		at = failure.From(err).Statement - 1 - len(begun)
		if at >= 0 && sqltext.Classify(texts[at]) == sqltext.Rollback {
			return at, failure.AtStatement(err, at+1)
		}
	}
	return len(texts), nil
}

func (s *stream) runWhole(ctx context.Context, script *whole) error {
	script.err = s.spendKey()
	response, err := s.answerFrom(ctx, script, hrana.Sequence)
	if response.Err != nil {
		return response.Err.Failure()
	}
	return err
}

// scriptSteps makes each of a script's statements depend on the one before.
func scriptSteps(texts []string) []hrana.Step {
	steps := make([]hrana.Step, len(texts))
	for i, text := range texts {
		steps[i] = hrana.Step{If: hrana.After(i - 1), Stmt: hrana.Stmt{SQL: text, NoRows: true}}
	}
	return steps
}
