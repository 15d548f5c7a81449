package api_test

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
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
	"skips": func(name string) hrana.Request {
		return batchOf(always(guard(name)), stepIf(hrana.After(0), payment(name)), always("SELECT 1"), stepIf(hrana.After(0), payment(name)))
	},
	"skips before a transaction that reads": func(name string) hrana.Request {
		return batchOf(always(guard(name)), stepIf(hrana.After(0), payment(name)), always("BEGIN"), always("SELECT 1"), always("COMMIT"))
	},
	"skips just before": func(name string) hrana.Request {
		return batchOf(always(guard(name)), stepIf(hrana.After(0), payment(name)), always("BEGIN"), always(payment("undone")), always("ROLLBACK"))
	},
}

func TestARepeatGetsTheFirstOutcomeOfWhatWasDeclined(t *testing.T) {
	d := startPayments(t)
	for how, decline := range declining {
		for _, other := range []string{"before", "after", "in a later transaction", "in a later script", "in an earlier script", "nothing else"} {
			name := how + ", pays " + other
			pay := payment("other " + name)
			requests := map[string][]hrana.Request{
				"before":                 {executing(pay), decline(name)},
				"after":                  {decline(name), executing(pay)},
				"in a later transaction": {decline(name), executing("BEGIN"), executing(pay), executing("COMMIT")},
				"in a later script":      {decline(name), scriptOf("UPDATE accounts SET balance = balance", pay)},
				"in an earlier script":   {scriptOf("UPDATE accounts SET balance = balance", pay), decline(name)},
				"nothing else":           {decline(name), decline(name)},
			}[other]
			first := told(d.pipeline(t, name, requests...))
			equal(t, told(d.pipeline(t, name, requests...)), first)
			must(d.DB("bank", client.Fresh).Exec(t.Context(), payment("gate-"+name)))
			equal(t, told(d.pipeline(t, name, requests...)), first)

			others, withdrawal := int64(1), errOf(d.Strand("bank").Withdraw(t.Context(), name))
			if other == "nothing else" {
				others = 0
				wantCode(t, withdrawal, failure.Rejected)
			} else {
				check(withdrawal)
			}
			equal(t, []int64{d.payments(t, name), d.payments(t, "other "+name)}, []int64{0, others})
		}
	}
}
