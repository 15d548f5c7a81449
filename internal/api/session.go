package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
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
		if requests[i].Op == hrana.Close && prepared >= 0 && (!s.ran && (tx != nil || session != engine.Session{}) || s.forgetful && tx != nil) {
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
		if outcome.Result != nil && (i == 0 || engine.LeavesState(statement.SQL) || engine.Classify(statement.SQL).IsBegin()) {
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
	opts := s.oneShotKey(statements) // first, so that later numbers are the same whether or not it is sent
	if err := s.closeDeclined(ctx); err != nil {
		return strandline.Reply{}, err
	}
	prelude := s.session.Prelude()
	if prelude != nil {
		statements = append(each(prelude, bare), statements...)
	}
	reply, err := s.strand.Batch(ctx, statements, opts...)
	s.noteOutcome(err)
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
	texts, err := engine.Split(script.SQL)
	if err != nil {
		return err
	}
	steps := make([]hrana.Step, len(texts))
	for i, text := range texts {
		steps[i] = hrana.Step{If: hrana.After(i - 1), Stmt: hrana.Stmt{SQL: text, NoRows: true}}
	}
	s.placeScript(steps)
	if done, err := s.runWhole(ctx, texts, steps); done {
		return err
	}
	s.scripted = true
	defer func() { s.scripted = false }()
	end, stray := s.strayRollback(texts)
	outcomes := s.batch(ctx, steps[:end])
	if i := slices.IndexFunc(outcomes, func(o hrana.Outcome) bool { return o.Err != nil }); i >= 0 {
		return outcomes[i].Err.Failure()
	}
	return stray
}

// strayRollback finds a script's ROLLBACK that ends no transaction. A stream takes one that is sent alone, as clients do after
// any error. In a script it is an error, as in SQLite: its writer believes that what came before is undone.
func (s *stream) strayRollback(texts []string) (at int, err error) {
	session := s.session
	if _, err := session.Flattened(texts); err != nil && len(texts) > 1 && s.autocommit() {
		if at = failure.From(err).Statement - 1; engine.Classify(texts[at]) == engine.Rollback {
			return at, err
		}
	}
	return len(texts), nil
}

// runWhole tries a script as one transaction. That is one commit in place of many, and the only way in which a temporary
// table, or a table that is rebuilt with foreign keys off, can last from one statement to the next.
// If any other script fails, it keeps what came before the failure, as in SQLite. One that is too large is not done.
func (s *stream) runWhole(ctx context.Context, texts []string, steps []hrana.Step) (done bool, err error) {
	if !s.autocommit() || s.unbegun != nil {
		return false, nil
	}
	if s.session.Absorb(texts) {
		return true, nil
	}
	after := s.session
	flat, unpaired := after.Flattened(texts)
	if unpaired != nil || len(texts) < 2 || !slices.ContainsFunc(texts, engine.Writes) {
		return false, nil
	}
	s.divisible = true
	_, err = s.runAlone(ctx, each(flat, bare), true)
	if s.divisible = false; err == nil {
		s.session = after
		return true, nil
	}
	needsState := s.session != (engine.Session{}) || slices.ContainsFunc(texts, engine.LeavesState)
	if errors.Is(err, failure.TooLarge) {
		if needsState { // in parts, it would fail halfway through
			return true, err
		}
		schema, reading := s.schema(ctx)
		return reading != nil || engine.RecallsAcross(texts, schema), cmp.Or(reading, err)
	}
	refused := errors.Is(err, failure.Rejected) || errors.Is(err, failure.SQL) || errors.Is(err, failure.Forbidden)
	failed := failure.From(err).Statement
	if failed == 0 && engine.BreaksForeignKey(err) && !needsState && s.key == "" { // a key's repeat might find another statement
		failed = s.firstToBreakKey(ctx, texts)
	}
	if failed == 0 && engine.BreaksForeignKey(err) { // a deferred one, as the script's last write or COMMIT ended
		failed = min(len(flat)+1, len(texts))
		for failed > 1 && engine.Classify(texts[failed-1]) == engine.Other && !engine.Writes(texts[failed-1]) {
			failed--
		}
	}
	if refused && failed > 0 && !needsState {
		err = cmp.Or(s.keepStart(ctx, texts[:failed-1], steps), err)
		if s.aborted || engine.Writes(texts[failed-1]) {
			s.nextNumber() // the second release went on to try that statement alone
		}
	}
	return true, err
}

// firstToBreakKey returns the number of the statement at which SQLite would find a deferred key broken, or 0 if that can't be told.
// It tries the script with a last transaction that always fails, which also has keys checked after each statement outside one.
func (s *stream) firstToBreakKey(ctx context.Context, texts []string) int {
	trial, err := new(engine.Session).Flattened(append(slices.Clip(texts), "BEGIN", "SELECT require(0, 'only a trial')", "COMMIT"))
	if err == nil {
		_, err = s.strand.Batch(ctx, each(trial, bare))
	}
	if !engine.BreaksForeignKey(err) || failure.From(err).Statement > len(texts) {
		return 0
	}
	return failure.From(err).Statement
}

// schema returns the strand's definitions, without waiting for the replica.
func (s *stream) schema(ctx context.Context) (definitions []string, _ error) {
	reply, err := s.strand.Run(ctx, []strandline.Statement{bare("SELECT sql FROM sqlite_schema WHERE sql NOT NULL")}, strandline.Remote())
	if err != nil {
		return nil, err
	}
	for _, row := range reply.Results[0].Rows {
		definition, _ := row[0].(string)
		definitions = append(definitions, definition)
	}
	return definitions, nil
}

// keepStart commits, as one transaction, the statements that came before a script's failure. If they end in a transaction
// of their own, that is left out, and waits for its ROLLBACK as it would in SQLite.
func (s *stream) keepStart(ctx context.Context, texts []string, steps []hrana.Step) error {
	for end := len(texts); end > 0; end-- {
		if end < len(texts) {
			if kind := engine.Classify(texts[end]); !kind.IsBegin() && kind != engine.Savepoint {
				continue
			}
		}
		after := s.session
		flat, unpaired := after.Flattened(texts[:end])
		if unpaired != nil {
			continue
		}
		if s.aborted = end < len(texts); !slices.ContainsFunc(texts[:end], engine.Writes) {
			return nil
		}
		s.reach(&steps[0].Stmt, &steps[end-1].Stmt)
		_, err := s.runAlone(ctx, each(flat, bare), true)
		return err
	}
	s.aborted = len(texts) > 0
	return nil
}
