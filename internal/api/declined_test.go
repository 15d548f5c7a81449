package api_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/failure"
)

func always(sql string) hrana.Step { return stepIf(hrana.Cond{}, sql) }

func guard(key string) string { return "SELECT require(" + isPaid("gate-"+key) + ", 'shut')" }

// told is what a client learns of each step.
func told(responses []hrana.Response) (steps []string) {
	for _, r := range responses {
		steps = append(steps, fmt.Sprint(errorOf(r.Err)))
		for _, step := range r.Steps {
			steps = append(steps, fmt.Sprint(step.Result != nil, errorOf(step.Err)))
		}
	}
	return steps
}

// declining makes batches that pay under a name only if its gate is open, and otherwise commit nothing.
var declining = map[string]func(name string) hrana.Request{
	"skips inside and rolls back": func(name string) hrana.Request {
		return batchOf(always("BEGIN"), always(guard(name)), stepIf(hrana.After(1), payment(name)), stepIf(hrana.After(2), "COMMIT"), always("ROLLBACK"))
	},
	"writes and rolls back": func(name string) hrana.Request {
		return batchOf(always("BEGIN"), always(payment(name)), always(guard(name)), stepIf(hrana.After(2), "COMMIT"), always("ROLLBACK"))
	},
	"skips inside and commits": func(name string) hrana.Request {
		return batchOf(always("BEGIN"), always(guard(name)), stepIf(hrana.After(1), payment(name)), always("COMMIT"))
	},
	"is undone by a statement": func(name string) hrana.Request {
		undo := "INSERT OR ROLLBACK INTO accounts SELECT * FROM accounts WHERE NOT " + isPaid("gate-"+name)
		return batchOf(always("BEGIN"), always(undo), stepIf(hrana.After(1), payment(name)), always("COMMIT"))
	},
	"skips just before": func(name string) hrana.Request {
		return batchOf(always(guard(name)), stepIf(hrana.After(0), payment(name)), always("BEGIN"), always(payment("undone")), always("ROLLBACK"))
	},
}

func TestARepeatDoesNotRunWhatATransactionSkippedAndRolledBack(t *testing.T) {
	d := startPayments(t)
	for how, decline := range declining {
		for _, other := range []string{"before", "after", "in a later transaction", "in a later script"} {
			name := how + ", pays " + other
			requests := map[string][]hrana.Request{
				"before":                 {executing(payment("other " + name)), decline(name)},
				"after":                  {decline(name), executing(payment("other " + name))},
				"in a later transaction": {decline(name), executing("BEGIN"), executing(payment("other " + name)), executing("COMMIT")},
				"in a later script":      {decline(name), scriptOf("UPDATE accounts SET balance = balance", payment("other "+name))},
			}[other]
			first := told(d.pipeline(t, name, requests...))
			if again := told(d.pipeline(t, name, requests...)); !slices.Equal(again, first) {
				t.Errorf("%s: it was told\n%q, and its repeat\n%q", name, first, again)
			}
			must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate-"+name)))
			refused := slices.ContainsFunc(d.pipeline(t, name, requests...), func(r hrana.Response) bool {
				return slices.ContainsFunc(r.Steps, func(o hrana.Outcome) bool { return failure.IsKeyUsed(errorOf(o.Err)) })
			})
			if paid, others := d.payments(t, name), d.payments(t, "other "+name); !refused || paid != 0 || others != 1 {
				t.Errorf("%s: %d payments, and %d others; refused: %t", name, paid, others, refused)
			}
		}
	}
}

func TestARequestThatOnlyDeclinesLeavesItsKeyFree(t *testing.T) {
	d := startPayments(t)
	for name, decline := range declining {
		requests := []hrana.Request{decline(name), declining["writes and rolls back"](name)}
		d.pipeline(t, name, requests...)
		must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate-"+name)))
		for range 2 {
			if d.pipeline(t, name, requests...); d.payments(t, name) != 2 {
				t.Errorf("%s: %d payments after the top-up", name, d.payments(t, name))
			}
		}
	}
}

func TestWhatATransactionSkippedAfterAConflictRunsInARepeat(t *testing.T) {
	d := startPayments(t)
	db := d.DB("bank", client.Fresh)
	start := batchOf(always("BEGIN"), always("SELECT balance FROM accounts"))
	rest := batchOf(always(payment("a")), always("COMMIT"), always("BEGIN"), stepIf(hrana.After(1), payment("b")), always("COMMIT"), always(payment("c")))
	open, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{start}}, "")
	check(err)
	must(db.Exec(t.Context(), debit))
	first, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: open.Baton, Requests: []hrana.Request{rest}}, "k")
	check(err)
	wantCode(t, errorOf(first.Responses[0].Steps[1].Err), failure.Conflict)
	d.pipeline(t, "k", start, rest)
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b"), d.payments(t, "c")}, []int64{1, 1, 1})
}

func TestADeclineStandsIfALaterRequestCommitsUnderItsKey(t *testing.T) {
	d := startPayments(t)
	db := d.DB("bank", client.Fresh)
	requests := []hrana.Request{declining["writes and rolls back"]("a"), executing("BEGIN"), executing(payment("b"))}
	for range 2 {
		open, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: requests}, "k")
		check(err)
		end, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: open.Baton, Requests: []hrana.Request{executing("COMMIT")}}, "")
		check(cmp.Or(err, errorOf(end.Responses[0].Err)))
		must(db.Exec(t.Context(), payment("gate-a")))
	}
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b")}, []int64{0, 1})
}

func TestACommitThatWritesNothingLeavesAnEarlierDeclineFree(t *testing.T) {
	d := startPayments(t)
	requests := []hrana.Request{declining["writes and rolls back"]("a"), declining["skips inside and commits"]("a")}
	d.pipeline(t, "k", requests...)
	must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate-a")))
	d.pipeline(t, "k", requests...)
	equal(t, d.payments(t, "a"), 2)
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestACommitThatHasAConflictLeavesAnEarlierDeclineFree(t *testing.T) {
	d := startPayments(t)
	db := d.DB("bank", client.Fresh)
	requests := []hrana.Request{declining["writes and rolls back"]("a"), executing("BEGIN"), executing("SELECT balance FROM accounts"), executing(payment("b"))}
	open, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: requests}, "k")
	check(err)
	must(db.Exec(t.Context(), debit))
	end, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: open.Baton, Requests: []hrana.Request{executing("COMMIT")}}, "")
	check(err)
	wantCode(t, errorOf(end.Responses[0].Err), failure.Conflict)
	must(db.Exec(t.Context(), payment("gate-a")))
	if d.pipeline(t, "k", append(requests, executing("COMMIT"))...); d.payments(t, "a") != 0 {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
	equal(t, d.payments(t, "b"), 1)
}
