package engine

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func actionsOf(texts ...string) (actions []programs.Action) {
	for _, sql := range texts {
		actions = append(actions, programs.Action{Statement: stmt(sql)})
	}
	return actions
}

func scriptAction(texts ...string) (a programs.Action) {
	for _, sql := range texts {
		a.Script = append(a.Script, programs.ScriptStatement{SQL: sql, Role: programs.RoleKeepsEarlier})
	}
	return a
}

func requestOf(t fataler, actions ...programs.Action) []byte {
	program, err := programs.Request(actions)
	must(t, err)
	return program
}

const honestPayment = `INSERT INTO pay VALUES(uuid7(), 'bob', 1)`

// Unlike a one-shot program, a request commits after a statement of it has failed.
func TestARequestKeepsNothingOfAForbiddenStatement(t *testing.T) {
	t.Parallel()
	s := newWallet(t)
	for _, sql := range slices.Sorted(maps.Keys(cheats)) {
		actions := append(actionsOf(honestPayment, sql, "BEGIN", sql, honestPayment, "COMMIT", "ROLLBACK"), scriptAction(honestPayment, sql))
		attack(t, s.head, requestOf(t, actions...))
	}
}

func TestARequestGoesOnAfterOnlySoManySetbacks(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(n NOT NULL)`)
	run := func(setbacks int) Outcome {
		texts := slices.Repeat([]string{`INSERT INTO t VALUES(1)`, `INSERT OR ROLLBACK INTO t VALUES(2), (NULL)`}, setbacks)
		return s.submit(admin, requestOf(t, actionsOf(texts...)...))
	}
	refused := run(maxSetbacks + 1)
	wantFailure(t, refused.Err, failure.Rejected, "NOT NULL")
	equal(t, len(refused.Results), 0)
	must(t, run(maxSetbacks).Err)
	equal(t, s.query(`SELECT sum(n) FROM t`), [][]any{{int64(maxSetbacks)}})
}

func TestAllTheRunsOfARequestShareItsBudget(t *testing.T) {
	var given []Budget
	aroundSetbacks(Budget{Time: 5 * time.Second, MaxPages: 9}, func(b Budget, known []setback) Outcome {
		if given = append(given, b); len(known) == 2 {
			return Outcome{}
		}
		return Outcome{Err: &setback{err: errAbandoned(), took: 3 * time.Second}}
	})
	equal(t, given[1:], []Budget{{Time: 2 * time.Second, MaxPages: 9}, {Time: time.Millisecond, MaxPages: 9}})
}

func TestARequestThatPassesItsBudgetKeepsNothing(t *testing.T) {
	s := newStrand(t, `CREATE TABLE t(n)`)
	const small = `INSERT INTO t VALUES(1)`
	for sql, budget := range map[string]Budget{
		`INSERT INTO t VALUES(zeroblob(1e7))`:           {MaxPages: 100},
		`INSERT INTO t VALUES(zeroblob(1e6))`:           {MaxDirtyPages: 100},
		`SELECT zeroblob(1e4)`:                          {MaxResult: 1000},
		`SELECT count(*) FROM generate_series(1, 1e12)`: {Elapsed: 20 * time.Millisecond},
	} {
		for _, actions := range [][]programs.Action{actionsOf(small, sql, small), {scriptAction(small, sql, small)}} {
			o := s.writer.Run(admin, requestOf(t, actions...), budget)
			wantFailure(t, o.Err, failure.TooLarge, "")
			equal(t, []any{o.OutOfPages || o.OutOfResults || o.OutOfTime, len(o.Results), s.writer.Dirty()}, []any{true, 0, 0})
		}
	}
}

func TestAReadersRequestCommitsNothing(t *testing.T) {
	s, reader := newStrand(t, `CREATE TABLE t(n)`), member("rita", "read")
	idle := s.submit(reader, requestOf(t, scriptAction(`CREATE TABLE IF NOT EXISTS t(n)`, `SELECT * FROM t`)))
	outcomes, err := programs.DecodeOutcomes(idle.Results, 1)
	must(t, err)
	equal(t, []any{idle.Wrote, outcomes[0].Fate}, []any{false, programs.Succeeded})
	wantFailure(t, s.submit(reader, requestOf(t, actionsOf(`SELECT * FROM t`, `DELETE FROM t`)...)).Err, failure.Forbidden, "run it as a read")
}

func FuzzRequest(f *testing.F) {
	s := newWallet(f)
	actions := append(actionsOf("BEGIN", honestPayment, "SAVEPOINT a", "DELETE FROM accounts", "COMMIT", "SELECT 1"), scriptAction(honestPayment, "nonsense"))
	actions[4].If = programs.IfAll(programs.IfSucceeded(1), programs.IfAny(programs.IfFailed(3), programs.IfNot(programs.IfAutocommit())))
	f.Add(requestOf(f, actions...))
	f.Add(s.pool.Trial(background, s.base(), member("eve", walletCaps), requestOf(f, actions...), false, Budget{}).Results)
	f.Fuzz(func(t *testing.T, program []byte) {
		_, _ = programs.DecodeOutcomes(program, len(actions))
		attack(t, s.head, program)
	})
}
