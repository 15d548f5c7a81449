package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func TestAQueryThatIsTooMuchForAKeyedCommitDoesNotSinkItsWrite(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	const tooLarge = "SELECT length(zeroblob(1e9) || '')"
	for range 2 {
		responses := d.pipeline(t, "k", executing(debit), batchOf(chain(credit, balance, tooLarge, balance)...), executing(balance))
		steps := responses[1].Steps
		equal(t, steps[1].Result.Rows, [][]any{{int64(90)}})
		wantCode(t, errorOf(steps[2].Err), failure.TooLarge)
		equal(t, steps[3], hrana.Outcome{})
		equal(t, responses[2].Result.Rows, [][]any{{int64(90)}})
		d.wantBalances(t, 90, 110)
	}
	wantCode(t, errorOf(d.pipeline(t, "k", executing(debit), batchOf(chain(credit, balance)...))[0].Err), failure.Invalid)
	for range 2 { // a write follows this one
		wantCode(t, errorOf(d.pipeline(t, "other", executing(debit), executing(tooLarge), executing(credit))[0].Err), failure.TooLarge)
	}
	d.wantBalances(t, 90, 110)
}

func TestAKeyedScriptWhoseCommitFailsLeavesItsStreamHeld(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	check(runScript(t, d, "bank", familySchema))
	requests := []hrana.Request{executing("BEGIN"), scriptOf("INSERT INTO late VALUES (8)", credit, "COMMIT"), {Op: hrana.GetAutocommit}}
	for _, key := range []string{"", "k", "k"} {
		equal(t, d.pipeline(t, key, requests...)[2].Autocommit, false)
	}
}
