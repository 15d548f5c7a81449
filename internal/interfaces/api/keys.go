package api

import (
	"maps"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// An Idempotency-Key has one outcome, so a request that carries one sends at most one program under it:
//
//   - If it continues a transaction, or leaves one open, that takes the key, and the request may hold no other.
//   - If it holds one write or one chain, which runs whatever came before, and no query outside it, that takes the key.
//   - If it holds any other writes, it goes to the leader whole, conditions included.
//
// Which of these applies depends only on the request's text, so a repeat goes the same way.

var errOneTransaction = failure.New(failure.Invalid, "a request with an Idempotency-Key that continues a transaction, or leaves one open, "+
	"can hold no other write or BEGIN, and its BEGIN can't depend on a query: send those in a request of their own, under another key")

// requestKey is the Idempotency-Key of a request that is not sent whole. The zero value is for one with none.
type requestKey struct {
	key string
	// keySpent says that a transaction of the request has had its chance of the key.
	keySpent bool
}

// spendKey comes before each transaction that may write. The survey has refused what it could foresee, and this stops the
// rest: a second program with the same statements would be answered with the first one's outcome.
func (k *requestKey) spendKey() error {
	if k.keySpent {
		return errOneTransaction
	}
	k.keySpent = k.key != ""
	return nil
}

// applyKey decides how a request is run under its key.
func (s *stream) applyKey(key string, requests []hrana.Request) {
	if key == "" {
		return
	}
	s.spellOut(requests)
	continues := !s.autocommit()
	found := survey{open: continues}
	if continues {
		found.transactions = 1
	}
	for i := range requests {
		found.add(s, stepsOf(&requests[i]), requests[i].Op == hrana.Sequence)
	}
	switch spans := continues || found.open; {
	case spans && (found.transactions > 1 || found.beginsOnCondition):
		s.whole = &whole{err: errOneTransaction}
		s.refuseAll(requests)
	case spans:
		s.requestKey = requestKey{key, continues}
		s.keyTransaction()
	case found.writes > 1 || (found.writes == 1 && found.entangled):
		s.whole = s.gather(requests, key)
	case found.writes == 1:
		s.key = key
	}
}

// keyTransaction gives the open transaction the first key that any of its requests carries.
func (s *stream) keyTransaction() {
	if s.tx != nil && !s.keyed && s.key != "" {
		s.tx.SetKey(s.key)
		s.keyed = true
	}
}

// spellOut gives each statement that names a stored text that text, as it will be by then. An unknown id stays.
func (s *stream) spellOut(requests []hrana.Request) {
	texts := stream{stored: maps.Clone(s.stored), storedBytes: s.storedBytes}
	spell := func(q *hrana.Stmt) {
		if text, known := texts.stored[q.ID]; known && q.HasID {
			q.SQL, q.HasID = text, false
		}
	}
	for i := range requests {
		switch q := &requests[i]; q.Op {
		case hrana.StoreSQL:
			_ = texts.store(q.Stmt.ID, q.Stmt.SQL) // the request itself will report a failure
		case hrana.CloseSQL:
			texts.forget(q.Stmt.ID)
		case hrana.Execute, hrana.Sequence:
			spell(&q.Stmt)
		default:
			for j := range q.Steps {
				spell(&q.Steps[j].Stmt)
			}
		}
	}
}

// stepsOf is [statementsOf], with a script as its statements. One that can't be split has none.
func stepsOf(q *hrana.Request) []hrana.Step {
	if q.Op != hrana.Sequence {
		return statementsOf(q)
	}
	texts, _ := sqltext.Split(q.Stmt.SQL)
	return scriptSteps(texts)
}

// survey is what a request's text says of its transactions.
type survey struct {
	// writes counts the chains that write, and the other statements that do.
	writes int
	// entangled says that one of those has a condition or is in a script, or that a transaction begins or a query
	// gives rows outside them.
	entangled bool

	// If every statement succeeds, the request has so many transactions that may write, and open says that it ends in one.
	transactions int
	open         bool
	// beginsOnCondition says that a BEGIN depends on what the database holds.
	beginsOnCondition bool
}

func (v *survey) add(s *stream, steps []hrana.Step, isScript bool) {
	v.followSuccess(steps)
	for i := 0; i < len(steps); i++ {
		sql, conditional := steps[i].Stmt.SQL, steps[i].If.Kind != hrana.Always || (isScript && len(steps) > 1)
		c, isChain := s.chainAt(steps, i)
		switch kind := sqltext.Classify(sql); {
		case isChain && c.writes:
			v.writes, v.entangled, i = v.writes+1, v.entangled || conditional, c.commit
		case kind.IsBegin(), kind == sqltext.Savepoint:
			v.entangled = true
		case changesData(sql):
			v.writes, v.entangled = v.writes+1, v.entangled || conditional
		case kind == sqltext.Other && !steps[i].Stmt.NoRows && !isSetting(sql) && !sqltext.OnlyTunes(sql):
			v.entangled = true // a repeat must get its first rows
		}
	}
}

func (v *survey) followSuccess(steps []hrana.Step) {
	outcomes, queried := make([]hrana.Outcome, len(steps)), false
	for i := range steps {
		step := &steps[i]
		kind := sqltext.Classify(step.Stmt.SQL)
		if kind.IsBegin() && queried && step.If.Kind != hrana.Always {
			v.beginsOnCondition = true
		}
		if !step.If.Holds(outcomes[:i], !v.open) {
			continue
		}
		outcomes[i].Result = noResult
		queried = queried || !isSetting(step.Stmt.SQL)
		switch {
		case kind == sqltext.Commit, kind == sqltext.Rollback:
			v.open = false
		case v.open:
		case kind.IsBegin():
			v.transactions, v.open = v.transactions+1, true
		case changesData(step.Stmt.SQL):
			v.transactions++
		}
	}
}

func isSetting(sql string) bool { return new(sqltext.Session).Set(sql) }

func changesData(sql string) bool { return sqltext.Writes(sql) && !isSetting(sql) }
