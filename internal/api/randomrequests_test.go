package api_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/api/hrana"
)

func randomCondition(random *rand.Rand, step int) hrana.Cond {
	kinds := []hrana.CondKind{hrana.StepOK, hrana.StepOK, hrana.StepFailed, hrana.IsAutocommit, hrana.Not, hrana.And, hrana.Or}
	c := hrana.Cond{Kind: kinds[random.IntN(len(kinds))], Step: random.IntN(step + 2)}
	parts := map[hrana.CondKind]int{hrana.Not: 1, hrana.And: random.IntN(3), hrana.Or: random.IntN(3)}
	for range parts[c.Kind] {
		c.Of = append(c.Of, randomCondition(random, step))
	}
	return c
}

func randomSteps(seed uint64) (steps []hrana.Step) {
	random := rand.New(rand.NewPCG(seed, 1))
	for i := range 3 + random.IntN(12) {
		note := fmt.Sprintf("INSERT INTO log VALUES (%d) RETURNING n", i)
		texts := []string{
			"BEGIN", "BEGIN", "BEGIN TRANSACTION READONLY", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a", note, note, note, "",
			"SELECT count(*) FROM log", "SELECT require(0, 'no')", "SELECT nonsense", "DELETE FROM parent WHERE id = 2", "DELETE FROM parent",
			"INSERT INTO late VALUES (8)", "INSERT INTO parent VALUES (8)", "INSERT OR ROLLBACK INTO parent VALUES (9), (1)",
			"INSERT OR FAIL INTO parent VALUES (7), (1)", "CREATE TABLE extra(v)", "INSERT INTO extra VALUES (1)",
		}
		step := always(texts[random.IntN(len(texts))])
		if random.IntN(3) == 0 {
			// Within an "or" it makes no chain, whose failure hides the rows before it.
			step.If = hrana.Cond{Kind: hrana.Or, Of: []hrana.Cond{randomCondition(random, i)}}
		}
		steps = append(steps, step)
	}
	return append(steps, always("ROLLBACK"))
}

// With no key the device runs each step by itself, so the two share none of the logic.
func TestRandomRequestsEndAlikeWithAndWithoutAKey(t *testing.T) {
	t.Parallel()
	d := startDevice(t)
	must(d.Create(t.Context(), "bank", strandline.CreateOptions{}))
	check(runScript(t, d, "bank", familySchema))
	run := func(key string, steps []hrana.Step) (story []string) {
		for i, o := range d.pipeline(t, key, batchOf(steps...))[0].Steps {
			line := fmt.Sprintf("%s if %v: failed %t", steps[i].Stmt.SQL, steps[i].If, o.Err != nil)
			if o.Result != nil {
				line += fmt.Sprint(", gave ", o.Result.Columns, o.Result.Rows, o.Result.RowsAffected)
			}
			story = append(story, line)
		}
		return append(story, fmt.Sprint(must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: familyState})).Rows))
	}
	for seed := range uint64(200) {
		steps := randomSteps(seed)
		check(runScript(t, d, "bank", familyReset))
		want := run("", steps)
		check(runScript(t, d, "bank", familyReset))
		for range 2 {
			equal(t, run(fmt.Sprint(seed), steps), want)
		}
	}
}
