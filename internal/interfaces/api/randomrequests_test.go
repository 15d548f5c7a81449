package api_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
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

// randomRequests mixes batches with scripts and lone statements. It has two writes at least, so it goes to the leader whole.
func randomRequests(seed uint64) []hrana.Request {
	random := rand.New(rand.NewPCG(seed, 2))
	pick := func() string {
		note := fmt.Sprintf("INSERT INTO log VALUES (%d)", random.IntN(100))
		texts := []string{
			note, note, note, "SELECT count(*) FROM log", "DELETE FROM parent WHERE id = 2", "DELETE FROM parent", "PRAGMA user_version = 3",
			"INSERT INTO late VALUES (99)", "INSERT OR ROLLBACK INTO parent VALUES (9), (1)", "CREATE TABLE extra(v)", "INSERT INTO extra VALUES (1)",
		}
		return texts[random.IntN(len(texts))]
	}
	recalls := []string{"changes()", "total_changes()", "last_insert_rowid()"}
	requests := []hrana.Request{executing("INSERT INTO log VALUES (0)")}
	for range 2 + random.IntN(5) {
		forms := [][]hrana.Request{
			{executing(pick())},
			{executing("INSERT INTO log VALUES (" + recalls[random.IntN(len(recalls))] + ")")},
			{scriptOf(pick(), pick(), pick())},
			{scriptOf(pick(), "BEGIN", pick(), pick(), "COMMIT", pick()), executing("ROLLBACK")},
			{batchOf(randomSteps(random.Uint64())...)},
		}
		requests = append(requests, forms[random.IntN(len(forms))]...)
	}
	return append(requests, requests[0])
}

// With no key the device runs each step by itself, so the two share none of the logic.
func TestRandomRequestsEndAlikeWithAndWithoutAKey(t *testing.T) {
	t.Parallel()
	d := startDevice(t)
	must(d.Create(t.Context(), "bank", strandline.CreateOptions{}))
	check(runScript(t, d, "bank", familySchema))
	tell := func(sql string, o hrana.Outcome) string {
		if o.Result == nil {
			return fmt.Sprintf("%s: failed %t", sql, o.Err != nil)
		}
		return fmt.Sprint(sql, ": gave ", o.Result.Columns, o.Result.Rows, o.Result.RowsAffected, o.Err != nil)
	}
	run := func(key string, requests []hrana.Request) (story []string) {
		for i, response := range d.pipeline(t, key, requests...) {
			story = append(story, tell(requests[i].Stmt.SQL, hrana.Outcome{Result: response.Result, Err: response.Err}))
			for j, o := range response.Steps {
				step := requests[i].Steps[j]
				story = append(story, tell(fmt.Sprint(step.Stmt.SQL, " if ", step.If), o))
			}
		}
		return append(story, fmt.Sprint(must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: familyState})).Rows))
	}
	compare := func(key string, requests ...hrana.Request) {
		check(runScript(t, d, "bank", familyReset))
		want := run("", requests)
		check(runScript(t, d, "bank", familyReset))
		for range 2 {
			equal(t, run(key, requests), want)
		}
	}
	compare("only a failed write", batchOf(loose("BEGIN", "INSERT OR FAIL INTO parent VALUES (7), (1)", "COMMIT", "SELECT count(*) FROM parent")...))
	for seed := range uint64(200) {
		compare(fmt.Sprint("batch ", seed), batchOf(randomSteps(seed)...))
	}
	for seed := range uint64(60) {
		compare(fmt.Sprint("pipeline ", seed), randomRequests(seed)...)
	}
}
