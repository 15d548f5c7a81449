package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// asNative is how the libsql package sends statements after which it expects no transaction to be open.
func asNative(baton string, texts ...string) hrana.Pipeline {
	var steps []hrana.Step
	for i, text := range texts {
		steps = append(steps, hrana.Step{If: hrana.After(i - 1), Stmt: client.SQL(text)})
	}
	return hrana.Pipeline{Baton: baton, Requests: []hrana.Request{{Op: hrana.Batch, Steps: steps}, {Op: hrana.GetAutocommit}, {Op: hrana.Close}}}
}

func TestASettingInABatchIsRefusedIfItsStreamClosesUnused(t *testing.T) {
	t.Parallel()
	const off, tune = "PRAGMA foreign_keys = OFF", "PRAGMA journal_mode = WAL"
	db := startBank(t).DB("bank", client.Fresh)
	for _, c := range []struct {
		texts   []string
		refused int
	}{
		{[]string{off}, 0}, {[]string{"BEGIN"}, 0}, {[]string{tune, off}, 1}, {[]string{off, tune}, 0}, {[]string{credit, off}, 1},
		{[]string{off, credit}, -1}, {[]string{off, "PRAGMA foreign_keys = ON"}, -1},
	} {
		reply, _, err := db.Pipeline(t.Context(), asNative("", c.texts...), "")
		check(err)
		for i, step := range reply.Responses[0].Steps {
			if (step.Err != nil) != (i == c.refused) {
				t.Errorf("step %d of %q gave %v", i, c.texts, step.Err)
			}
		}
	}
}

func TestAScriptThatNeedsStateIsNotRunInParts(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, script := range []string{
		debit + "; CREATE TEMP TABLE work AS SELECT zeroblob(20000000); " + credit,
		"PRAGMA foreign_keys = OFF;" + debit + "; INSERT INTO ledger VALUES ('a', zeroblob(20000000)); " + credit,
	} {
		reply, _, err := d.DB("bank", client.Fresh).Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{sequence(script), {Op: hrana.Close}}}, "")
		check(err)
		wantCode(t, reply.Responses[0].Err.Failure(), failure.TooLarge)
		d.wantBalances(t, 100, 100)
	}
}

func TestTheCommitThatClosesAStreamWithASettingSucceeds(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	db := d.DB("bank", client.Fresh)
	baton := ""
	send := func(closes bool, sql string) {
		p := asNative(baton, sql)
		p.Requests[0].Steps[0].Stmt.NoRows = true // as in its exec
		if !closes {
			p.Requests = p.Requests[:2]
		}
		reply, _, err := db.Pipeline(t.Context(), p, "")
		check(err)
		equal(t, reply.Responses[0].Err, nil)
		equal(t, reply.Responses[0].Steps[0].Err, nil)
		baton = reply.Baton
	}
	send(false, "PRAGMA foreign_keys = OFF")
	send(false, "BEGIN")
	send(false, credit)
	send(true, "COMMIT")
	d.wantBalances(t, 100, 110)
}

func TestTheNativeClientIsRefusedASettingThatItWouldLose(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	const body = `{"batch": {"steps": [{"stmt": {"sql": "PRAGMA foreign_keys = OFF"}}]}}`
	d.raw(t, "POST", "/strands/bank/v3/cursor", body, "X-Libsql-Client-Version", "libsql-remote-0.9.30").want(t, 200, "step_error", "silently lose", `"blank-`)
	d.raw(t, "POST", "/strands/bank/v3/cursor", body).want(t, 200, "step_end")
}
