package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// The leader runs such a request again without the debit.
func TestAFailedWriteLeavesNoCountForTheRestOfItsRequest(t *testing.T) {
	t.Parallel()
	const (
		note      = "INSERT INTO ledger VALUES (random(), 0)"
		rollsBack = "UPDATE OR ROLLBACK accounts SET balance = -1 WHERE id = 1"
		ifDebited = "UPDATE accounts SET balance = balance + 10 WHERE id = 2 AND changes() = 1"
	)
	for name, requests := range map[string][]hrana.Request{
		"alone":            {executing(note), executing(overdraft)},
		"by OR ROLLBACK":   {executing(note), executing(rollsBack)},
		"in a transaction": {executing("BEGIN"), executing(note), executing(rollsBack), executing("ROLLBACK")},
		"in a script":      {scriptOf(note, overdraft)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startBank(t)
			d.pipeline(t, "key", append(requests, executing(ifDebited))...)
			d.wantBalances(t, 100, 100)
		})
	}
}

// Without a key, the first fails for its ROLLBACK and the others keep nothing.
func TestAKeyedScriptKeepsItsRulesAfterOtherRequests(t *testing.T) {
	t.Parallel()
	const keysOff = "PRAGMA foreign_keys = OFF"
	d, transaction := startBank(t), batchOf(always("BEGIN"), always("COMMIT"))
	for key, requests := range map[string][]hrana.Request{
		"a stray ROLLBACK": {transaction, scriptOf(credit, "ROLLBACK")},
		"after a setting":  {executing(keysOff), scriptOf(credit, overdraft)},
		"with a setting":   {transaction, scriptOf(keysOff, credit, overdraft)},
	} {
		if d.pipeline(t, key, requests...)[1].Err == nil {
			t.Error(key, "succeeded")
		}
	}
	d.wantBalances(t, 100, 100)
}

// Its success would say that the credit was undone.
func TestAScriptsRollbackFailsOnceItsTransactionHasEnded(t *testing.T) {
	t.Parallel()
	tries := func(sql string) hrana.Request {
		undo := always("ROLLBACK")
		undo.If = hrana.Cond{Kind: hrana.StepFailed, Step: 1}
		return batchOf(always("BEGIN"), always(sql), undo)
	}
	for name, test := range map[string]struct {
		first, script hrana.Request
		stray         bool
	}{
		"by a failure":  {tries(overdraft), scriptOf(credit, "ROLLBACK"), true},
		"by the script": {executing("BEGIN"), scriptOf("COMMIT", credit, "ROLLBACK", credit), true},
		"not at all":    {tries(debit), scriptOf(credit, "ROLLBACK", credit), false},
	} {
		for _, key := range []string{"", "key"} {
			t.Run(name+"/"+key, func(t *testing.T) {
				t.Parallel()
				d := startBank(t)
				equal(t, d.pipeline(t, key, test.first, test.script)[1].Err != nil, test.stray)
				d.wantBalances(t, 100, 110)
			})
		}
	}
}
